/**
 * Internal: finds the clusters in a sample of vectors, for the planners of the routing tree. It
 * knows nothing of leaves or cells. The entry point is {@link ClusterFinder}.
 */
@NullMarked
package dev.coppice.geometry.clustering;

import org.jspecify.annotations.NullMarked;
