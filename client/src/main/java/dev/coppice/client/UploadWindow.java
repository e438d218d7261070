package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The batches of an import that are in flight. A shard has at most one, so the rows of an id apply
 * in order. Their number follows the latency, so that any number of importers fill a cluster of any
 * size without timeouts. So does their size, because one large batch can be slow by itself.
 */
final class UploadWindow {
  /** Starts an upsert. A repeated {@code sequence} marks a retry. */
  interface Uploader {
    CompletableFuture<@Nullable Void> upload(PointBatch batch, long sequence);
  }

  private static final int INITIAL_SIZE = 4;
  private static final int MAX_SIZE = 64;
  private static final int MIN_BATCH_ROW_COUNT = 64;
  private static final long FIRST_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(32);

  /**
   * The delays double, and add up to 160 s. That outlasts the restart of a node, and the 120 s for
   * which a rebuilt ID shard refuses writes.
   */
  private static final int MAX_ATTEMPT_COUNT = 11;

  private static final long TARGET_LATENCY_NANOS = SECONDS.toNanos(1);

  private record Upload(
      PointBatch batch, int shardIndex, long sequence, CompletableFuture<Long> latencyNanos) {}

  private final Uploader uploader;
  private final LongConsumer onAcknowledged;
  private final LongSupplier nanoClock;
  private final LongConsumer sleepNanos;
  private final Deque<Upload> uploads = new ArrayDeque<>();
  private double size = INITIAL_SIZE;
  private int batchRowCount = MIN_BATCH_ROW_COUNT;
  private long lastSequence;
  private boolean areAllAttemptsRefused = true;

  UploadWindow(
      Uploader uploader,
      LongConsumer onAcknowledged,
      LongSupplier nanoClock,
      LongConsumer sleepNanos) {
    this.uploader = uploader;
    this.onAcknowledged = onAcknowledged;
    this.nanoClock = nanoClock;
    this.sleepNanos = sleepNanos;
  }

  /** Returns how many rows the next batch should have. */
  int getBatchRowCount() {
    return batchRowCount;
  }

  /** Sends a batch, after waiting for room in the window and for the shard's previous batch. */
  void sendBatch(PointBatch batch, int shardIndex) {
    while (uploads.size() >= (int) size
        || (!uploads.isEmpty() && uploads.element().latencyNanos().isDone())
        || uploads.stream().anyMatch(upload -> upload.shardIndex() == shardIndex)) {
      awaitOldest();
    }
    lastSequence++;
    uploads.add(new Upload(batch, shardIndex, lastSequence, startAttempt(batch, lastSequence)));
  }

  void awaitAll() {
    while (!uploads.isEmpty()) {
      awaitOldest();
    }
  }

  /** Waits until no attempt is in flight, without retries. Failed batches stay in the window. */
  void awaitAttempts() {
    uploads.removeIf(
        upload -> {
          try {
            awaitAttempt(upload, upload.latencyNanos());
            return true;
          } catch (RuntimeException _) {
            return false;
          }
        });
  }

  /** Returns the ids of the batches that are not acknowledged. */
  LongStream streamIds() {
    return uploads.stream().flatMapToLong(upload -> Arrays.stream(upload.batch().ids()));
  }

  /** Returns whether every attempt that has been awaited certainly applied no row. */
  boolean areAllAttemptsRefused() {
    return areAllAttemptsRefused;
  }

  private CompletableFuture<Long> startAttempt(PointBatch batch, long sequence) {
    long startNanos = nanoClock.getAsLong();
    return uploader.upload(batch, sequence).thenApply(_ -> nanoClock.getAsLong() - startNanos);
  }

  private void recordLatency(long latencyNanos, int rowCount) {
    boolean isFast = latencyNanos < TARGET_LATENCY_NANOS;
    // One window of results changes the size by half.
    size = Math.clamp(size + (isFast ? 0.5 : -0.5), 1, MAX_SIZE);
    if (4 * latencyNanos < TARGET_LATENCY_NANOS) {
      batchRowCount = Math.max(batchRowCount, 2 * rowCount);
    } else if (!isFast && size <= INITIAL_SIZE) {
      batchRowCount = Math.clamp(rowCount / 2, MIN_BATCH_ROW_COUNT, batchRowCount);
    }
  }

  private void awaitOldest() {
    Upload upload = uploads.element();
    CompletableFuture<Long> latencyNanos = upload.latencyNanos();
    for (int attempt = 1; ; attempt++) {
      try {
        awaitAttempt(upload, latencyNanos);
        break;
      } catch (WriteException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || e.getCode() == ErrorCode.PERMISSION_DENIED
            || e.getCode() == ErrorCode.INVALID_ARGUMENT) {
          throw e;
        }
        size = Math.max(1, size / 2);
        sleepNanos.accept(
            Math.min(MAX_RETRY_DELAY_NANOS, FIRST_RETRY_DELAY_NANOS << (attempt - 1)));
        latencyNanos = startAttempt(upload.batch(), upload.sequence());
      }
    }
    uploads.remove();
    onAcknowledged.accept(upload.batch().ids().length);
  }

  private void awaitAttempt(Upload upload, CompletableFuture<Long> latencyNanos) {
    boolean isRefused = false;
    try {
      recordLatency(CoppiceClient.await(latencyNanos), upload.batch().ids().length);
    } catch (WriteException e) {
      isRefused =
          new LongOpenHashSet(e.getRefusedIds()).containsAll(LongList.of(upload.batch().ids()));
      throw e;
    } finally {
      areAllAttemptsRefused &= isRefused;
    }
  }
}
