/** Decides how much load a node should take: none while it is slow, and little while it is cold. */
@NullMarked
package dev.coppice.server.condition;

import org.jspecify.annotations.NullMarked;
