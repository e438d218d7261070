/**
 * The worker threads and process counters of a node, as interfaces that the simulator also
 * implements.
 */
@NullMarked
package dev.coppice.server.runtime;

import org.jspecify.annotations.NullMarked;
