/** The routing client. */
@NullMarked
package dev.coppice.client;

import org.jspecify.annotations.NullMarked;
