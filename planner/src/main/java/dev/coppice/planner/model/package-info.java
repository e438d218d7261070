/**
 * The state that the planner's policies share: nodes, groups and replicas with their reported load,
 * and the operations in flight. {@link dev.coppice.planner.model.ClusterModel} is the root. Only
 * the thread that runs a round may use it.
 */
@NullMarked
package dev.coppice.planner.model;

import org.jspecify.annotations.NullMarked;
