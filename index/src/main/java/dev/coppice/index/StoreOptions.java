package dev.coppice.index;

/**
 * Size thresholds of a {@link PointStore}. They affect cost, never results.
 *
 * @param flushRowCount the number of buffered rows at which a flush starts; a store of long vectors
 *     flushes earlier
 * @param maxSegmentRowCount merges produce no segment with more rows; a store of long vectors uses
 *     a lower limit
 */
public record StoreOptions(int flushRowCount, int maxSegmentRowCount) {
  /** The thresholds for production. */
  public static final StoreOptions DEFAULT = new StoreOptions(4096, 1 << 19);

  /** Validates the thresholds. */
  public StoreOptions {
    if (flushRowCount < 1 || maxSegmentRowCount < flushRowCount) {
      throw new IllegalArgumentException(
          "flushRowCount=%d must be between 1 and maxSegmentRowCount=%d"
              .formatted(flushRowCount, maxSegmentRowCount));
    }
  }
}
