/** The part of a cell's leader that plans and drives splits, merges and rebuilds. */
@NullMarked
package dev.coppice.server.handoff;

import org.jspecify.annotations.NullMarked;
