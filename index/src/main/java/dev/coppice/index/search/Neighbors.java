package dev.coppice.index.search;

import dev.coppice.index.CorruptSegmentException;
import java.util.List;

/**
 * The answer to one {@link ScanQuery}: distinct ids, ascending by squared distance and then by
 * unsigned id.
 *
 * @param squaredRadius the k-th squared distance, or the query's radius if there are fewer than k
 * @param payloads those of the rows that gave the distances; empty unless the query asks for them.
 *     Each access reads the snapshot, so that the caller bounds their memory. It must precede the
 *     release of the snapshot, and may throw a {@link CorruptSegmentException}.
 */
public record Neighbors(
    long[] ids, double[] squaredDistances, double squaredRadius, List<byte[]> payloads) {}
