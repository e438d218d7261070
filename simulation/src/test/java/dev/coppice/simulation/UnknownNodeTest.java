package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes join while one of three seeds is absent, so that its map lacks them. */
final class UnknownNodeTest {
  private static final List<String> SEEDS = List.of("a0:1", "a1:1", "a2:1");
  private static final String ABSENT_ADDRESS = SEEDS.getLast();
  private static final long SHARD = Ids.getShardGroupId(0);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> seeds = foundCluster();
  private final List<Server> otherSeeds = seeds.subList(0, 2);
  private final List<Server> newServers = new ArrayList<>();
  private boolean isPartitioned;

  @Test
  void seedRejoinsAfterAllNodesThatItKnowsHaveDied() {
    Server returned = replaceSeeds();
    cluster.runSeconds(10);

    assertThat(returned.node.isRecovered()).isTrue();
    assertThat(returned.isEvicted).isFalse();
  }

  @Test
  void recoveryOnAReturnedSeedFindsTheRunningCluster() {
    RecoveryReport report = runRecovery(replaceSeeds());

    assertThat(report.state()).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups()).isEmpty();
  }

  /** The search for nodes takes 5 s, and the probes of the groups follow it. */
  @Test
  void recoveryDropsItsPlanIfUnknownVotersAppearDuringItsFirstSurvey() {
    isPartitioned = true;
    Server returned = replaceSeeds();
    cluster.events.schedule(SECONDS.toNanos(6), () -> isPartitioned = false);

    RecoveryReport report = runRecoveryWithoutRebuild(returned);

    assertThat(report.state()).as("%s", report).isEqualTo(State.SUCCEEDED);
    assertThat(report.groups()).isEmpty();
  }

  /** The partition ends during the probes that follow the wait for the leases, which all fail. */
  @Test
  void recoveryStopsIfUnknownVotersAppearAfterItsSearchForNodes() {
    isPartitioned = true;
    Server returned = replaceSeeds();
    cluster.events.schedule(SECONDS.toNanos(35), () -> isPartitioned = false);
    cluster.network.addRule(
        (source, _, type) ->
            source.equals(ABSENT_ADDRESS) && type.equals("QuorumProbe") ? Rule.DROP : 0,
        SECONDS.toNanos(40));

    RecoveryReport report = runRecoveryWithoutRebuild(returned);

    assertThat(report.state()).as("%s", report).isEqualTo(State.FAILED);
    assertThat(report.error()).contains("did not know the voters");
  }

  private RecoveryReport runRecoveryWithoutRebuild(Server returned) {
    RecoveryReport report = runRecovery(returned);
    cluster.runSeconds(10);

    assertThat(returned.node.getContext().map().getRecovery().version()).isZero();
    assertThat(returned.node.isRecovered()).isTrue();
    return report;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nodesThatJoinBehindAPartitionAreEvictedAndKeepTheirData(int addedCount) {
    Server survivor = seeds.getLast();
    isPartitioned = true;
    addNodes(addedCount);
    assertThat(runRecovery(survivor).state()).isEqualTo(State.SUCCEEDED);
    upsertPoints(400);
    cluster.runSeconds(30);
    var oldServers = new ArrayList<>(otherSeeds);
    oldServers.addAll(newServers);
    assertThat(oldServers)
        .allMatch(server -> getPlacement(server, SHARD).hasNode(server.getNodeId()));
    List<Long> groupIds = getGroupIds(survivor);

    isPartitioned = false;
    cluster.runSeconds(5);

    assertThat(oldServers).allMatch(server -> server.isEvicted);
    assertThat(oldServers).allMatch(server -> server.node.mayHaveDivergedWrites());
    List<Server> successors = oldServers.stream().map(server -> server.rejoin(SEEDS)).toList();
    cluster.waitUntilRecovered(successors);
    assertThat(survivor.isEvicted).isFalse();
    assertThat(getGroupIds(survivor)).isEqualTo(groupIds);
  }

  @Test
  void directoryTakesNoReportOfANodeThatARecoveryHasOmitted() {
    Server survivor = seeds.getLast();
    isPartitioned = true;
    addNodes(1);
    assertThat(runRecovery(survivor).state()).isEqualTo(State.SUCCEEDED);
    otherSeeds.forEach(Server::kill);
    Server omitted = newServers.getFirst();
    cluster.network.addRule(
        (_, _, type) ->
            List.of("Announcement", "EvictionNotice", "SyncRequest").contains(type) ? Rule.DROP : 0,
        SECONDS.toNanos(20));
    // The redirect of any node of the new cluster has this placement.
    omitted.process.execute(
        () ->
            omitted
                .node
                .getContext()
                .map()
                .learnFacts(List.of(getPlacement(survivor, Ids.DIRECTORY))));

    isPartitioned = false;
    cluster.runSeconds(30);

    assertThat(survivor.node.getContext().map().getNode(omitted.getNodeId())).isNull();
    assertThat(omitted.isEvicted).isTrue();
  }

  @Test
  void evictedNodeDoesNotRejoinThroughANodeThatLacksTheRecovery() {
    Server survivor = seeds.getLast();
    isPartitioned = true;
    assertThat(runRecovery(survivor).state()).isEqualTo(State.SUCCEEDED);
    Server uninformed = otherSeeds.getLast();
    cluster.network.addRule(
        (source, destination, _) ->
            source.equals(ABSENT_ADDRESS) && destination.equals(uninformed.address) ? Rule.DROP : 0,
        SECONDS.toNanos(60));
    isPartitioned = false;
    cluster.waitUntil(() -> otherSeeds.getFirst().isEvicted);
    isPartitioned = true;

    Server successor = otherSeeds.getFirst().rejoin(SEEDS);
    cluster.runSeconds(10);
    assertThat(uninformed.isEvicted).isFalse();
    assertThat(successor.node.isReady()).isFalse();

    isPartitioned = false;
    cluster.waitUntilRecovered(List.of(successor));
  }

  private List<Server> foundCluster() {
    cluster.settings = new ClusterSettings(1, 1, 100, true);
    cluster.network.addRule(
        (source, destination, _) ->
            isPartitioned
                    && !source.startsWith("client")
                    && !destination.startsWith("client")
                    && source.equals(ABSENT_ADDRESS) != destination.equals(ABSENT_ADDRESS)
                ? Rule.DROP
                : 0,
        SECONDS.toNanos(3600));
    return cluster.foundCluster(SEEDS, SEEDS.size());
  }

  /** Moves all groups to three new nodes, ends the seeds, and starts the first one that ended. */
  private Server replaceSeeds() {
    seeds.getLast().kill();
    addNodes(3);
    for (Server seed : otherSeeds) {
      seed.kill();
      cluster.runSeconds(30);
    }
    Server returned = cluster.start(ABSENT_ADDRESS, SEEDS, seeds.getLast().disk);
    cluster.waitUntil(returned.node::isReady);
    return returned;
  }

  private void addNodes(int count) {
    for (int index = 0; index < count; index++) {
      newServers.add(cluster.start("b" + index + ":1", SEEDS, new InMemoryDisk()));
    }
    cluster.waitUntilRecovered(newServers);
    cluster.runSeconds(40);
  }

  /** The client is on the side of the first seed, because it would follow the new history. */
  private void upsertPoints(int count) {
    cluster.network.addRule(
        (source, destination, _) ->
            source.startsWith("client") && destination.equals(ABSENT_ADDRESS) ? Rule.DROP : 0,
        SECONDS.toNanos(30));
    ClientCore client = cluster.connect(SEEDS.subList(0, 1));
    long[] ids = LongStream.range(0, count).toArray();
    float[] vectors = new float[count];
    for (int row = 0; row < count; row++) {
      vectors[row] = row;
    }
    cluster.await(() -> client.upsert(ids, vectors, null).thenApply(_ -> true));
  }

  private RecoveryReport runRecovery(Server coordinator) {
    var request = new RecoverRequest(1, false, false, true);
    cluster.startRecovery(coordinator.address, request);
    cluster.runSeconds(40);
    return ((RecoverReply) cluster.await(() -> cluster.call(coordinator.address, request)))
        .report();
  }

  private static Placement getPlacement(Server server, long groupId) {
    return requireNonNull(server.node.getContext().map().getPlacement(groupId));
  }

  private static List<Long> getGroupIds(Server server) {
    return server.node.getContext().map().getActivePlacements().stream()
        .map(Placement::groupId)
        .toList();
  }
}
