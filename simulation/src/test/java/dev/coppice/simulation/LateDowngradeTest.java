package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.MembershipMessage.ReportReply;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node goes back to 0.7.0, and the directory hears of that only after the last upgrade. */
final class LateDowngradeTest {
  private static final int OLD_LEVEL = FeatureLevel.MIN_SUPPORTED;
  private static final int NEW_LEVEL = FeatureLevel.CURRENT;

  @Test
  void directorySupersedesTheRecordOfTheEarlierRelease() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(List.of("a0:1", "a1:1", "a2:1"), 3);
    Server downgraded = servers.getLast();
    downgraded.kill();
    NodeRecord record = createNode(downgraded.getNodeId(), 1L << 40, downgraded.address, OLD_LEVEL);
    ClusterMap map = servers.getFirst().node.getContext().map();

    servers.getFirst().process.execute(() -> map.learnFacts(List.of(record)));
    cluster.runSeconds(10);

    assertThat(map.getNode(record.nodeId()).version()).isGreaterThan(record.version());
    assertThat(FeatureLevel.getClusterLevel(map.getNodes())).isEqualTo(FeatureLevel.CURRENT);
  }

  /** A node supersedes its record after a reboot, which changes its {@code machineId}. */
  @ParameterizedTest
  @CsvSource({"3, REPLACED", "4, REPLACED", "5, DOWN"})
  void removedNodeReturnsOnlyAtTheCommittedLevel(int level, NodeState expectedState) {
    var cluster = new ManualCluster(1);
    Server server = cluster.foundCluster(List.of("a0:1", "a1:1", "a2:1"), 3).getFirst();
    ClusterMap map = server.node.getContext().map();
    NodeRecord removed = createNode(1, 1, "old:1", OLD_LEVEL).withState(NodeState.REPLACED);
    server.process.execute(() -> map.learnFacts(List.of(removed)));
    cluster.runSeconds(5);

    server.process.execute(() -> map.learnFacts(List.of(createNode(1, 1L << 40, "old:1", level))));
    cluster.runSeconds(40);

    assertThat(map.getNode(1).state()).isEqualTo(expectedState);
    assertThat(FeatureLevel.getClusterLevel(map.getNodes())).isEqualTo(FeatureLevel.CURRENT);
  }

  /** The first node has not reported since its upgrade, so it may run 0.7.0 again. */
  @Test
  void levelWaitsForANodeThatIsDown() {
    var directoryMap = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
    directoryMap.publishFacts(
        List.of(
            createNode(1, 1, "a:1", NEW_LEVEL).withState(NodeState.DOWN),
            createNode(2, 1, "b:1", OLD_LEVEL)));

    directoryMap.publishFacts(List.of(createNode(2, 2, "b:1", NEW_LEVEL)));

    assertThat(directoryMap.getFeatureLevel()).isEqualTo(OLD_LEVEL);
  }

  /** The directory has the record of an upgrade, but its node never reports a stored level. */
  @Test
  void levelIsEnabledOnceEveryRemainingNodeHasStoredIt() {
    var cluster = new ManualCluster(1);
    List<String> addresses = List.of("a0:1", "a1:1", "a2:1");
    List<Server> servers = new OldNodeStub(cluster).foundCluster(addresses);
    List<ClusterMap> maps = servers.stream().map(server -> server.node.getContext().map()).toList();
    assertThat(maps.getFirst().findUpgradeBlockers()).containsExactly(OldNodeStub.ADDRESS);
    NodeRecord upgraded =
        createNode(OldNodeStub.RECORD.nodeId(), 1L << 40, OldNodeStub.ADDRESS, NEW_LEVEL);

    servers.getFirst().process.execute(() -> maps.getFirst().learnFacts(List.of(upgraded)));
    cluster.runSeconds(30);

    assertThat(maps).extracting(ClusterMap::getCommittedFeatureLevel).containsOnly(NEW_LEVEL);
    assertThat(maps).extracting(ClusterMap::getFeatureLevel).containsOnly(OLD_LEVEL);
    assertThat(maps.getFirst().findUpgradeBlockers()).containsExactly(OldNodeStub.ADDRESS);

    var drain = new DrainRequest(OldNodeStub.ADDRESS, /* isDraining= */ true);
    cluster.await(() -> cluster.call(addresses.getFirst(), drain));
    cluster.runSeconds(10);

    assertThat(maps).extracting(ClusterMap::getFeatureLevel).containsOnly(NEW_LEVEL);
    assertThat(maps.getFirst().findUpgradeBlockers()).isEmpty();

    servers.forEach(Server::kill);
    Server restarted = cluster.start(addresses.getFirst(), addresses, servers.getFirst().disk);
    cluster.runSeconds(5);

    assertThat(restarted.node.getContext().map().getFeatureLevel()).isEqualTo(NEW_LEVEL);
  }

  @Test
  void importByFilesBeginsDuringAnUpgrade() {
    var cluster = new ManualCluster(1);
    List<String> addresses = List.of("a0:1", "a1:1", "a2:1");
    Server server = new OldNodeStub(cluster).foundCluster(addresses).getFirst();
    assertThat(server.node.getContext().map().findUpgradeBlockers()).isNotEmpty();
    ClientCore client = cluster.await(cluster.connect(addresses)::fixCollection);

    boolean hasBegun =
        cluster.await(
            () ->
                client
                    .createImportSession(ImportCluster.OPTIONS)
                    .begin(() -> CompletableFuture.completedFuture(true)));

    assertThat(hasBegun).isTrue();
  }

  /** A node of 0.6.0 stores and reports a committed level that it does not support. */
  @Test
  void levelIsNotEnabledByTheReportOfADowngradedNode() {
    var cluster = new ManualCluster(1);
    var oldNode = new OldNodeStub(cluster);
    List<Server> servers = oldNode.foundCluster(List.of("a0:1", "a1:1", "a2:1"));
    Server leader = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    ClusterMap map = leader.node.getContext().map();
    NodeRecord upgraded =
        createNode(OldNodeStub.RECORD.nodeId(), 1L << 40, OldNodeStub.ADDRESS, NEW_LEVEL);
    leader.process.execute(() -> map.learnFacts(List.of(upgraded)));
    cluster.runSeconds(30);
    assertThat(map.getCommittedFeatureLevel()).isEqualTo(NEW_LEVEL);

    var report =
        new NodeReport(
            OldNodeStub.RECORD,
            leader.node.getStats().load(),
            new NodeHealth(1L << 40, 0, 0, 0, 0, 0, 0, List.of()),
            List.of(),
            true,
            map.getVersion(),
            List.of(),
            map.getRecovery().version(),
            /* legacyFeatureLevel= */ NEW_LEVEL,
            /* enforcedFeatureLevel= */ 0,
            /* heapBytes= */ 0,
            /* isStopping= */ false);
    assertThat(cluster.await(() -> cluster.call(oldNode.rpc, leader.address, report)))
        .isInstanceOf(ReportReply.class);
    cluster.runSeconds(10);

    assertThat(map.getFeatureLevel()).isEqualTo(OLD_LEVEL);
  }

  private static NodeRecord createNode(long nodeId, long version, String address, int level) {
    return new NodeRecord(nodeId, version, address, "", "", NodeState.UP, "", level);
  }
}
