/** Clusters of node processes on one machine. The entry point is {@link LocalCluster}. */
@NullMarked
package dev.coppice.cli.cluster;

import org.jspecify.annotations.NullMarked;
