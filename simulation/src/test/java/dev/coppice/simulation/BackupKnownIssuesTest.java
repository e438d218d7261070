package dev.coppice.simulation;

import static dev.coppice.simulation.BackupCluster.DEFAULT;
import static dev.coppice.simulation.BackupCluster.DIMENSION;
import static dev.coppice.simulation.KnownIssue.expectFailure;
import static dev.coppice.simulation.ReplicaFinder.findLeader;
import static dev.coppice.simulation.ReplicaFinder.findReplica;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.coppice.backup.BackupCreator;
import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.Repository;
import dev.coppice.client.PointBatch;
import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The known issues of backups, whose right behavior is expected to fail. */
final class BackupKnownIssuesTest {
  private static final long[] IDS = {7};
  private static final String ERASED_PAYLOAD = "{\"note\":\"to be erased\"}";

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final BackupCluster test = new BackupCluster(1, store);
  private final ManualCluster cluster = test.cluster;

  BackupKnownIssuesTest() {
    test.insertPoints(DEFAULT, 150);
  }

  @Test
  void fullBackupAndPruneEraseAPoint() {
    backUpAndDeletePoint();

    createFullBackup(store);
    new BackupPruner(test.repository).keepNewest(1);

    assertThat(hasErasedPayload()).isFalse();
  }

  @Test
  void fullBackupAndPruneEraseAPointDespiteAConcurrentIncrementalBackup() {
    backUpAndDeletePoint();
    InMemoryObjectStore commandStore = store.createView();
    commandStore.beforeOperation =
        _ -> {
          if (test.repository.listBackups().startedIds().size() == 2) {
            test.createBackup();
          }
        };

    createFullBackup(commandStore);
    assertThat(test.repository.listBackups().getCompleteIds()).hasSize(3);
    new BackupPruner(test.repository).keepNewest(1);

    assertThat(test.repository.listBackups().getCompleteIds()).hasSize(1);
    boolean hasErasedPayload = hasErasedPayload();
    expectFailure(() -> assertThat(hasErasedPayload).isFalse());
  }

  @Test
  void backupSucceedsBesideAnUnfinishedWriteToALostCell() {
    // No rule of the network applies to a node's calls to itself.
    Server cellLeader = findLeader(test.servers, Ids.FIRST_LABEL);
    long id =
        LongStream.range(0, 10)
            .filter(each -> findLeader(test.servers, findShardId(each)) != cellLeader)
            .findFirst()
            .orElseThrow();
    long shardId = findShardId(id);
    var shard =
        (IdShard)
            findReplica(findLeader(test.servers, shardId), shardId).orElseThrow().getMachine();
    cluster.network.addRule(
        (_, _, type) -> type.equals("CellWrite") ? Rule.DROP : 0, SECONDS.toNanos(5));
    var _ =
        cluster.startRequest(() -> test.client.upsert(new long[] {id}, new float[DIMENSION], null));
    cluster.waitUntil(shard::hasUnfinishedWork);
    cluster.haltGroups(test.addresses, Ids.FIRST_LABEL);
    cluster.runSeconds(40);
    assertThat(shard.hasUnfinishedWork()).isTrue();

    Throwable failure = catchThrowable(() -> createFullBackup(store));

    if (failure != null) {
      assertThat(failure)
          .isInstanceOf(CoppiceException.class)
          .hasMessageContaining("has an unfinished write, whose cell is unavailable");
    }
    expectFailure(() -> assertThat(failure).isNull());
  }

  private long findShardId(long id) {
    return Ids.getShardGroupId(test.client.getSettings().getDefaultCollection().findShardIndex(id));
  }

  private void backUpAndDeletePoint() {
    var point = PointBatch.create(IDS, new float[DIMENSION], List.of(ERASED_PAYLOAD));
    cluster.await(() -> test.client.upsert(point, null, WriteCaller.WAITING));
    createFullBackup(store);
    assertThat(hasErasedPayload()).isTrue();
    cluster.await(() -> test.client.delete(IDS, null));
  }

  private boolean hasErasedPayload() {
    return store.objects.values().stream()
        .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(ERASED_PAYLOAD));
  }

  private void createFullBackup(InMemoryObjectStore commandStore) {
    long clusterId = test.servers.getFirst().node.getClusterId();
    var _ =
        new BackupCreator(
                new Repository(commandStore), "target", clusterId, this::callCluster, test.random)
            .createBackup(/* isFull= */ true, 0, (_, _) -> {});
  }

  /** Waits longer than the 160 s for which the sender repeats a request. */
  private <T> T callCluster(Function<BackupSender, CompletableFuture<T>> start) {
    CompletableFuture<T> result =
        cluster.startRequest(() -> start.apply(test.client.createBackupSender()));
    assertThat(cluster.events.runUntil(result::isDone, SECONDS.toNanos(400))).isTrue();
    try {
      return result.join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }
}
