package dev.coppice.backup;

import dev.coppice.backup.format.Layer;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Keeps the chunks of the ID shards that are being read within a third of the heap. */
final class CursorBudget {
  static final CursorBudget PROCESS_BUDGET = new CursorBudget(Runtime.getRuntime().maxMemory());

  private final long heapBytes;
  private final int totalKibibytes;
  private final Semaphore freeKibibytes;

  CursorBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    totalKibibytes = (int) Math.min(Integer.MAX_VALUE, heapBytes / 3 / 1024);
    freeKibibytes = new Semaphore(totalKibibytes, /* fair= */ true);
  }

  /**
   * Runs {@code read} once the largest chunk of each of {@code layers} fits. A shard that exceeds
   * the budget runs alone.
   */
  void runWithinBudget(List<Layer> layers, Runnable read) {
    long byteCount = layers.stream().mapToLong(Layer::getMaxChunkBytes).sum();
    if (byteCount > heapBytes / 3 * 2) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "reading the %d layers of an ID shard takes %d MiB, but the heap has %d MiB; raise -Xmx"
              .formatted(layers.size(), byteCount >> 20, heapBytes >> 20));
    }
    int kibibytes = (int) Math.min(totalKibibytes, Math.ceilDiv(byteCount, 1024));
    freeKibibytes.acquireUninterruptibly(kibibytes);
    try {
      read.run();
    } finally {
      freeKibibytes.release(kibibytes);
    }
  }
}
