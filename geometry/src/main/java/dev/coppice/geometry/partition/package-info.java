/**
 * Planners that decide how the routing tree changes: {@link SplitPlanner}, {@link BulkPlanner},
 * {@link FanOutRepair}, {@link RebuildEstimate}, {@link UnusedBalls}, {@link CollapsePlanner} and
 * {@link MergePartners}. They are pure functions of their arguments, including the random
 * generator. A plan affects only speed: answers are exact with any tree.
 */
@NullMarked
package dev.coppice.geometry.partition;

import org.jspecify.annotations.NullMarked;
