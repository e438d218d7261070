package dev.coppice.server.runtime;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Returns the heap that a bulk import has left unused to the page cache, which holds the points.
 *
 * <p>G1 shrinks the heap only in a marking cycle, and a large, mostly empty heap never starts one.
 * Its periodic cycles do not help, because they run only in a process without young collections.
 * The launcher makes {@link System#gc} start a concurrent cycle.
 */
public final class HeapTrimmer {
  private static final Duration INTERVAL = Duration.ofSeconds(15);
  private static final long MIN_TRIMMED_BYTES = 400L << 20;

  private HeapTrimmer() {}

  /** Starts a daemon thread that requests cycles for as long as they change the heap's size. */
  public static void start() {
    Thread.ofPlatform().name("heap-trimmer").daemon().start(HeapTrimmer::trimRepeatedly);
  }

  private static void trimRepeatedly() {
    long bytesBeforeLastCycle = 0;
    while (true) {
      LockSupport.parkNanos(INTERVAL.toNanos());
      long heapBytes = Runtime.getRuntime().totalMemory();
      if (heapBytes > MIN_TRIMMED_BYTES && heapBytes != bytesBeforeLastCycle) {
        bytesBeforeLastCycle = heapBytes;
        System.gc();
      }
    }
  }
}
