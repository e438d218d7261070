/** Decides when a restarted or new voter may vote, given that its disk may be old or empty. */
@NullMarked
package dev.coppice.server.replica.restart;

import org.jspecify.annotations.NullMarked;
