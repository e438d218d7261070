package dev.coppice.server.runtime;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.protocol.runtime.Workers;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads rows of a snapshot off the owner thread, where they may turn out to be damaged. */
public final class SnapshotReads {
  private SnapshotReads() {}

  /** Runs {@code read} on the lane {@code COPY}, and then one callback on the owner thread. */
  public static <T> void submitRead(
      Workers workers,
      Supplier<T> read,
      Consumer<T> onRead,
      Consumer<CorruptSegmentException> onCorruption) {
    workers.<Runnable>submit(
        Workers.Lane.COPY,
        () -> {
          try {
            T result = read.get();
            return () -> onRead.accept(result);
          } catch (CorruptSegmentException corruption) {
            return () -> onCorruption.accept(corruption);
          }
        },
        Runnable::run);
  }
}
