/**
 * Gives a process its first copy of the cluster map, and serves the map's changes to other
 * processes and threads. {@link dev.coppice.protocol.map.MapServer} is the serving side.
 */
@NullMarked
package dev.coppice.protocol.map;

import org.jspecify.annotations.NullMarked;
