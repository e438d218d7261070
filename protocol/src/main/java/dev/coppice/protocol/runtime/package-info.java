/**
 * The clock and the network as interfaces, so that the same protocol code runs on sockets and in
 * the simulator. Everything here is used on one owner thread.
 */
@NullMarked
package dev.coppice.protocol.runtime;

import org.jspecify.annotations.NullMarked;
