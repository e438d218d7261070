package dev.coppice.server.handoff;

import static dev.coppice.server.cell.CellFixture.DONOR;
import static dev.coppice.server.cell.CellFixture.RECIPIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.message.CacheMessage.CacheNotice;
import dev.coppice.server.message.HandoffMessage.HandoffReadiness;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class HandoffWarmUpTest {
  private static final int STEP_MILLIS = 40;

  private record ReplicaId(long label, long nodeId) {}

  private final CellFixture fixture = new CellFixture();
  private final Set<ReplicaId> unreadyReplicas = new HashSet<>();

  private final List<Long> notifiedNodeIds = new ArrayList<>();
  private int probeCount;

  @Test
  void waitsForVotersThenCachesThenDonor() {
    setCaches(1, new long[] {7, 8}, 7);
    HandoffWarmUp warmUp = createWarmUp(7, 8);
    var voter = new ReplicaId(RECIPIENT.groupId(), 5);
    var donorCache = new ReplicaId(DONOR, 7);
    unreadyReplicas.addAll(List.of(voter, donorCache));

    assertThat(runFor(warmUp, 1000)).isFalse();
    assertThat(notifiedNodeIds).isEmpty();

    unreadyReplicas.remove(voter);
    assertThat(runFor(warmUp, 1000)).isFalse();
    // The notice is repeated every 500 ms while a cache is unready.
    assertThat(notifiedNodeIds).containsExactly(7L, 8L, 7L, 8L);

    unreadyReplicas.remove(donorCache);
    assertThat(runFor(warmUp, 1000)).isFalse();

    unreadyReplicas.add(donorCache);
    setCaches(2, new long[] {7, 8}, 7, 8);
    assertThat(runFor(warmUp, 1000)).isFalse();

    unreadyReplicas.remove(donorCache);
    assertThat(runFor(warmUp, 1000)).isTrue();
  }

  @Test
  void waitsForCachesAfterTheVotersHaveTimedOut() {
    HandoffWarmUp warmUp = createWarmUp(7);
    setCaches(1, new long[] {7});
    unreadyReplicas.add(new ReplicaId(RECIPIENT.groupId(), 5));

    assertThat(runFor(warmUp, 19_000)).isFalse();
    // Two notices per second, from the voters' timeout of 10 s on.
    assertThat(notifiedNodeIds).containsOnly(7L).hasSize(18);
    assertThat(runFor(warmUp, 1100)).isTrue();
  }

  @Test
  void boundsProbesAndEndsAfterTimeout() {
    long[] cacheNodeIds = LongStream.rangeClosed(7, 20).toArray();
    setCaches(1, cacheNodeIds, cacheNodeIds);
    HandoffWarmUp warmUp = createWarmUp(cacheNodeIds);
    for (long nodeId = 1; nodeId <= 20; nodeId++) {
      unreadyReplicas.add(new ReplicaId(DONOR, nodeId));
    }

    assertThat(runFor(warmUp, 9000)).isFalse();
    assertThat(probeCount).isLessThanOrEqualTo(3 * 9000 / STEP_MILLIS);
    assertThat(notifiedNodeIds).hasSize(4);
    assertThat(runFor(warmUp, 1100)).isTrue();
  }

  @Test
  void waitsOnlyIfNodeIsQueried() {
    unreadyReplicas.add(new ReplicaId(RECIPIENT.groupId(), 5));
    assertThat(createWarmUp().advanceWarmUp(0)).isTrue();

    HandoffWarmUp warmUp = createWarmUp();
    fixture.context.counters().add(Counter.SCAN_NANOS, 1);

    assertThat(runFor(warmUp, 1000)).isFalse();
  }

  @Test
  void notifiesCachesWithoutWaitingIfDonorIsFarOversized() {
    fixture.insertPoints(1, 3 * CellFixture.MAX_CELL_SIZE);
    setCaches(1, new long[] {7});

    assertThat(createWarmUp(7).advanceWarmUp(0)).isTrue();
    fixture.scheduler.advanceMillis(STEP_MILLIS);
    assertThat(notifiedNodeIds).containsExactly(7L);
  }

  /** An expected failure, of speed only: the donor stops waiting at 2.5 times the maximum size. */
  @Test
  void doesNotWaitIfDonorHasTwiceTheMaximumSize() {
    fixture.insertPoints(1, 2 * CellFixture.MAX_CELL_SIZE);

    boolean isDone = createWarmUp(7).advanceWarmUp(0);
    assertThatThrownBy(() -> assertThat(isDone).isTrue()).hasMessageContaining("to be true");
  }

  private HandoffWarmUp createWarmUp(long... donorCacheNodeIds) {
    fixture.responder = this::createAnswer;
    fixture.placeDonor(donorCacheNodeIds);
    return new HandoffWarmUp(fixture.context, fixture.donor, RECIPIENT);
  }

  private void setCaches(long version, long[] nodeIds, long... readyNodeIds) {
    fixture
        .context
        .map()
        .publishFacts(List.of(new CacheSet(RECIPIENT.groupId(), version, nodeIds, readyNodeIds)));
  }

  private Message createAnswer(long nodeId, Message message) {
    if (message instanceof CacheNotice) {
      notifiedNodeIds.add(nodeId);
    } else if (message instanceof HandoffReadiness probe) {
      probeCount++;
      if (unreadyReplicas.contains(new ReplicaId(probe.label(), nodeId))) {
        return new HandoffReply(HandoffStatus.REFUSED);
      }
    }
    return new HandoffReply(HandoffStatus.ACCEPTED);
  }

  /** Returns whether the warm-up ends within {@code durationMillis}. */
  private boolean runFor(HandoffWarmUp warmUp, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
      if (warmUp.advanceWarmUp(0)) {
        return true;
      }
      fixture.scheduler.advanceMillis(STEP_MILLIS);
    }
    return false;
  }
}
