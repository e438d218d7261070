package dev.coppice.simulation;

import static dev.coppice.simulation.KnownIssue.expectFailure;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.runtime.NodeConflictException;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The identities of a cluster and its nodes, while disks are replaced and addresses change. */
final class IdentityTest {
  private static final long POINT_ID = 7;

  private final ManualCluster cluster = new ManualCluster(1);

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true", "3, false", "3, true"})
  void seedsWithReplacedDisksRejoin(int seedCount, boolean areMembersDown) {
    List<String> addresses = createAddresses("a", 5);
    List<String> seeds = addresses.subList(0, seedCount);
    List<Server> servers = cluster.foundCluster(addresses, seedCount);
    long clusterId = servers.getFirst().node.getClusterId();
    servers.subList(0, areMembersDown ? servers.size() : seedCount).forEach(Server::kill);

    List<Server> newSeeds = startEmpty(seeds);
    cluster.runSeconds(10);
    if (areMembersDown) {
      assertThat(newSeeds).noneMatch(server -> server.node.isReady());
      servers.stream().skip(seedCount).forEach(old -> cluster.start(old.address, seeds, old.disk));
      cluster.runSeconds(10);
    }
    assertThat(newSeeds).allMatch(server -> server.node.getClusterId() == clusterId);
  }

  @Test
  void lastSeedWithAReplacedDiskRejoins() {
    List<String> addresses = createAddresses("a", 5);
    List<String> seeds = addresses.subList(0, 3);
    List<Server> servers = cluster.foundCluster(addresses, 3);
    for (Server seed : servers.subList(0, 3)) {
      cluster.runSeconds(30);
      seed.kill();
    }

    Server replacement = cluster.start(seeds.getLast(), seeds, new InMemoryDisk());
    cluster.runSeconds(30);

    expectFailure(() -> assertThat(replacement.node.isReady()).isTrue());
  }

  @Test
  void seedOfAnotherClusterDoesNotWinWhileTheOthersAreSilent() {
    List<Server> servers = cluster.foundCluster(createAddresses("a", 3), 3);
    cluster.foundCluster(List.of("f0:1"), 1);
    List<String> seeds = List.of("a0:1", "a1:1", "f0:1");
    servers.subList(0, 2).forEach(Server::kill);

    Server joining = cluster.start("b0:1", seeds, new InMemoryDisk());
    assertThatThrownBy(() -> cluster.connect(seeds)).hasMessageContaining("[a0:1, a1:1]");
    assertThat(joining.node.getClusterId()).isZero();
    // One seed suffices if its map has the others.
    cluster.connect(createAddresses("a", 3));

    cluster.start("a0:1", seeds, servers.getFirst().disk);
    cluster.waitUntil(joining.node::isReady);
    assertThat(joining.node.getClusterId()).isEqualTo(servers.getLast().node.getClusterId());
  }

  @Test
  void clientAsksEverySeed() {
    cluster.foundCluster(createAddresses("a", 3), 3);
    cluster.foundCluster(List.of("f0:1"), 1);
    var seeds = new ArrayList<>(createAddresses("retired", 4));
    seeds.add("f0:1");
    seeds.addAll(createAddresses("a", 3));
    assertThatThrownBy(() -> cluster.connect(seeds))
        .hasMessageContainingAll("different clusters", "f0:1 to", "a2:1 to");
  }

  /** A delayed report of an earlier node at its address replaces a node that is down. */
  @Test
  void replacedNodeReturnsAlthoughTheDirectoryWaitsForIt() {
    List<String> seeds = createAddresses("a", 3);
    List<Server> servers = cluster.foundCluster(seeds, 3);
    Server survivor = servers.getLast();
    var map = survivor.node.getContext().map();
    var replaced = map.getNode(servers.getFirst().getNodeId()).withState(NodeState.REPLACED);
    servers.subList(0, 2).forEach(Server::kill);
    survivor.process.execute(() -> map.learnFacts(List.of(replaced)));
    servers.set(1, cluster.start(seeds.get(1), seeds, servers.get(1).disk));
    Server restarted = servers.get(1);
    cluster.waitUntil(restarted.node::isReady);
    restarted.process.execute(
        () -> restarted.node.getContext().map().learnFacts(List.of(replaced)));

    servers.set(0, cluster.start(seeds.getFirst(), seeds, servers.getFirst().disk));

    cluster.waitUntilRecovered(servers);
    cluster.waitUntil(() -> map.getNode(replaced.nodeId()).state() == NodeState.UP);
  }

  @Test
  void clientsAndNodesRejectASeedOfAnotherCluster() {
    List<String> seeds = createAddresses("a", 3);
    List<Server> servers = cluster.foundCluster(seeds, 3);
    ClientCore earlyClient = cluster.connect(seeds);
    servers.getFirst().kill();
    List<String> foreignSeeds = seeds.subList(0, 1);
    cluster.foundCluster(foreignSeeds, 1);

    for (int id = 0; id < 10; id++) {
      long[] ids = {id};
      ClientCore client = id % 2 == 0 ? earlyClient : cluster.connect(seeds.subList(1, 3));
      cluster.await(() -> client.upsert(ids, new float[] {1}, null));
      ClientCore ownClient = cluster.connect(seeds.subList(1, 3));
      assertThat(cluster.await(() -> ownClient.get(ids[0]))).isPresent();
    }
    assertThatThrownBy(() -> cluster.connect(seeds.subList(0, 2)))
        .hasMessageContaining("different clusters");
    assertThatThrownBy(() -> cluster.connect(seeds)).hasMessageContaining("different clusters");

    Server joining = cluster.start("b0:1", seeds, new InMemoryDisk());
    Server undecided = cluster.start("b1:1", seeds.subList(0, 2), new InMemoryDisk());
    cluster.runSeconds(10);
    assertThat(joining.node.getClusterId()).isEqualTo(servers.getLast().node.getClusterId());
    assertThat(undecided.node.isReady()).isFalse();
  }

