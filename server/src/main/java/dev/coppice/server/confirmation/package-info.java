/** Shows that a local replica is current, by probes to a majority of its voters or by ReadIndex. */
@NullMarked
package dev.coppice.server.confirmation;

import org.jspecify.annotations.NullMarked;
