package dev.coppice.index.search;

import java.util.List;

/**
 * The result of {@link Searcher#search}.
 *
 * @param neighbors in the order of the queries
 * @param scannedRowCount the rows whose codes or vectors were read, summed over the queries
 */
public record ScanResult(List<Neighbors> neighbors, long scannedRowCount) {}
