package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteCaller;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.message.PipelinePosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway reads several writes of one id together, and runs them one after another. */
final class PipelineOrderTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final long[] IDS = {7};
  private static final long CONNECTION_ID = 1;

  private record PipelinedCaller(WriteCaller caller, PipelinePosition position)
      implements WriteCaller {
    @Override
    public long getNanosSinceWaiting() {
      return caller.getNanosSinceWaiting();
    }

    @Override
    public boolean isAbandoned() {
      return false;
    }

    @Override
    public PipelinePosition getPipelinePosition() {
      return position;
    }
  }

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore gateway;
  private final ClientCore otherClient;

  /** Is known to wait until the requests were read. */
  private final WriteCaller caller;

  PipelineOrderTest() {
    cluster.foundCluster(ADDRESSES, 3);
    gateway = cluster.connect(ADDRESSES);
    otherClient = cluster.connect(ADDRESSES);
    upsertFromOtherClient(-1);
    cluster.runSeconds(2);
    // The simulated clocks drift, which the first reply after an idle time takes for a pause.
    cluster.await(() -> gateway.get(IDS[0]));
    cluster.events.runFor(MILLISECONDS.toNanos(10));
    caller = cluster.createRemoteCaller();
    cluster.events.runFor(MILLISECONDS.toNanos(100));
  }

  @Test
  void writeReplacesItsPredecessors() {
    for (int index = 0; index < 20; index++) {
      assertThat(upsertPipelined(caller, CONNECTION_ID, index)).isCompleted();
      assertThat(getValue()).isEqualTo(index);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "2, 2"})
  void writeReplacesNoOtherLaterWrite(long connectionId, int requestIndex) {
    assertThat(upsertPipelined(caller, CONNECTION_ID, 1)).isCompleted();

    assertRefusedAsStale(upsertPipelined(caller, connectionId, requestIndex));
    assertThat(getValue()).isEqualTo(1);
  }

  @Test
  void writeDoesNotReplaceALaterOneThatFollowsItsPredecessor() {
    assertThat(upsertPipelined(caller, CONNECTION_ID, 0)).isCompleted();
    upsertFromOtherClient(100);

    assertRefusedAsStale(upsertPipelined(caller, CONNECTION_ID, 1));
    assertThat(getValue()).isEqualTo(100);
  }

  /** The gateway detects only at the third request that the caller may have gone long before. */
  @Test
  void predecessorsDoNotHideALaterWrite() {
    upsertFromOtherClient(100);
    assertThat(upsertPipelined(WriteCaller.WAITING, CONNECTION_ID, 0)).isCompleted();
    assertThat(upsertPipelined(WriteCaller.WAITING, CONNECTION_ID, 1)).isCompleted();

    assertRefusedAsStale(upsertPipelined(caller, CONNECTION_ID, 2));
    assertThat(getValue()).isEqualTo(1);
  }

  /** Writes {@code requestIndex} as the value, and returns the finished write. */
  private CompletableFuture<Void> upsertPipelined(
      WriteCaller waitingCaller, long connectionId, int requestIndex) {
    var pipelinedCaller =
        new PipelinedCaller(waitingCaller, new PipelinePosition(connectionId, requestIndex));
    float[] vector = {requestIndex};
    CompletableFuture<Void> write =
        cluster
            .await(
                () -> completedFuture(List.of(gateway.upsert(IDS, vector, null, pipelinedCaller))))
            .getFirst();
    cluster.waitUntil(write::isDone);
    return write;
  }

  private void upsertFromOtherClient(float value) {
    cluster.await(() -> otherClient.upsert(IDS, new float[] {value}, null));
  }

  private float getValue() {
    return cluster.await(() -> otherClient.get(IDS[0])).orElseThrow()[0];
  }

  private static void assertRefusedAsStale(CompletableFuture<Void> write) {
    assertThat(write.exceptionNow())
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> {
              assertThat(failure.isStale()).isTrue();
              assertThat(failure.getRefusedIds()).containsExactly(IDS);
            });
  }
}
