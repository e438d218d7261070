/**
 * Records what clients sent and received, and checks the record against the five promises of {@code
 * docs/guarantees.md}. The entry point is {@link dev.coppice.bench.history.HistoryChecker}; the
 * comparison with brute force is that of {@link dev.coppice.bench.oracle.Oracle}.
 */
@NullMarked
package dev.coppice.bench.history;

import org.jspecify.annotations.NullMarked;
