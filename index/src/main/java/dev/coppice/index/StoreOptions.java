package dev.coppice.index;

import dev.coppice.index.segment.Segment;

/**
 * Size thresholds of a {@link PointStore}. They affect cost, never results.
 *
 * @param flushRowCount the number of buffered rows at which a flush starts; a store that is idle or
 *     being searched flushes from 1/32 of it, and a store of long vectors flushes earlier
 * @param maxSegmentRowCount merges produce no segment with more rows; a store of long vectors uses
 *     a lower limit
 */
public record StoreOptions(int flushRowCount, int maxSegmentRowCount) {
  /** The thresholds for production. */
  public static final StoreOptions DEFAULT = new StoreOptions(4096, 1 << 19);

  private static final int MAX_FLUSH_COMPONENT_COUNT = 1 << 20;
  private static final int MAX_SEGMENT_COMPONENT_COUNT = 1 << 26;

  /** Validates the thresholds. */
  public StoreOptions {
    if (flushRowCount < 1
        || maxSegmentRowCount < flushRowCount
        || maxSegmentRowCount > Segment.MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "expected 1 <= flushRowCount=%d <= maxSegmentRowCount=%d <= %d"
              .formatted(flushRowCount, maxSegmentRowCount, Segment.MAX_ROW_COUNT));
    }
  }

  /** Returns these thresholds, lowered to 4 MiB of vectors per flush and 256 MiB per segment. */
  StoreOptions limitForDimension(int dimension) {
    return new StoreOptions(
        Math.min(flushRowCount, MAX_FLUSH_COMPONENT_COUNT / dimension),
        Math.min(maxSegmentRowCount, MAX_SEGMENT_COMPONENT_COUNT / dimension));
  }
}
