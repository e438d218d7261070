package dev.coppice.client.write;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Sizes the consecutive requests of a payload update by their latency. The ID shards log the stored
 * payloads, whose size the client does not know.
 */
public final class UpdateSizer {
  /** These rows have at most 16 MiB of stored payloads. */
  public static final int MIN_ROW_COUNT = 256;

  private static final int MAX_GROWTH_FACTOR = 4;
  private static final int TIMEOUT_TO_TARGET_RATIO = 4;

  private final LongSupplier clock;
  private final long targetLatencyNanos;
  private int maxRowCount = MIN_ROW_COUNT;
  private int rowCount;
  private long startNanos;

  public UpdateSizer(LongSupplier clock, Duration timeout) {
    this.clock = clock;
    targetLatencyNanos = timeout.toNanos() / TIMEOUT_TO_TARGET_RATIO;
  }

  public int getMaxRowCount() {
    return maxRowCount;
  }

  public void recordStart(int newRowCount) {
    rowCount = newRowCount;
    startNanos = clock.getAsLong();
  }

  /** A failed request may have waited for a lost cell, as would each of many small ones. */
  public void recordEnd(boolean hasFailed) {
    double speedRatio = (double) targetLatencyNanos / Math.max(1, clock.getAsLong() - startNanos);
    double factor = hasFailed ? MAX_GROWTH_FACTOR : Math.min(MAX_GROWTH_FACTOR, speedRatio);
    maxRowCount = Math.max(MIN_ROW_COUNT, (int) (factor * rowCount));
  }
}
