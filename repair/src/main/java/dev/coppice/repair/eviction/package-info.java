/**
 * Keeps the nodes that a repair has evicted, and the requests that precede it, out of the cluster.
 */
@NullMarked
package dev.coppice.repair.eviction;

import org.jspecify.annotations.NullMarked;
