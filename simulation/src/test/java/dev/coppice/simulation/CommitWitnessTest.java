package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell's voters lose a write together with their tmpfs, while its ID shard keeps running. */
final class CommitWitnessTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "a" + index + ":1").toList();
  private static final List<String> SHARD_ADDRESSES = ADDRESSES.subList(3, 5);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;

  CommitWitnessTest() {
    cluster.settings = new ClusterSettings(1, 1, 1000, /* isBalancerEnabled= */ false);
    servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, ADDRESSES.size()));
    GroupPlacer.placeGroup(cluster, servers, Ids.FIRST_LABEL, 0, 1, 2);
    GroupPlacer.placeGroup(cluster, servers, Ids.getShardGroupId(0), 3, 4, 0, 1, 2);
    upsertPoint(1);
  }

  @Test
  void cellOnTwoOldDisksWaitsForARepairThatLosesNothing() {
    servers.get(2).kill();
    List<InMemoryDisk> copies = List.of(servers.get(0).disk.copy(), servers.get(1).disk.copy());
    upsertPoint(2);

    restartCell(copies.get(0), copies.get(1), servers.get(2).disk);

    checkWaitAndRepair();
  }

  @Test
  void cellOnAMemorySnapshotAndALaggingVoterWaitsForARepairThatLosesNothing() {
    servers.subList(1, 3).forEach(Server::kill);
    InMemoryDisk snapshot = servers.get(1).disk.copy();
    snapshot.adoptCommitPositions(servers.get(1).disk);
    servers.set(1, cluster.restart(servers.get(1), ADDRESSES));
    upsertPoint(2);

    servers.subList(0, 2).forEach(Server::kill);
    cluster.start(ADDRESSES.get(1), ADDRESSES, snapshot);
    cluster.start(ADDRESSES.get(2), ADDRESSES, servers.get(2).disk);
    cluster.runSeconds(20);

    checkWaitAndRepair();
  }

  @Test
  void cellThatHasLostNothingServesAfterRebootsBesideASilentWitness() {
    upsertPoint(2);
    servers.get(4).process.pause(HOURS.toNanos(1));

    restartCell(servers.get(0).disk.copy(), servers.get(1).disk.copy(), servers.get(2).disk.copy());

    assertThat(searchIds()).containsExactly(1L, 2L);
  }

  /** The lagging voter's log is longer than the old disks, so only it can be the candidate. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votersOnOldDisksRefuseACandidateThatReachesNoWitness(boolean isFormerLeader) {
    if (isFormerLeader) {
      GroupPlacer.placeGroup(cluster, servers, Ids.FIRST_LABEL, 2, 0, 1);
    }
    List<InMemoryDisk> copies = List.of(servers.get(0).disk.copy(), servers.get(1).disk.copy());
    upsertPoint(1);
    cluster.runSeconds(1);
    var unreachableAddresses = new ArrayList<>(ADDRESSES);
    cluster.network.addRule(
        (source, destination, _) ->
            (source.equals(ADDRESSES.get(2)) && unreachableAddresses.contains(destination))
                    || (destination.equals(ADDRESSES.get(2))
                        && unreachableAddresses.contains(source))
                ? Rule.DROP
                : 0,
        HOURS.toNanos(1));
    upsertPoint(2);
    restartCell(copies.get(0), copies.get(1));

    unreachableAddresses.retainAll(SHARD_ADDRESSES);
    cluster.runSeconds(10);
    assertThatThrownBy(this::searchIds).hasMessageContaining("cell 1 is unavailable");
    unreachableAddresses.clear();
    cluster.runSeconds(10);

    assertThatThrownBy(this::searchIds).hasMessageContaining("lacks committed writes");
    checkWaitAndRepair();
  }

  /** Known issue: witnesses are asked only in elections, and this leader needs none. */
  @Test
  void suspendedLeaderDoesNotResumeItsTermBesideTwoOldDisks() {
    GroupPlacer.placeGroup(cluster, servers, Ids.FIRST_LABEL, 2, 0, 1);
    cluster.runSeconds(10);
    List<InMemoryDisk> copies = List.of(servers.get(0).disk.copy(), servers.get(1).disk.copy());
    long suspensionNanos = SECONDS.toNanos(40);
    servers.get(2).process.pause(suspensionNanos);
    cluster.network.addRule(
        (_, destination, _) -> destination.equals(ADDRESSES.get(2)) ? Rule.DROP : 0,
        suspensionNanos);
    upsertPoint(2);
    upsertPoint(3);
    restartCell(copies.get(0), copies.get(1));
    cluster.runSeconds(40);

    ClientCore client = cluster.connect(SHARD_ADDRESSES);
    boolean isPointMissing =
        cluster.await(
            () ->
                client
                    .search(Query.create(new float[1], 10))
                    .handle((result, failure) -> failure == null && result.neighbors().size() < 3));
    KnownIssue.expectFailure(() -> assertThat(isPointMissing).isFalse());
  }

  private void checkWaitAndRepair() {
    assertThatThrownBy(this::searchIds).hasMessageContaining("cell 1 is unavailable");
    ClientCore client = cluster.connect(SHARD_ADDRESSES);
    RecoveryReport report =
        cluster.await(
            () -> client.recoverGroups(new RecoveryOptions(false, false, false), _ -> {}));
    assertThat(report.error()).isEmpty();
    assertThat(report.groups()).singleElement().matches(group -> group.isWaiting());
    assertThat(searchIds()).containsExactly(1L, 2L);
  }

  private void restartCell(InMemoryDisk... disks) {
    servers.subList(0, disks.length).forEach(Server::kill);
    for (int index = 0; index < disks.length; index++) {
      cluster.start(ADDRESSES.get(index), ADDRESSES, disks[index]);
    }
    cluster.runSeconds(20);
  }

  private void upsertPoint(long id) {
    ClientCore client = cluster.connect(SHARD_ADDRESSES);
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {id}, null));
  }

  private List<Long> searchIds() {
    ClientCore client = cluster.connect(SHARD_ADDRESSES);
    return cluster.await(() -> client.search(Query.create(new float[1], 10))).neighbors().stream()
        .map(Neighbor::id)
        .toList();
  }
}
