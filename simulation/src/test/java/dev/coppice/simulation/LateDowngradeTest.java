package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node goes back to 0.5.0, and the directory hears of that only after the last upgrade. */
final class LateDowngradeTest {
  @Test
  void directorySupersedesTheRecordOfTheEarlierRelease() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(List.of("a0:1", "a1:1", "a2:1"), 3);
    Server downgraded = servers.getLast();
    downgraded.kill();
    NodeRecord record = createNode(downgraded.getNodeId(), 1L << 40, downgraded.address, 2);
    ClusterMap map = servers.getFirst().node.getContext().map();

    servers.getFirst().process.execute(() -> map.learnFacts(List.of(record)));
    cluster.runSeconds(10);

    assertThat(map.getNode(record.nodeId()).version()).isGreaterThan(record.version());
    assertThat(FeatureLevel.getClusterLevel(map.getNodes())).isEqualTo(FeatureLevel.CURRENT);
  }

  /** A node supersedes its record after a reboot, which changes its {@code machineId}. */
  @ParameterizedTest
  @CsvSource({"2, REPLACED", "3, DOWN"})
  void removedNodeReturnsOnlyAtTheCommittedLevel(int level, NodeState expectedState) {
    var cluster = new ManualCluster(1);
    Server server = cluster.foundCluster(List.of("a0:1", "a1:1", "a2:1"), 3).getFirst();
    ClusterMap map = server.node.getContext().map();
    NodeRecord removed = createNode(1, 1, "old:1", 2).withState(NodeState.REPLACED);
    server.process.execute(() -> map.learnFacts(List.of(removed)));
    cluster.runSeconds(5);

    server.process.execute(() -> map.learnFacts(List.of(createNode(1, 1L << 40, "old:1", level))));
    cluster.runSeconds(40);

    assertThat(map.getNode(1).state()).isEqualTo(expectedState);
    assertThat(FeatureLevel.getClusterLevel(map.getNodes())).isEqualTo(FeatureLevel.CURRENT);
  }

  /** The first node has not reported since its upgrade, so it may run 0.5.0 again. */
  @Test
  void levelWaitsForANodeThatIsDown() {
    var directoryMap = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true, true));
    directoryMap.publishFacts(
        List.of(createNode(1, 1, "a:1", 3).withState(NodeState.DOWN), createNode(2, 1, "b:1", 2)));

    directoryMap.publishFacts(List.of(createNode(2, 2, "b:1", 3)));

    assertThat(directoryMap.getFeatureLevel()).isEqualTo(2);
  }

  /** The directory has the record of an upgrade, but its node never reports a stored level. */
  @Test
  void levelIsEnabledOnceEveryRemainingNodeHasStoredIt() {
    var cluster = new ManualCluster(1);
    List<String> addresses = List.of("a0:1", "a1:1", "a2:1");
    List<Server> servers = new OldNodeStub(cluster).foundCluster(addresses);
    List<ClusterMap> maps = servers.stream().map(server -> server.node.getContext().map()).toList();
    assertThat(maps.getFirst().findUpgradeBlockers()).containsExactly(OldNodeStub.ADDRESS);
    NodeRecord upgraded = createNode(OldNodeStub.RECORD.nodeId(), 1L << 40, OldNodeStub.ADDRESS, 3);

    servers.getFirst().process.execute(() -> maps.getFirst().learnFacts(List.of(upgraded)));
    cluster.runSeconds(30);

    assertThat(maps).extracting(ClusterMap::getCommittedFeatureLevel).containsOnly(3);
    assertThat(maps).extracting(ClusterMap::getFeatureLevel).containsOnly(2);
    assertThat(maps.getFirst().findUpgradeBlockers()).containsExactly(OldNodeStub.ADDRESS);

    var drain = new DrainRequest(OldNodeStub.ADDRESS, /* isDraining= */ true);
    cluster.await(() -> cluster.call(addresses.getFirst(), drain));
    cluster.runSeconds(10);

    assertThat(maps).extracting(ClusterMap::getFeatureLevel).containsOnly(3);
    assertThat(maps.getFirst().findUpgradeBlockers()).isEmpty();

    servers.forEach(Server::kill);
    Server restarted = cluster.start(addresses.getFirst(), addresses, servers.getFirst().disk);
    cluster.runSeconds(5);

    assertThat(restarted.node.getContext().map().getFeatureLevel()).isEqualTo(3);
  }

  private static NodeRecord createNode(long nodeId, long version, String address, int level) {
    return new NodeRecord(nodeId, version, address, "", "", NodeState.UP, "", level);
  }
}
