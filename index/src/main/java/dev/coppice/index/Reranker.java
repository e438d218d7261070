package dev.coppice.index;

import dev.coppice.geometry.Distance;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.WriteBuffer;

/**
 * The last two stages of a scan: a float32 distance for each candidate, then the exact distance for
 * those that may be within the radius. Every entry of a collector comes from here.
 */
final class Reranker {
  private static final int BATCH_SIZE = 64;

  private final float[] estimates = new float[BATCH_SIZE];
  private final int[] passedRows = new int[BATCH_SIZE];
  private final long[] ids = new long[BATCH_SIZE];
  private final int[] consecutiveRows = new int[BATCH_SIZE];
  private final float[] vector;

  Reranker(int dimension) {
    vector = new float[dimension];
  }

  /** Offers the live rows {@code rows[0..count)} of a segment. */
  void rerankRows(
      Segment segment, int[] rows, int count, float[] query, NeighborCollector collector) {
    for (int from = 0; from < count; from += BATCH_SIZE) {
      int to = Math.min(count, from + BATCH_SIZE);

      FloatKernels.estimateSquaredDistances(query, segment.getVectors(), rows, from, to, estimates);
      int passedCount = 0;
      for (int index = 0; index < to - from; index++) {
        float estimate = estimates[index];
        passedRows[passedCount] = rows[from + index];
        estimates[passedCount] = estimate;
        passedCount += isCandidate(estimate, collector) ? 1 : 0;
      }
      // In a loop of their own, the cache misses on the ids overlap.
      for (int index = 0; index < passedCount; index++) {
        ids[index] = segment.getId(passedRows[index]);
      }
      for (int index = 0; index < passedCount; index++) {
        if (isCandidate(estimates[index], collector)) {
          offerRow(segment, passedRows[index], ids[index], query, collector);
        }
      }
    }
  }

  /** Offers the live rows in {@code [from, to)} of a view, without using codes. */
  void rerankRange(RowView view, int from, int to, float[] query, NeighborCollector collector) {
    if (view.source() instanceof Segment segment) {
      for (int row = from; row < to; ) {
        int count = 0;
        for (; row < to && count < BATCH_SIZE; row++) {
          consecutiveRows[count] = row;
          count += view.deletions().contains(row) ? 0 : 1;
        }
        rerankRows(segment, consecutiveRows, count, query, collector);
      }
    } else {
      var buffer = (WriteBuffer) view.source();
      for (int row = from; row < to; row++) {
        if (isCandidate(buffer.estimateSquaredDistance(query, row), collector)
            && !view.deletions().contains(row)) {
          offerRow(buffer, row, buffer.getId(row), query, collector);
        }
      }
    }
  }

  private boolean isCandidate(float estimate, NeighborCollector collector) {
    return FloatKernels.getLowerBound(estimate, vector.length) <= collector.getSquaredRadius();
  }

  private void offerRow(
      RowSource source, int row, long id, float[] query, NeighborCollector collector) {

    source.copyVector(row, vector, 0);
    collector.offer(id, Distance.computeSquaredDistance(query, vector));
  }
}
