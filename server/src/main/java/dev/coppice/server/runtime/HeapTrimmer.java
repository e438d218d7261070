package dev.coppice.server.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Returns the heap that a bulk import has left unused to the page cache, which holds the points.
 *
 * <p>G1 shrinks the heap only in a marking cycle, and a large, mostly empty heap never starts one.
 * Its periodic cycles do not help, because they run only in a process without young collections.
 * The launcher makes {@link System#gc} start a concurrent cycle.
 *
 * <p>A busy node keeps a heap of moderate size. G1 would expand it again within seconds, and each
 * such round costs several marking cycles.
 */
public final class HeapTrimmer {
  private static final Duration INTERVAL = Duration.ofSeconds(15);

  /** The minimum heap size that the launcher sets. */
  private static final long MAX_IDLE_HEAP_BYTES = 512L << 20;

  private static final long MAX_BUSY_HEAP_BYTES = 1L << 30;

  /** A node is idle if it has at most this many collections per interval. */
  private static final int MAX_IDLE_COLLECTION_COUNT = 1;

  private HeapTrimmer() {}

  /** Starts a daemon thread that requests cycles for as long as they change the heap's size. */
  public static void start() {
    Thread.ofPlatform().name("heap-trimmer").daemon().start(HeapTrimmer::trimRepeatedly);
  }

  private static void trimRepeatedly() {
    long bytesBeforeLastCycle = 0;
    while (true) {
      long earlierCollectionCount = getCollectionCount();
      LockSupport.parkNanos(INTERVAL.toNanos());
      long heapBytes = Runtime.getRuntime().totalMemory();
      boolean isIdle = getCollectionCount() - earlierCollectionCount <= MAX_IDLE_COLLECTION_COUNT;
      long maxHeapBytes = isIdle ? MAX_IDLE_HEAP_BYTES : MAX_BUSY_HEAP_BYTES;
      if (heapBytes > maxHeapBytes && heapBytes != bytesBeforeLastCycle) {
        bytesBeforeLastCycle = heapBytes;
        System.gc();
      }
    }
  }

  private static long getCollectionCount() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
