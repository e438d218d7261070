package dev.coppice.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class UploadWindowTest {
  private static final PointBatch BATCH = new PointBatch(new long[] {1, 2}, new float[2]);

  private final List<Long> sequences = new ArrayList<>();
  private final List<Long> acknowledgedCounts = new ArrayList<>();
  private final List<Long> delays = new ArrayList<>();
  private int failureCount;
  private final UploadWindow window =
      new UploadWindow(this::upload, acknowledgedCounts::add, () -> 0, delays::add);

  @Test
  void repeatsTheSequenceOfAFailedBatchBeforeTheNextBatchOfItsShard() {
    failureCount = 2;
    window.sendBatch(BATCH, 0);
    window.sendBatch(BATCH, 0);
    window.awaitAll();
    assertThat(sequences).containsExactly(1L, 1L, 1L, 2L);
    assertThat(acknowledgedCounts).containsExactly(2L, 2L);
  }

  @Test
  void failsAfterOutlastingTheWriteRefusalOfARebuiltShard() {
    failureCount = Integer.MAX_VALUE;
    window.sendBatch(BATCH, 0);
    assertThatThrownBy(window::awaitAll).isInstanceOf(WriteException.class);
    assertThat(sequences).hasSize(11);
    assertThat(delays).isSorted();
    assertThat(delays.stream().mapToLong(Long::longValue).sum())
        .isBetween(150_000_000_000L, 160_000_000_000L);
    assertThat(acknowledgedCounts).isEmpty();
  }

  @Test
  void adaptsTheBatchSizeToTheTimePerRow() {
    long[] nowNanos = {0};
    long[] nanosPerRow = {10_000};
    var timedWindow =
        new UploadWindow(
            (batch, _) -> {
              nowNanos[0] += nanosPerRow[0] * batch.ids().length;
              return CompletableFuture.completedFuture(null);
            },
            _ -> {},
            () -> nowNanos[0],
            _ -> {});
    Runnable sendBatches =
        () -> {
          for (int index = 0; index < 200; index++) {
            int rowCount = timedWindow.getBatchRowCount();
            timedWindow.sendBatch(new PointBatch(new long[rowCount], new float[rowCount]), 0);
          }
        };

    sendBatches.run();
    assertThat(timedWindow.getBatchRowCount()).isEqualTo(32_768);
    nanosPerRow[0] = 1_500_000;
    sendBatches.run();
    assertThat(timedWindow.getBatchRowCount()).isEqualTo(512);
  }

  private CompletableFuture<@Nullable Void> upload(PointBatch batch, long sequence) {
    sequences.add(sequence);
    return failureCount-- > 0
        ? CompletableFuture.failedFuture(
            new WriteException(ErrorCode.OUTCOME_UNKNOWN, "no reply", new long[0], batch.ids()))
        : CompletableFuture.completedFuture(null);
  }
}
