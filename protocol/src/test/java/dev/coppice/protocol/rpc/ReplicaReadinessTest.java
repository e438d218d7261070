package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReplicaReadinessTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private final ReplicaReadiness readiness = new ReplicaReadiness();
  private final List<PeerState> peers =
      IntStream.range(0, 20).mapToObj(index -> new PeerState("node" + index + ":1")).toList();

  @Test
  void fewReadReplicasAreUsableUntilOneRefuses() {
    assertThat(readiness.shouldSkipVoters(createPlacement(2), SECOND)).isFalse();
    assertThat(sendToUsablePeers(SECOND)).isEqualTo(peers);

    readiness.recordUnready(peers.getFirst(), SECOND);

    assertThat(sendToUsablePeers(SECOND)).isEmpty();
    assertThat(sendToUsablePeers(2 * SECOND)).hasSize(1);
  }

  @Test
  void manyReadReplicasGetOneProbeAndTwoMoreForEachAnswer() {
    assertThat(readiness.shouldSkipVoters(createPlacement(20), SECOND)).isTrue();
    assertThat(sendToUsablePeers(SECOND)).isEqualTo(peers.subList(0, 1));

    readiness.recordAnswer(peers.getFirst(), /* isReadReplica= */ true);

    assertThat(sendToUsablePeers(SECOND)).isEqualTo(peers.subList(0, 3));
    assertThat(sendToUsablePeers(SECOND)).isEqualTo(peers.subList(0, 1));
  }

  @Test
  void votersServeAgainWhileCopiesFail() {
    Placement placement = createPlacement(20);
    for (int second = 1; second <= 6; second++) {
      readiness.recordUnready(peers.get(second), second * SECOND);
    }
    readiness.recordAnswer(peers.getFirst(), /* isReadReplica= */ false);
    assertThat(readiness.shouldSkipVoters(placement, 6 * SECOND)).isFalse();

    readiness.recordAnswer(peers.getLast(), /* isReadReplica= */ true);

    assertThat(readiness.shouldSkipVoters(placement, 6 * SECOND)).isTrue();
  }

  private List<PeerState> sendToUsablePeers(long nowNanos) {
    var usedPeers = new ArrayList<PeerState>();
    for (PeerState peer : peers) {
      if (readiness.isUsable(peer, nowNanos)) {
        readiness.recordSend(peer, nowNanos);
        usedPeers.add(peer);
      }
    }
    return usedPeers;
  }

  private static Placement createPlacement(int learnerCount) {
    return new Placement(
        1, 1, new long[] {1, 2, 3}, LongStream.range(4, 4 + learnerCount).toArray(), new long[0]);
  }
}
