package dev.coppice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DividedWriteTest {
  @Test
  void dividesFewRowsOfAHighDimension() {
    assertThat(
            DividedWrite.exceedsRequestLimits(new PointBatch(new long[256], new float[256 * 4096])))
        .isFalse();
    assertThat(
            DividedWrite.exceedsRequestLimits(new PointBatch(new long[257], new float[257 * 4096])))
        .isTrue();
  }

  @Test
  void sendsTheLastRowOfEachIdOnce() {
    long[] ids = LongStream.range(0, 150_000).map(row -> row % 120_000).toArray();
    var vectors = new float[2 * ids.length];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = index;
    }
    var stored = new HashMap<Long, Float>();
    var write =
        new DividedWrite(
            new PointBatch(ids, vectors),
            batch -> {
              Limits.checkPoints(batch.ids(), batch.vectors(), 2);
              for (int row = 0; row < batch.ids().length; row++) {
                assertThat(stored.put(batch.ids()[row], batch.vectors()[2 * row + 1])).isNull();
              }
              return CompletableFuture.completedFuture(null);
            });
    assertThat(write.start()).isCompleted();
    assertThat(stored).hasSize(120_000).containsEntry(0L, 240_001f).containsEntry(30_000L, 60_001f);
  }

  @Test
  void sendsTheRowsAfterALostCell() {
    var requests = new ArrayList<long[]>();
    var write =
        new DividedWrite(
            PointBatch.createDelete(LongStream.range(0, 150_000).toArray()),
            batch -> {
              requests.add(batch.ids());
              return requests.size() > 2
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.failedFuture(
                      new WriteException(
                          ErrorCode.UNAVAILABLE,
                          "",
                          batch.ids(),
                          new long[0],
                          /* isStale= */ false,
                          /* hasShardReply= */ true,
                          /* mayHaveEffect= */ true));
            });
    var failure = (WriteException) write.start().exceptionNow();
    assertThat(requests.getLast()).endsWith(149_999);
    assertThat(failure.getRefusedIds())
        .isEqualTo(LongStream.range(0, requests.get(2)[0]).toArray());
  }

  @Test
  void waitsForTheRequestsAfterAFailedOne() {
    var replies = new ArrayList<CompletableFuture<Void>>();
    var write =
        new DividedWrite(
            PointBatch.createDelete(LongStream.range(0, 20_000).toArray()),
            _ -> {
              replies.add(new CompletableFuture<>());
              return replies.getLast();
            });
    var result = write.start();

    replies
        .getFirst()
        .completeExceptionally(
            new WriteException(
                ErrorCode.UNAVAILABLE,
                "",
                new long[] {7},
                new long[0],
                /* isStale= */ false,
                /* hasShardReply= */ true,
                /* mayHaveEffect= */ true));
    assertThat(result).isNotDone();
    replies.getLast().complete(null);

    assertThat(((WriteException) result.exceptionNow()).getRefusedIds()).containsExactly(7);
  }

  @Test
  void failureReportsUnsentIdsAsRefused() {
    long[] ids = LongStream.range(0, 150_000).toArray();
    var requests = new ArrayList<long[]>();
    var write =
        new DividedWrite(
            PointBatch.createDelete(ids),
            batch -> {
              requests.add(batch.ids());
              long lastId = batch.ids()[batch.ids().length - 1];
              return requests.size() == 1
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.failedFuture(
                      new WriteException(
                          ErrorCode.OUTCOME_UNKNOWN,
                          "",
                          new long[] {lastId},
                          new long[] {lastId - 1}));
            });
    var failure = (WriteException) write.start().exceptionNow();
    assertThat(requests).hasSize(2);
    int sentCount = requests.getFirst().length + requests.getLast().length;
    assertThat(failure.getUnknownIds()).containsExactly(sentCount - 2);
    assertThat(failure.getRefusedIds())
        .isEqualTo(Arrays.copyOfRange(ids, sentCount - 1, ids.length));
  }
}
