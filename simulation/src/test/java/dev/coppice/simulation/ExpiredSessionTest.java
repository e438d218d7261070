package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock of an ID shard's leader jumps past the retention of sessions while a caller waits. */
final class ExpiredSessionTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = {7};

  /** More than the sessions that never expire. */
  private static final int OTHER_CLIENT_COUNT = 40;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final ClientCore first = cluster.connect(ADDRESSES);
  private final ClientCore second = cluster.connect(ADDRESSES);
  private boolean isCutOff = true;

  /** After 2,100 other clients, the shard no longer knows the sequences of the first. */
  @ParameterizedTest
  @ValueSource(ints = {OTHER_CLIENT_COUNT, 2100})
  void retryOfAnAppliedWriteDoesNotApplyAgain(int otherClientCount) {
    cluster.await(() -> first.upsert(IDS, new float[] {0}, null));
    cluster.network.addRule(
        (_, destination, _) -> isCutOff && destination.equals("client0") ? Rule.DROP : 0,
        MINUTES.toNanos(1));
    CompletableFuture<Void> unanswered =
        cluster
            .await(() -> completedFuture(List.of(first.upsert(IDS, new float[] {1}, null))))
            .getFirst();
    cluster.events.runFor(MILLISECONDS.toNanos(300));
    assertThat(getVector()).containsExactly(1);
    cluster.await(() -> second.upsert(IDS, new float[] {2}, null));

    expireSessions(otherClientCount);
    assertThat(unanswered).isNotDone();
    isCutOff = false;
    cluster.waitUntil(unanswered::isDone);

    assertThat(getVector()).containsExactly(2);
    assertThat(((WriteException) unanswered.exceptionNow()).getUnknownIds()).containsExactly(IDS);
  }

  @Test
  void undatedRetryOfAForgottenWriteDoesNotUndoADelete() {
    var identity = new WriteIdentity("caller", 1);
    cluster.await(() -> first.upsert(IDS, new float[] {1}, identity));
    cluster.await(() -> second.delete(IDS, null));
    expireSessions(2100);

    assertThatThrownBy(() -> cluster.await(() -> first.upsert(IDS, new float[] {1}, identity)))
        .hasMessageContaining("1 have an unknown outcome");
    assertThat(cluster.await(() -> second.get(IDS[0]))).isEmpty();
    cluster.await(() -> first.upsert(IDS, new float[] {2}, new WriteIdentity("caller", 2)));
    assertThat(getVector()).containsExactly(2);
  }

  @Test
  void nextWriteOfAnExpiredClientSucceeds() {
    cluster.await(() -> first.upsert(IDS, new float[] {0}, null));
    expireSessions(OTHER_CLIENT_COUNT);

    cluster.await(() -> first.upsert(IDS, new float[] {1}, null));

    assertThat(getVector()).containsExactly(1);
  }

  private void expireSessions(int otherClientCount) {
    for (int start = 0; start < otherClientCount; start += OTHER_CLIENT_COUNT) {
      IntStream indexes = IntStream.range(start, start + OTHER_CLIENT_COUNT);
      cluster.await(
          () ->
              CompletableFuture.allOf(
                  indexes
                      .mapToObj(
                          index ->
                              second.upsert(
                                  new long[] {100 + index},
                                  new float[] {0},
                                  new WriteIdentity("other-" + index, 1)))
                      .toArray(CompletableFuture[]::new)));
    }
    ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0))
        .process
        .getClock()
        .advanceMonotonicClock(MINUTES.toNanos(31));
    cluster.await(() -> second.upsert(new long[] {8}, new float[] {1}, null));
  }

  private float[] getVector() {
    return cluster.await(() -> second.get(IDS[0])).orElseThrow();
  }
}
