package dev.coppice.server.idshard;

import org.jspecify.annotations.Nullable;

/**
 * A committed write that the cells may not have applied yet.
 *
 * @param newVector null for a delete
 * @param oldVector null if the id was absent
 */
public record Intent(
    long id,
    long version,
    float @Nullable [] newVector,
    long oldVersion,
    float @Nullable [] oldVector) {
  /** The record, its entries in two maps, and the leader's task. */
  private static final int OVERHEAD_BYTES = 200;

  public static long getMaxHeapBytes(int dimension) {
    return OVERHEAD_BYTES + 2L * Float.BYTES * dimension;
  }

  public long estimateHeapBytes() {
    long componentCount =
        (newVector == null ? 0L : newVector.length) + (oldVector == null ? 0L : oldVector.length);
    return OVERHEAD_BYTES + Float.BYTES * componentCount;
  }
}