  /** {@code newAddresses} lists where the nodes at a0 to a4 go; the first three are the seeds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "b0 b1 b2 b3 b4",
        "a0 a1 b2 b3 b4",
        "b0 b1 b2 a3 a4",
        "a1 a2 a3 a4 a0",
        "a0 a1 a2 a4 a3"
      })
  void clusterRecoversAtNewAddresses(String newAddresses) {
    List<String> oldAddresses = createAddresses("a", 5);
    List<Server> servers = cluster.foundCluster(oldAddresses, 3);
    List<Long> nodeIds = servers.stream().map(Server::getNodeId).toList();
    ClientCore writer = cluster.connect(oldAddresses);
    cluster.await(() -> writer.upsert(new long[] {POINT_ID}, new float[] {1}, null));

    List<String> addresses =
        Arrays.stream(newAddresses.split(" ")).map(host -> host + ":1").toList();
    int[] movedIndexes =
        IntStream.range(0, 5)
            .filter(index -> !addresses.get(index).equals(oldAddresses.get(index)))
            .toArray();
    Arrays.stream(movedIndexes).forEach(index -> servers.get(index).kill());
    for (int index : movedIndexes) {
      servers.set(
          index,
          cluster.start(addresses.get(index), addresses.subList(0, 3), servers.get(index).disk));
    }
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(10);

    ClientCore reader = cluster.connect(addresses);
    assertThat(cluster.await(() -> reader.get(POINT_ID)).orElseThrow()).containsExactly(1);
    for (Server server : servers) {
      assertThat(nodeIds.stream().map(getMap(server)::getAddress)).isEqualTo(addresses);
      assertThat(getMap(server).getNodes()).allMatch(node -> node.state() == NodeState.UP);
    }
  }

  @Test
  void copyOfARunningNodeStopsBeforeItServes() {
    List<String> seeds = createAddresses("a", 3);
    Server original = cluster.foundCluster(seeds, 3).getLast();
    assertThatThrownBy(
            () ->
                cluster.waitUntil(cluster.start("b0:1", seeds, original.disk.copy()).node::isReady))
        .isInstanceOf(NodeConflictException.class)
        .hasMessageContaining("also running at " + original.address);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedNodeIsForgottenOnceItIsDown(boolean isStoppedFirst) {
    List<Server> servers = cluster.foundCluster(createAddresses("a", 4), 3);
    Server removed = servers.getLast();
    Supplier<NodeState> getState =
        () -> getMap(servers.getFirst()).getNode(removed.getNodeId()).state();
    if (isStoppedFirst) {
      removed.kill();
      cluster.runSeconds(60);
      assertThat(getState.get()).isEqualTo(NodeState.DOWN);
    }
    var _ = cluster.call("a0:1", new DrainRequest(removed.address, true));
    if (!isStoppedFirst) {
      cluster.runSeconds(60);
      assertThat(getState.get()).isEqualTo(NodeState.DRAINING);
      removed.kill();
    }
    cluster.waitUntil(() -> getState.get() == NodeState.REPLACED);
  }

  @Test
  void foundingVotersAreOnDistinctMachines() {
    List<String> seeds = createAddresses("a", 9);
    var servers = new ArrayList<Server>();
    for (String seed : seeds) {
      InMemoryDisk disk =
          servers.isEmpty() ? ManualCluster.createFoundingDisk() : new InMemoryDisk();
      servers.add(cluster.start(seed, seeds, disk, "machine" + servers.size() / 3));
    }
    cluster.waitUntil(servers.getFirst().node::isReady);
    ClusterMap map = getMap(servers.getFirst());
    for (long groupId : new long[] {Ids.FIRST_LABEL, Ids.DIRECTORY, Ids.getShardGroupId(0)}) {
      long[] voters = map.getPlacement(groupId).voterNodeIds();
      assertThat(
              Arrays.stream(voters)
                  .mapToObj(id -> map.getNode(id).machineId())
                  .collect(groupingBy(id -> id, counting()))
                  .values())
          .hasSize(3)
          .allMatch(count -> count <= voters.length / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void earlierReleaseIsRefusedOnceAllNodesAreUpgraded(int upgradedCount) {
    List<String> seeds = createAddresses("a", 3);
    List<Server> servers = cluster.foundCluster(seeds, 3);
    servers.stream().skip(1).forEach(Server::kill);
    ClusterMap map = getMap(servers.getFirst());
    List<NodeRecord> upgradedNodes =
        map.getNodes().stream()
            .limit(upgradedCount)
            .map(
                node ->
                    new NodeRecord(
                        node.nodeId(),
                        node.version() + 100,
                        node.address(),
                        "",
                        "",
                        NodeState.UP,
                        "",
                        FeatureLevel.CURRENT + 1))
            .toList();
    servers.getFirst().process.execute(() -> map.learnFacts(upgradedNodes));
    Runnable join =
        () ->
            cluster.waitUntil(
                cluster.start("b0:1", seeds.subList(0, 1), new InMemoryDisk()).node::isReady);
    if (upgradedCount == servers.size()) {
      assertThatThrownBy(join::run).hasMessageContaining("upgrade this node");
    } else {
      join.run();
    }
  }

  private List<Server> startEmpty(List<String> seeds) {
    return seeds.stream().map(seed -> cluster.start(seed, seeds, new InMemoryDisk())).toList();
  }

  private static List<String> createAddresses(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index + ":1").toList();
  }

  private static ClusterMap getMap(Server server) {
    return server.node.getContext().map();
  }
}
