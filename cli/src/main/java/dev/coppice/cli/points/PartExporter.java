package dev.coppice.cli.points;

import dev.coppice.cli.common.OverloadRetry;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.formats.writer.PartWriter;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Exports the missing parts in parallel. A part whose node fails is written again. */
final class PartExporter {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Set<ErrorCode> PERMANENT_ERRORS =
      Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED, ErrorCode.INVALID_ARGUMENT);

  /** See {@link CoppiceClient#exportShard}. */
  interface ShardSource {
    void exportShard(int shardIndex, Consumer<PointBatch> consumer);
  }

  private final ShardSource source;
  private final PartWriter writer;
  private final LongConsumer addProgress;
  private final Queue<Integer> pendingParts;
  private final OverloadRetry overloadRetry = new OverloadRetry();

  PartExporter(ShardSource source, PartWriter writer, LongConsumer addProgress) {
    this.source = source;
    this.writer = writer;
    this.addProgress = addProgress;
    pendingParts = new ConcurrentLinkedQueue<>(writer.findMissingParts());
  }

  void exportParts(int threadCount) {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      CompletableFuture.allOf(
              Stream.generate(() -> CompletableFuture.runAsync(this::exportPendingParts, executor))
                  .limit(threadCount)
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  private void exportPendingParts() {
    try {
      for (Integer index = pendingParts.poll(); index != null; index = pendingParts.poll()) {
        exportPart(index);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      // After a failure, the other threads finish only their current part.
      pendingParts.clear();
    }
  }

  private void exportPart(int index) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        overloadRetry.runAttempts(() -> writePart(index));
        return;
      } catch (CoppiceException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || e.getCode() == ErrorCode.OVERLOADED
            || PERMANENT_ERRORS.contains(e.getCode())) {
          throw new CoppiceException(
              e.getCode(),
              "part %d: %s; --resume continues the export".formatted(index, e.getMessage()));
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos() * attempt);
      }
    }
  }

  /** Returns the row count. */
  private long writePart(int index) throws IOException {
    var rowCount = new AtomicLong();
    try {
      writer.writePart(
          index,
          sink ->
              source.exportShard(
                  index,
                  batch -> {
                    sink.accept(batch);
                    rowCount.addAndGet(batch.ids().length);
                    addProgress.accept(batch.ids().length);
                  }));
      return rowCount.get();
    } catch (CoppiceException e) {
      addProgress.accept(-rowCount.get());
      throw e;
    }
  }
}
