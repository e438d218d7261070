/**
 * Rebuilds groups that have lost their majority, while the others serve. Every point is stored in a
 * cell and in an ID shard, so each kind can be rebuilt from the other, and the directory from the
 * nodes' maps.
 *
 * <p>{@link dev.coppice.repair.RepairService} is the entry point on each node. {@code RepairRun}
 * lists the steps.
 */
@NullMarked
package dev.coppice.repair;

import org.jspecify.annotations.NullMarked;
