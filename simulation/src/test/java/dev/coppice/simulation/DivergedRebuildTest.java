package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.idshard.ShardBatch;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three nodes run on restored disks, and the third returns with the lost history. */
final class DivergedRebuildTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final List<String> RESTORED_ADDRESSES = ADDRESSES.subList(0, 2);
  private static final int OLD_COUNT = 10;
  private static final int FIRST_LOST_ID = 100;
  private static final int FIRST_NEW_ID = 1000;

  private ManualCluster cluster = new ManualCluster(0);
  private List<Server> keptServers = List.of();

  /** With 300 points, the lost history has split its cell. */
  @ParameterizedTest
  @CsvSource({"20, 0", "20, 1", "20, 20", "20, 40", "300, 20"})
  void nodeOfTheLostHistoryIsEvictedAndKeepsItsData(int lostCount, int newCount) {
    List<Server> founders = foundCluster();
    List<Server> lostServers = runLostHistory(founders, lostCount);
    List<Server> restored = restoreAndTrust(founders);
    upsertPoints(connectClient(), FIRST_NEW_ID, newCount);

    Server returned = cluster.startCopies(List.of(lostServers.getLast()), ADDRESSES).getFirst();

    assertThat(returned.isEvicted).isTrue();
    assertThat(returned.node.mayHaveDivergedWrites()).isTrue();
    assertThat(restored).flatMap(server -> server.node.getReplicas()).noneMatch(Replica::isHalted);
    cluster.waitUntilRecovered(List.of(returned.rejoin(ADDRESSES)));
    checkPoints(connectClient(), newCount);
  }

  /** The node is stopped again, and the operator runs the command once more. */
  @Test
  void newWritesSurviveASplitOfTheLostHistory() {
    List<Server> founders = foundCluster();
    List<Server> lostServers = runLostHistory(founders, /* lostCount= */ 300);
    restoreAndTrust(founders);
    upsertPoints(connectClient(), FIRST_NEW_ID, 20);
    cluster.startCopies(List.of(lostServers.getLast()), ADDRESSES).getFirst().kill();

    assertThat(cluster.runRepair(RESTORED_ADDRESSES).state()).isEqualTo(State.SUCCEEDED);

    checkPoints(connectClient(), 20);
  }

  /** Its tree has cells that no longer exist, at higher versions than any fact of the new one. */
  @Test
  void clientOfTheLostHistoryReplacesItsMap() {
    List<Server> founders = foundCluster();
    List<Server> lostServers = cluster.startCopies(founders, ADDRESSES);
    upsertPoints(connectClient(), FIRST_LOST_ID, 300);
    cluster.runSeconds(20);
    ClientCore client = connectClient();
    upsertPoints(client, FIRST_LOST_ID, 1);
    assertThat(client.getStats().treeNodeCount()).isGreaterThan(1);
    lostServers.forEach(Server::kill);

    restoreAndTrust(founders);

    upsertPoints(client, FIRST_NEW_ID, 20);
    assertThat(client.getStats().treeNodeCount()).isEqualTo(1);
    checkPoints(client, 20);
  }

  /**
   * The copies are from when the third node was demoted, so the two are all active voters. They
   * serve without an eviction, and both histories have id 0.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 40})
  void conflictingHistoriesWithoutAnEvictionAreRefusedUntilOneIsStopped(int newCount) {
    Server lostServer = divergeWithoutEviction(/* lostCount= */ 20, newCount);
    // Whether Raft halts a group depends on the terms of the first entries, so the test does it.
    cluster.network.addRule(
        (source, destination, type) ->
            type.equals("RaftBatch") && List.of(source, destination).contains(ADDRESSES.getLast())
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));
    Server returned = cluster.startCopies(List.of(lostServer), ADDRESSES).getFirst();
    cluster.haltGroups(ADDRESSES, Ids.getShardGroupId(0), Ids.FIRST_LABEL);

    RecoveryReport report = cluster.runRepair(RESTORED_ADDRESSES);

    assertThat(report.state()).as("%s", report).isEqualTo(State.FAILED);
    assertThat(report.error())
        .contains(
            "on " + String.join(", ", RESTORED_ADDRESSES) + " conflict",
            "absent during the restore",
            "Nothing was changed");
    assertThat(returned.node.getContext().map().getRecovery().isRunning()).isFalse();

    returned.kill();
    assertThat(cluster.runRepair(RESTORED_ADDRESSES).state()).isEqualTo(State.SUCCEEDED);
    checkPoints(connectClient(), newCount);
  }

  /** The returned node gives the others a cell that only the lost history has created. */
  @Test
  void newWritesSurviveASplitOfALostHistoryWithoutAnEviction() {
    Server lostServer = divergeWithoutEviction(/* lostCount= */ 300, /* newCount= */ 100);
    // Otherwise the terms decide whether Raft halts a group, or replaces the kept history.
    cluster.haltGroups(RESTORED_ADDRESSES, Ids.getShardGroupId(0), Ids.FIRST_LABEL);
    Server returned = cluster.startCopies(List.of(lostServer), ADDRESSES).getFirst();
    cluster.haltGroups(ADDRESSES, Ids.getShardGroupId(0), Ids.FIRST_LABEL);
    returned.kill();

    assertThat(cluster.runRepair(RESTORED_ADDRESSES).state()).isEqualTo(State.SUCCEEDED);

    ClientCore client = connectClient();
    long keptCount =
        LongStream.range(FIRST_NEW_ID, FIRST_NEW_ID + 100)
            .filter(id -> cluster.await(() -> client.get(id)).isPresent())
            .count();
    KnownIssue.expectExcess((double) (100 - keptCount), 0, /* knownLimit= */ 75);
  }

  /** Known issue: depending on the terms, the log of the lost history counts as the later one. */
  @Test
  void returnedNodeReplacesNoNewWriteWithoutAnError() {
    boolean isSilentlyLost = LongStream.range(0, 8).anyMatch(this::losesNewWriteAfterReturn);

    KnownIssue.expectFailure(() -> assertThat(isSilentlyLost).isFalse());
  }

  private boolean losesNewWriteAfterReturn(long seed) {
    cluster = new ManualCluster(seed);
    Server lostServer = divergeWithoutEviction(/* lostCount= */ 300, /* newCount= */ 100);
    cluster.startCopies(List.of(keptServers.get(0), keptServers.get(1), lostServer), ADDRESSES);
    cluster.runSeconds(30);
    ClientCore client = connectClient();
    return cluster.await(
        () ->
            client
                .get(FIRST_NEW_ID)
                .handle((point, failure) -> failure == null && point.isEmpty()));
  }

  /** Logs of two histories can match in term and index, so Raft passes such an entry on. */
  @Test
  void entryOfAnotherHistoryHaltsOnlyItsGroup() {
    List<Server> servers = foundCluster();
    long shardId = Ids.getShardGroupId(0);
    Server leader = ReplicaFinder.findLeader(servers, shardId);
    Replica replica = ReplicaFinder.findReplica(leader, shardId).orElseThrow();
    byte[] command = ShardBatch.CODEC.encode(new ShardBatch(0, new long[] {999}, List.of()));

    leader.process.execute(() -> replica.propose(command, _ -> {}));
    cluster.runSeconds(5);
    List<Server> restarted = cluster.startCopies(servers, ADDRESSES);

    assertThat(restarted)
        .flatMap(server -> server.node.getReplicas())
        .filteredOn(Replica::isHalted)
        .isNotEmpty()
        .allMatch(halted -> halted.getGroupId() == shardId);
    assertThat(cluster.runRepair(ADDRESSES).state()).isEqualTo(State.SUCCEEDED);
    checkPoints(connectClient(), 0);
  }

  /** Returns the stopped node of the lost history. */
  private Server divergeWithoutEviction(int lostCount, int newCount) {
    List<Server> founders = foundCluster();
    founders.getLast().kill();
    cluster.runSeconds(30);
    // Only entries of different terms show a conflict, so the lost history has more elections.
    List<Server> restarted = founders;
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      restarted = cluster.startCopies(restarted, ADDRESSES);
    }
    List<Server> lostServers = runLostHistory(restarted, lostCount);
    keptServers = cluster.startCopies(founders.subList(0, 2), ADDRESSES);
    assertThat(cluster.runRepair(RESTORED_ADDRESSES).state()).isEqualTo(State.SUCCEEDED);
    upsertPoints(connectClient(), FIRST_NEW_ID, newCount);
    return lostServers.getLast();
  }

  private List<Server> foundCluster() {
    cluster.settings = new ClusterSettings(1, 1, 200, true);
    List<Server> founders = cluster.foundCluster(ADDRESSES, 3);
    upsertPoints(connectClient(), 0, OLD_COUNT);
    return founders;
  }

  /** Returns the stopped nodes, which have run on copies of the disks of {@code founders}. */
  private List<Server> runLostHistory(List<Server> founders, int lostCount) {
    List<Server> servers = cluster.startCopies(founders, ADDRESSES);
    upsertPoints(connectClient(), FIRST_LOST_ID, lostCount);
    cluster.runSeconds(20);
    servers.forEach(Server::kill);
    cluster.runSeconds(60);
    return servers;
  }

  private List<Server> restoreAndTrust(List<Server> founders) {
    List<Server> restored = cluster.startCopies(founders.subList(0, 2), ADDRESSES);
    assertThat(cluster.runRepair(RESTORED_ADDRESSES).state()).isEqualTo(State.SUCCEEDED);
    cluster.waitForReadOnlyPeriod();
    return restored;
  }

  /** Spreads the points evenly over [0, 1). */
  private void upsertPoints(ClientCore client, long firstId, int count) {
    if (count == 0) {
      return;
    }
    long[] ids = LongStream.range(firstId, firstId + count).toArray();
    var vectors = new float[count];
    for (int index = 0; index < count; index++) {
      vectors[index] = (float) index / count;
    }
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.runSeconds(2);
  }

  /** Checks that the cells and the ID shard have the old and the new points, and no lost one. */
  private void checkPoints(ClientCore client, int newCount) {
    List<Long> expectedIds =
        LongStream.concat(
                LongStream.range(0, OLD_COUNT),
                LongStream.range(FIRST_NEW_ID, FIRST_NEW_ID + newCount))
            .boxed()
            .toList();
    var result =
        (SearchResult.Exact) cluster.await(() -> client.search(Query.create(new float[1], 1000)));
    assertThat(result.neighbors())
        .map(Neighbor::id)
        .containsExactlyInAnyOrderElementsOf(expectedIds);
    assertThat(expectedIds).allMatch(id -> cluster.await(() -> client.get(id)).isPresent());
    assertThat(cluster.await(() -> client.get(FIRST_LOST_ID))).isEmpty();
  }

  private ClientCore connectClient() {
    return cluster.connect(RESTORED_ADDRESSES);
  }
}
