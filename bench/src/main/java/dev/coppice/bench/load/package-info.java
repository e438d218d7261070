/**
 * Loads a workload into a cluster and replays its phases as open-loop load. The entry point is
 * {@link dev.coppice.bench.load.Benchmark}.
 */
@NullMarked
package dev.coppice.bench.load;

import org.jspecify.annotations.NullMarked;
