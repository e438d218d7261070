package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.query.ScriptedCluster.ScriptedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node whose map is behind, and lists no nodes, so that its random choice is the seed. */
class LargeDeltaFetchTest {
  private static final String DIRECTORY_ADDRESS = "1";

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedNode peer = cluster.nodes.get(0);
  private final ScriptedNode directory = cluster.nodes.get(1);
  private final ClusterMap map = new ClusterMap(1, cluster.map.getSettings());
  private final MapSynchronizer synchronizer =
      new MapSynchronizer(new Rpc(cluster.scheduler, cluster, "node"), map, List.of("0"));

  @Test
  void doesNotAskTheDirectoryIfAnotherNodeHasNewerFacts() {
    synchronizer.fetchLargeDelta(DIRECTORY_ADDRESS);
    cluster.scheduler.advanceMillis(10_000);

    assertThat(map.getVersion()).isEqualTo(cluster.map.getVersion());
    assertThat(directory.syncCount).isZero();
  }

  @Test
  void asksTheDirectoryOnceAfterTheOtherNodeFails() {
    peer.isPaused = true;
    for (int report = 0; report < 4; report++) {
      synchronizer.fetchLargeDelta(DIRECTORY_ADDRESS);
      cluster.scheduler.advanceMillis(10);
    }
    assertThat(directory.syncCount).isZero();
    cluster.scheduler.advanceMillis(10_000);

    assertThat(map.getVersion()).isEqualTo(cluster.map.getVersion());
    assertThat(directory.syncCount).isEqualTo(1);
  }

  @Test
  void repeatsACompleteSyncUntilANodeAnswers() {
    peer.isPaused = true;
    var done = new CompletableFuture<Boolean>();
    synchronizer.syncCompletely(() -> done.complete(true));
    cluster.scheduler.advanceMillis(100);
    peer.isPaused = false;
    cluster.scheduler.advanceMillis(10_000);

    assertThat(done).isDone();
    assertThat(peer.syncCount).isEqualTo(2);
    assertThat(map.getVersion()).isEqualTo(cluster.map.getVersion());
  }

  @Test
  void fetchesAgainAfterBothNodesFail() {
    peer.isPaused = true;
    directory.isPaused = true;
    synchronizer.fetchLargeDelta(DIRECTORY_ADDRESS);
    cluster.scheduler.advanceMillis(20_000);
    assertThat(map.getVersion()).isZero();
    directory.isPaused = false;
    cluster.map.publishFacts(List.of(Placement.createRetired(1)));

    synchronizer.fetchLargeDelta(DIRECTORY_ADDRESS);
    cluster.scheduler.advanceMillis(10_000);

    assertThat(map.getVersion()).isEqualTo(cluster.map.getVersion());
  }
}
