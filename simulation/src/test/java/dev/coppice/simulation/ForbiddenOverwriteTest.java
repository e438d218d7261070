package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.message.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The writes of an import without ids. */
final class ForbiddenOverwriteTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private static final class Importer implements WriteCaller {

    @Override
    public boolean forbidsOverwrite() {
      return true;
    }
  }

  private final ManualCluster cluster = new ManualCluster(1);

  @Test
  void ofTwoSimultaneousWritesOnlyOneSetsAnId() {
    cluster.foundCluster(ADDRESSES, 3);
    ClientCore first = cluster.connect(ADDRESSES);
    ClientCore second = cluster.connect(ADDRESSES);
    long[] ids = {1, 2};

    List<CompletableFuture<Void>> writes =
        cluster.await(
            () ->
                CompletableFuture.completedFuture(
                    List.of(
                        first.upsert(ids, new float[] {0f, 1}, null, new Importer()),
                        second.upsert(ids, new float[] {-0f, 2}, null, new Importer()))));
    cluster.waitUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

    int winnerIndex = writes.getFirst().isCompletedExceptionally() ? 1 : 0;
    assertThat(writes.get(winnerIndex)).isCompleted();
    assertThat(writes.get(1 - winnerIndex)).isCompletedExceptionally();
    var failure = (WriteException) writes.get(1 - winnerIndex).exceptionNow();
    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(failure.getRefusedIds()).containsExactly(2);
    assertThat(cluster.await(() -> first.get(2)).orElseThrow()).containsExactly(winnerIndex + 1);
  }
}
