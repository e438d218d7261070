package dev.coppice.client.search;

import dev.coppice.client.SearchResult;
import java.time.Duration;

/**
 * The number of searches of one batch that may be in flight. It grows with each answer within the
 * target latency, and halves after a slower one. The size of recent results bounds it too.
 * Thread-safe.
 */
public final class SearchWindow {
  /** The filters of the searches in flight, which event loops may encode in one turn. */
  public static final long MAX_FILTER_BYTES = 8 << 20;

  private static final int MAX_SIZE = 256;

  /** The results in flight: a quarter of what a node queues for one connection. */
  private static final long MAX_RESULT_BYTES = 16 << 20;

  private static final int BYTES_PER_NEIGHBOR = Long.BYTES + Double.BYTES;
  private static final int BYTES_PER_PROFILED_SCAN = 64;

  /** A large result counts for half after eleven smaller ones. */
  private static final int RESULT_DECAY_DIVISOR = 16;

  /**
   * A search fails after waiting for half of its timeout, and a growing window doubles the wait.
   */
  private static final int TIMEOUT_TO_TARGET_RATIO = 8;

  private final int minSize;
  private final long targetLatencyNanos;
  private int size;
  private long startedCount;

  /** A decaying maximum of the sizes of the results. */
  private long resultBytes;

  /** Earlier searches started before the window last shrank, and do not shrink it again. */
  private long firstNumberOfSize;

  /** Starts with twice {@code minSize}. */
  public SearchWindow(int minSize, Duration targetLatency) {
    this.minSize = minSize;
    targetLatencyNanos = targetLatency.toNanos();
    size = 2 * minSize;
  }

  /** Returns a window in which searches do not wait for each other until they fail. */
  public static SearchWindow createForTimeout(Duration timeout) {
    return new SearchWindow(1, timeout.dividedBy(TIMEOUT_TO_TARGET_RATIO));
  }

  public synchronized int getSize() {
    return Math.clamp(MAX_RESULT_BYTES / Math.max(1, resultBytes), 1, size);
  }

  /** Call it for each result, before {@link #recordAnswer}. */
  public void recordResult(SearchResult result) {
    long byteCount =
        (long) BYTES_PER_NEIGHBOR * result.neighbors().size()
            + (long) BYTES_PER_PROFILED_SCAN * result.profile().size();
    for (String payload : result.payloads()) {
      byteCount += payload.length();
    }
    synchronized (this) {
      resultBytes = Math.max(byteCount, resultBytes - resultBytes / RESULT_DECAY_DIVISOR);
    }
  }

  /** Returns the number of a new search, for {@link #recordAnswer}. */
  public synchronized long recordStart() {
    return startedCount++;
  }

  public synchronized void recordAnswer(long searchNumber, long latencyNanos) {
    if (latencyNanos < targetLatencyNanos) {
      size = Math.min(MAX_SIZE, size + 1);
    } else {
      recordOverload(searchNumber);
    }
  }

  public synchronized void recordOverload(long searchNumber) {
    if (searchNumber >= firstNumberOfSize) {
      size = Math.max(minSize, getSize() / 2);
      firstNumberOfSize = startedCount;
    }
  }
}
