package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two restored disks are trusted, the third node returns, and the halted groups are rebuilt. */
final class DivergedRebuildTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final int FIRST_LOST_ID = 100;
  private static final int FIRST_NEW_ID = 1000;

  private final ManualCluster cluster = new ManualCluster(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 40})
  void conflictingHistoriesAreRefusedUntilOneIsStopped(int newCount) {
    Server returned = joinHistories(/* lostCount= */ 20, newCount);

    RecoveryReport report = runRecovery();
    assertThat(report.state()).isEqualTo(State.FAILED);
    assertThat(report.error())
        .contains(
            "on " + returned.address + " conflict",
            "absent during the restore",
            "Nothing was changed");
    assertThat(returned.node.getContext().map().getRecovery().isRunning()).isFalse();

    returned.kill();
    assertThat(runRecovery().state()).isEqualTo(State.SUCCEEDED);
    assertThat(findMissingIds(0, 10)).isEmpty();
    assertThat(findMissingIds(FIRST_NEW_ID, newCount)).isEmpty();
  }

  @Test
  void historyWithoutWritesIsMerged() {
    joinHistories(/* lostCount= */ 20, /* newCount= */ 0);

    assertThat(runRecovery().state()).isEqualTo(State.SUCCEEDED);
    assertThat(findMissingIds(0, 10)).isEmpty();
    assertThat(findMissingIds(FIRST_LOST_ID, 20)).isEmpty();
  }

  /** A cell that only the lost history has created never halts, and keeps its leaves. */
  @Test
  void newWritesSurviveASplitOfTheLostHistory() {
    joinHistories(/* lostCount= */ 300, /* newCount= */ 20).kill();

    assertThat(runRecovery().state()).isEqualTo(State.SUCCEEDED);
    List<Long> missingIds = findMissingIds(FIRST_NEW_ID, 20);
    KnownIssue.expectFailure(() -> assertThat(missingIds).isEmpty());
  }

  /** Returns the node of the lost history, after it has halted the ID shard. */
  private Server joinHistories(int lostCount, int newCount) {
    cluster.settings = new ClusterSettings(1, 1, 200, true, true);
    List<Server> founders = cluster.foundCluster(ADDRESSES, 3);
    upsertPoints(0, 10);
    founders.forEach(Server::kill);

    List<Server> servers = startCopies(founders);
    upsertPoints(FIRST_LOST_ID, lostCount);
    cluster.runSeconds(20);
    servers.forEach(Server::kill);
    cluster.runSeconds(60);

    startCopies(founders.subList(0, 2));
    assertThat(runRecovery().state()).isEqualTo(State.SUCCEEDED);
    if (newCount > 0) {
      upsertPoints(FIRST_NEW_ID, newCount);
    }
    Server returned = startCopies(List.of(servers.getLast())).getFirst();
    cluster.waitUntil(
        () -> ReplicaFinder.findReplica(returned, Ids.getShardGroupId(0)).orElseThrow().isHalted());
    return returned;
  }

  /** Spreads the points evenly over [0, 1). */
  private void upsertPoints(long firstId, int count) {
    long[] ids = LongStream.range(firstId, firstId + count).toArray();
    var vectors = new float[count];
    for (int index = 0; index < count; index++) {
      vectors[index] = (float) index / count;
    }
    ClientCore client = connectClient();
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.runSeconds(2);
  }

  private List<Long> findMissingIds(long firstId, int count) {
    ClientCore client = connectClient();
    return LongStream.range(firstId, firstId + count)
        .filter(id -> cluster.await(() -> client.get(id)).isEmpty())
        .boxed()
        .toList();
  }

  private RecoveryReport runRecovery() {
    ClientCore client = connectClient();
    var options = new RecoveryOptions(false, /* trustsDisks= */ true, true);
    return cluster.await(() -> client.recoverGroups(options, _ -> {}));
  }

  private ClientCore connectClient() {
    return cluster.connect(ADDRESSES.subList(0, 2));
  }

  /** Starts each server after a reboot, with a copy of its disk. */
  private List<Server> startCopies(List<Server> originals) {
    originals.forEach(server -> server.disk.eraseCommitPositions());
    List<Server> copies =
        originals.stream()
            .map(server -> cluster.start(server.address, ADDRESSES, server.disk.copy()))
            .toList();
    cluster.runSeconds(10);
    return copies;
  }
}
