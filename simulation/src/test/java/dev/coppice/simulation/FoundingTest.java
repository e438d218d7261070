package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.init.ClusterInitializer;
import dev.coppice.client.init.ClusterInitializer.Result;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an operator creates a cluster, by {@code init --data-dir} or {@code init --seeds}. */
final class FoundingTest {
  private static final List<String> SEEDS = createAddresses(3);
  private static final List<String> FIRST_SEED = SEEDS.subList(0, 1);

  private final ManualCluster cluster = new ManualCluster(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void emptySeedsFoundNoClusterUnasked(int seedCount) {
    assertNoClusterIsFounded(startEmpty(createAddresses(seedCount)));
  }

  @Test
  void runningSeedsFoundOneClusterAfterThePermission() {
    List<Server> servers = startEmpty(SEEDS);
    cluster.runSeconds(5);

    servers.getFirst().disk.permitFounding();

    assertOneClusterIsFounded(servers);
  }

  @Test
  void permissionLastsWhileItsNodeWaitsForASeed() {
    List<String> seeds = createAddresses(2);
    Server founder = cluster.start(seeds.getFirst(), seeds, ManualCluster.createFoundingDisk());
    cluster.runSeconds(900);

    assertOneClusterIsFounded(
        List.of(founder, cluster.start(seeds.getLast(), seeds, new InMemoryDisk())));
  }

  /** The copy starts on the same machine or in a new container, while its cluster is down. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromBeforeTheFirstStartFoundsNoCluster(boolean isNewContainer) {
    InMemoryDisk disk = ManualCluster.createFoundingDisk();
    InMemoryDisk copy = disk.copy();
    Server founder = cluster.start(SEEDS.getFirst(), FIRST_SEED, disk, "first-boot");
    cluster.waitUntilRecovered(List.of(founder));
    founder.kill();
    if (!isNewContainer) {
      copy.adoptCommitPositions(disk);
    }

    Server restored = cluster.start(founder.address, FIRST_SEED, copy, "first-boot");

    assertNoClusterIsFounded(List.of(restored));
    copy.permitFounding();
    assertOneClusterIsFounded(List.of(restored));
  }

  @Test
  void markerOfAnEarlierReleaseFoundsNoCluster() {
    var disk = new InMemoryDisk();
    disk.create("found-cluster").close();

    assertNoClusterIsFounded(List.of(cluster.start(SEEDS.getFirst(), FIRST_SEED, disk)));
  }

  @Test
  void permissionForAMemberDoesNotRemainForItsNextDisk() {
    Server member = cluster.foundCluster(FIRST_SEED, 1).getFirst();
    member.disk.permitFounding();
    cluster.runSeconds(2);
    member.kill();
    var newDisk = new InMemoryDisk();
    newDisk.adoptCommitPositions(member.disk);

    assertNoClusterIsFounded(List.of(cluster.start(member.address, FIRST_SEED, newDisk)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void initFoundsNoClusterBesideRunningMembers(int seedCount) {
    List<String> seeds = createAddresses(seedCount);
    List<Server> servers = cluster.foundCluster(createAddresses(5), seedCount);
    long clusterId = servers.getLast().node.getClusterId();
    servers.subList(0, seedCount).forEach(Server::kill);
    Server replaced = startEmpty(seeds).getFirst();

    replaced.disk.permitFounding();

    assertThat(runInit(seeds)).isEqualTo(new Result(clusterId, /* isCreated= */ false));
    cluster.waitUntil(replaced.node::isReady);
    assertThat(replaced.node.getClusterId()).isEqualTo(clusterId);
  }

  @Test
  void initFoundsNoClusterWhileTheMembersAreDown() {
    List<Server> members = cluster.foundCluster(createAddresses(5), SEEDS.size());
    members.forEach(Server::kill);
    List<Server> emptySeeds = startEmpty(SEEDS);
    assertNoClusterIsFounded(emptySeeds);

    boolean isCreated =
        cluster.await(
            () -> startInit(SEEDS).thenApply(Result::isCreated).exceptionally(_ -> false));

    KnownIssue.expectFailure(() -> assertThat(isCreated).isFalse());
  }

  @Test
  void requestToAnySeedFoundsOneClusterAndIsSafeToRepeat() {
    List<Server> servers = startEmpty(SEEDS);

    Result result = runInit(List.of(SEEDS.getLast()));

    assertOneClusterIsFounded(servers);
    long clusterId = servers.getFirst().node.getClusterId();
    assertThat(result).isEqualTo(new Result(clusterId, /* isCreated= */ true));
    assertThat(runInit(SEEDS)).isEqualTo(new Result(clusterId, /* isCreated= */ false));
  }

  @Test
  void concurrentRequestsFoundOneCluster() {
    List<Server> servers = startEmpty(SEEDS);
    cluster.runSeconds(5);

    List<CompletableFuture<Result>> runs =
        cluster.await(
            () ->
                CompletableFuture.completedFuture(
                    SEEDS.stream().map(seed -> startInit(List.of(seed))).toList()));

    assertOneClusterIsFounded(servers);
    assertThat(runs.stream().map(run -> cluster.await(() -> run)))
        .allMatch(result -> result.clusterId() == servers.getFirst().node.getClusterId())
        .filteredOn(Result::isCreated)
        .hasSize(1);
  }

  @Test
  void failedRequestNamesTheAbsentSeedAndLeavesNoPermission() {
    Server first = cluster.start(SEEDS.get(0), SEEDS, new InMemoryDisk());
    Server second = cluster.start(SEEDS.get(1), SEEDS, new InMemoryDisk());

    assertThatThrownBy(() -> runInit(FIRST_SEED))
        .hasMessageContainingAll("no cluster was created", SEEDS.getLast() + ": it refuses");

    Server third = cluster.start(SEEDS.getLast(), SEEDS, new InMemoryDisk());
    assertNoClusterIsFounded(List.of(first, second, third));
  }

  @Test
  void firstSeedChecksTheOtherSeedsItself() {
    cluster.network.addRule(
        (source, destination, _) ->
            source.equals(SEEDS.getFirst()) && destination.equals(SEEDS.getLast()) ? Rule.DROP : 0,
        SECONDS.toNanos(600));
    List<Server> servers = startEmpty(SEEDS);

    assertThatThrownBy(() -> runInit(SEEDS))
        .hasMessageContainingAll("no cluster was created", "[a2:1] have not told it");
    assertNoClusterIsFounded(servers);
  }

  @Test
  void seedsInDifferentOrdersAreRefused() {
    List<String> seeds = createAddresses(2);
    List<Server> servers =
        List.of(
            cluster.start(seeds.getFirst(), seeds, new InMemoryDisk()),
            cluster.start(seeds.getLast(), seeds.reversed(), new InMemoryDisk()));

    for (String seed : seeds) {
      assertThatThrownBy(() -> runInit(List.of(seed)))
          .hasMessageContaining("different first seeds");
    }
    assertNoClusterIsFounded(servers);
  }

  @Test
  void nodesOfTwoClustersAreReported() {
    cluster.foundCluster(FIRST_SEED, 1);
    cluster.foundCluster(List.of("b0:1"), 1);

    assertThatThrownBy(() -> runInit(List.of(SEEDS.getFirst(), "b0:1")))
        .hasMessageContaining("different clusters");
  }

  @Test
  void evictedNodeFoundsNoCluster() {
    Server evicted = cluster.foundCluster(FIRST_SEED, 1).getFirst();
    evicted.kill();
    Server successor = evicted.rejoin(FIRST_SEED);

    successor.disk.permitFounding();

    assertThat(runInit(FIRST_SEED))
        .isEqualTo(new Result(evicted.node.getClusterId(), /* isCreated= */ false));
    assertNoClusterIsFounded(List.of(successor));
  }

  private Result runInit(List<String> addresses) {
    return cluster.await(() -> startInit(addresses));
  }

  private CompletableFuture<Result> startInit(List<String> addresses) {
    return ClusterInitializer.start(
        cluster.clientProcess, cluster.createClientTransport(), addresses, Duration.ofSeconds(10));
  }

  private void assertOneClusterIsFounded(List<Server> servers) {
    cluster.waitUntilRecovered(servers);
    assertThat(servers.stream().map(server -> server.node.getClusterId()).distinct()).hasSize(1);
  }

  private void assertNoClusterIsFounded(List<Server> servers) {
    cluster.runSeconds(30);
    assertThat(servers).allMatch(server -> server.node.getClusterId() == 0);
  }

  private List<Server> startEmpty(List<String> seeds) {
    return seeds.stream().map(seed -> cluster.start(seed, seeds, new InMemoryDisk())).toList();
  }

  private static List<String> createAddresses(int count) {
    return IntStream.range(0, count).mapToObj(index -> "a" + index + ":1").toList();
  }
}
