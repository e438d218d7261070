/**
 * Rebuilds groups that have lost their majority, while the others serve. Every point is stored in a
 * cell and in an ID shard, so each kind can be rebuilt from the other, and the directory from the
 * nodes' maps.
 *
 * <p>{@link dev.coppice.repair.RecoveryService} is the entry point on each node. {@code
 * RecoveryRun} lists the steps, and {@code journal/recovery.md} gives the reasons.
 */
@NullMarked
package dev.coppice.repair;

import org.jspecify.annotations.NullMarked;
