package dev.coppice.index;

/**
 * The answer to one {@link ScanQuery}: distinct ids, ascending by squared distance and then by
 * unsigned id.
 *
 * @param squaredRadius the k-th squared distance, or the query's radius if there are fewer than k
 */
public record Neighbors(long[] ids, double[] squaredDistances, double squaredRadius) {}
