/**
 * Planners that decide how the routing tree changes: {@link SplitPlanner}, {@link BulkPlanner},
 * {@link RebuildPlanner}, {@link DrainPlanner}, {@link UnusedBalls}, {@link CollapsePlanner} and
 * {@link MergePartners}. They are pure functions of their arguments, including the random
 * generator. Apart from which leaves a drain forwards, a plan affects only speed: answers are exact
 * with any tree.
 */
@NullMarked
package dev.coppice.geometry.partition;

import org.jspecify.annotations.NullMarked;
