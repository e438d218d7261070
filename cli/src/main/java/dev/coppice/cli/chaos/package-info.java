/**
 * Runs load and faults against real node processes, and records a history for {@link
 * dev.coppice.bench.history.HistoryChecker}. The entry points are {@link
 * dev.coppice.cli.chaos.ChaosRun} and, for an existing cluster, {@link
 * dev.coppice.cli.chaos.RecordedLoad}.
 */
@NullMarked
package dev.coppice.cli.chaos;

import org.jspecify.annotations.NullMarked;
