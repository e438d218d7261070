package dev.coppice.cli;

import dev.coppice.cli.format.PartWriter;
import dev.coppice.client.CoppiceClient;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports the missing parts in parallel. A part whose node fails is written again. */
final class PartExporter {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Exceeds the 60 s for which a node keeps the cursors of a killed export. */
  private static final Duration OVERLOAD_TIMEOUT = Duration.ofSeconds(75);

  private static final Logger LOGGER = LoggerFactory.getLogger(PartExporter.class);
  private static final Set<ErrorCode> PERMANENT_ERRORS =
      Set.of(ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED, ErrorCode.INVALID_ARGUMENT);

  private final CoppiceClient client;
  private final PartWriter writer;
  private final LongConsumer addProgress;
  private final Queue<Integer> pendingParts;
  private final AtomicBoolean isOverloadLogged = new AtomicBoolean();

  PartExporter(CoppiceClient client, PartWriter writer, LongConsumer addProgress) {
    this.client = client;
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
    long startNanos = System.nanoTime();
    for (int attempt = 1; ; attempt++) {
      var rowCount = new AtomicLong();
      try {
        writer.writePart(
            index,
            sink ->
                client.exportShard(
                    index,
                    batch -> {
                      sink.accept(batch);
                      rowCount.addAndGet(batch.ids().length);
                      addProgress.accept(batch.ids().length);
                    }));
        return;
      } catch (CoppiceException e) {
        if (e.getCode() == ErrorCode.OVERLOADED
            && System.nanoTime() - startNanos < OVERLOAD_TIMEOUT.toNanos()) {
          if (!isOverloadLogged.getAndSet(true)) {
            LOGGER.warn(
                "Part {} waits up to {} s: {}",
                index,
                OVERLOAD_TIMEOUT.toSeconds(),
                e.getMessage());
          }
        } else if (attempt >= MAX_ATTEMPT_COUNT || PERMANENT_ERRORS.contains(e.getCode())) {
          throw new CoppiceException(
              e.getCode(),
              "part %d: %s; --resume continues the export".formatted(index, e.getMessage()));
        }
        addProgress.accept(-rowCount.get());
        LockSupport.parkNanos(RETRY_DELAY.toNanos() * attempt);
      }
    }
  }
}
