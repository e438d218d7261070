package dev.coppice.protocol.map;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.stream.Stream;

/**
 * Limits the rate at which deltas of up to a page leave a node. While facts change quickly, each of
 * thousands of processes lacks many of them, and all ask the same few nodes.
 */
public final class DeltaPacer {
  /** Smaller deltas cost little more than the reply that carries them. */
  private static final int MIN_PACED_BYTES = 4 << 10;

  /** 10 MB/s. */
  private static final long NANOS_PER_BYTE = 100;

  private static final long BURST_NANOS = MILLISECONDS.toNanos(200);

  private final Scheduler scheduler;

  /** When the admitted deltas will have left at that rate. */
  private long endNanos = Long.MIN_VALUE;

  public DeltaPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns whether a delta of {@code facts} fits into a page, and may be sent now. */
  public boolean tryAdmit(Stream<Fact> facts) {
    long nowNanos = scheduler.nanoTime();
    int maxBytes = endNanos > nowNanos + BURST_NANOS ? MIN_PACED_BYTES : MapServer.PAGE_BYTES;
    long byteCount = MapServer.countBytes(facts, maxBytes);
    if (byteCount > MIN_PACED_BYTES && byteCount <= maxBytes) {
      endNanos = Math.max(endNanos, nowNanos) + byteCount * NANOS_PER_BYTE;
    }
    return byteCount <= maxBytes;
  }
}
