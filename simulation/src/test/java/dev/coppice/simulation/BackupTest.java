package dev.coppice.simulation;

import static dev.coppice.simulation.BackupCluster.DEFAULT;
import static dev.coppice.simulation.BackupCluster.DIMENSION;
import static dev.coppice.simulation.ReplicaFinder.findLeader;
import static dev.coppice.simulation.ReplicaFinder.findReplica;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.BackupPruner;
import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Layer;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.format.ShardIndex;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.BackupRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.message.StoredObject;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup holds and uploads, whatever has happened to the cluster. */
final class BackupTest {
  private final InMemoryObjectStore store = new InMemoryObjectStore();

  @Test
  void backupAfterTwoPercentOfChangesUploadsUnderTenPercent() {
    var cluster = new BackupCluster(1, store);
    cluster.insertPoints(DEFAULT, 3000);
    cluster.createBackup();
    long firstBytes = store.getByteCount();
    for (int round = 0; round < 12; round++) {
      cluster.changePoints(DEFAULT, 60);
      if (round < 3) {
        cluster.restartServer(round);
      } else if (round == 3) {
        for (String address : cluster.addresses) {
          while (!((PurgeReply)
                  cluster.cluster.await(() -> cluster.cluster.call(address, new PurgeRequest(1))))
              .isDone()) {
            cluster.cluster.runSeconds(1);
          }
        }
      }
      long oldBytes = store.getByteCount();
      cluster.createBackup();
      assertThat(store.getByteCount() - oldBytes).isLessThan(firstBytes / 10);
    }
    assertThat(cluster.checkBackups()).hasSize(13);
    cluster.createBackup();
    cluster.createBackup();
    assertThat(cluster.createBackup().getUploadedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 12", "300, 12"})
  void layersAndTheirSizeStayBounded(int changeCount, int maxLayerCount) {
    var cluster = new BackupCluster(2, store);
    cluster.insertPoints(DEFAULT, 1000);
    for (int round = 0; round < 30; round++) {
      cluster.changePoints(DEFAULT, changeCount);
      for (ShardBackup shard : cluster.createBackup().streamShards().toList()) {
        ShardIndex index = cluster.repository.readIndex(shard.index());
        assertThat(index.layers()).hasSizeLessThanOrEqualTo(maxLayerCount);
        assertThat(index.layers().stream().mapToLong(Layer::getByteCount).sum())
            .isLessThan(4 * index.liveBytes());
      }
      new BackupPruner(cluster.repository).keepNewest(1);
      assertThat(cluster.checkBackups()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void backupOutlastsTheLossOfANodeAndFailuresOfTheTarget(long seed) {
    var cluster = new BackupCluster(seed, store);
    cluster.insertPoints(DEFAULT, 600);
    for (int round = 0; round < 2; round++) {
      int index = cluster.random.nextInt(3);
      int killCount = cluster.random.nextInt(1, 8);
      var operationCount = new AtomicInteger();
      store.beforeOperation =
          key -> {
            if (operationCount.incrementAndGet() == killCount) {
              cluster.cluster.events.schedule(0, cluster.servers.get(index)::kill);
            } else if (operationCount.get() % 7 == 0 && operationCount.get() < 25) {
              throw new UncheckedIOException(new IOException("injected at " + key));
            }
          };
      cluster.createBackup(store.createView());
      assertThat(operationCount.get()).isGreaterThan(killCount);
      cluster.restartServer(index);
      cluster.changePoints(DEFAULT, 300);
    }
    assertThat(cluster.checkBackups()).hasSize(2);
  }

  /** The old disks assign their next versions again, to other content. */
  @Test
  void backupIsRightAfterARecoveryFromOldDisks() {
    var cluster = new BackupCluster(4, store);
    cluster.insertPoints(DEFAULT, 300);
    List<InMemoryDisk> disks = cluster.servers.stream().map(server -> server.disk.copy()).toList();
    var oldPoints = new TreeMap<>(cluster.pointsByName.get(DEFAULT));
    cluster.changePoints(DEFAULT, 90);
    cluster.createBackup();

    cluster.servers.forEach(Server::kill);
    for (int index = 0; index < disks.size(); index++) {
      cluster.servers.set(
          index,
          cluster.cluster.start(cluster.addresses.get(index), cluster.addresses, disks.get(index)));
    }
    cluster.cluster.runSeconds(10);
    assertThat(cluster.cluster.runRepair(cluster.addresses).state())
        .isNotEqualTo(RecoveryReport.State.FAILED);
    cluster.cluster.waitForReadOnlyPeriod();
    cluster.client = cluster.cluster.connect(cluster.addresses);
    cluster.pointsByName.put(DEFAULT, oldPoints);
    cluster.changePoints(DEFAULT, 90);

    assertThat(cluster.createBackup().start().baseId()).isNotEqualTo(BackupIds.NONE);
    assertThat(cluster.checkBackups()).hasSize(2);
  }

  @Test
  void backupIsRightAfterACollectionIsCreatedAgain() {
    var cluster = new BackupCluster(5, store);
    for (int round = 0; round < 2; round++) {
      cluster.createCollection("c");
      cluster.upsertPoints("c", LongStream.range(50L * round, 200).toArray());
      cluster.createBackup();
      cluster.changeCatalog(new DeleteCollection("c"));
    }
    cluster.createCollection("c");
    cluster.createBackup();
    assertThat(cluster.checkBackups()).hasSize(3);
  }

  @Test
  void aliasThatLeavesADeletedCollectionDuringTheBackupIsKept() {
    var cluster = new BackupCluster(7, store);
    cluster.createCollection("old");
    cluster.createCollection("new");
    cluster.insertPoints("old", 50);
    cluster.changeCatalog(new SetAlias("current", "old"));
    InMemoryObjectStore commandStore = store.createView();
    commandStore.beforeOperation =
        _ -> {
          commandStore.beforeOperation = _ -> {};
          cluster.insertPoints("new", 50);
          cluster.changeCatalog(new SetAlias("current", "new"));
          cluster.changeCatalog(new DeleteCollection("old"));
          cluster.pointsByName.remove("old");
        };

    assertThat(cluster.createBackup(commandStore).collections().getLast().aliases())
        .containsExactly("current");
    assertThat(cluster.checkBackups()).hasSize(1);
  }

  @Test
  void clustersShareATargetButNoObjects() {
    var first = new BackupCluster(1, store);
    var second = new BackupCluster(2, store);
    for (int round = 0; round < 2; round++) {
      for (BackupCluster cluster : List.of(first, second)) {
        cluster.upsertPoints(DEFAULT, LongStream.range(90L * round, 100).toArray());
        cluster.createBackup();
      }
    }
    assertThat(new BackupPruner(first.repository).keepNewest(1).deletedIds()).hasSize(2);
    assertThat(first.checkBackups()).hasSize(1);
    assertThat(second.checkBackups()).hasSize(1);
    assertThatThrownBy(() -> BackupInfo.selectManifest(first.repository, BackupIds.NONE))
        .hasMessageContaining("several clusters");
  }

  @Test
  void damageOfAnyObjectIsDetected() {
    var cluster = new BackupCluster(8, store);
    cluster.insertPoints(DEFAULT, 400);
    cluster.createBackup();
    cluster.changePoints(DEFAULT, 30);
    long id = cluster.createBackup().start().id();
    new BackupPruner(cluster.repository).keepNewest(1);
    for (String key : List.copyOf(store.objects.keySet())) {
      byte[] bytes = store.objects.get(key);
      byte[] flipped = bytes.clone();
      flipped[cluster.random.nextInt(bytes.length)] ^= 1;
      for (byte[] damaged :
          key.endsWith(".start") || key.endsWith(".complete")
              ? List.<byte[]>of()
              : List.of(flipped, Arrays.copyOf(bytes, bytes.length - 1), new byte[0])) {
        store.objects.put(key, damaged);
        assertThatThrownBy(
                () ->
                    cluster.readPoints(
                        BackupInfo.selectManifest(cluster.repository, BackupIds.NONE)))
            .isInstanceOf(DamagedBackupException.class)
            .hasMessageContaining(key);
      }
      store.objects.put(key, bytes);
    }
    assertThat(cluster.checkBackups()).containsExactly(id);
  }

  @Test
  void backupReplacesTheMissingObjectsOfItsBase() {
    var cluster = new BackupCluster(8, store);
    cluster.insertPoints(DEFAULT, 400);
    for (int round = 0; round < 4; round++) {
      Manifest damaged = cluster.createBackup();
      StoredObject index = damaged.collections().getFirst().shards().getFirst().index();
      StoredObject lastChunk =
          cluster.repository.readIndex(index).streamObjects().toList().getLast();
      store.objects.remove(Repository.getDataKey(round % 2 == 0 ? index : lastChunk));
      assertThat(cluster.readPoints(cluster.createBackup())).isEqualTo(cluster.pointsByName);
    }
  }

  @Test
  void backupReplacesTheDamagedVectorsOfItsBase() {
    var cluster = new BackupCluster(8, store);
    cluster.insertPoints(DEFAULT, 400);
    StoredObject index = cluster.createBackup().streamShards().toList().getLast().index();
    StoredObject lastChunk = cluster.repository.readIndex(index).streamObjects().toList().getLast();
    store.objects.get(Repository.getDataKey(lastChunk))[0] ^= 1;

    assertThat(cluster.readPoints(cluster.createBackup())).isEqualTo(cluster.pointsByName);
  }

  @Test
  void backupFailsIfAChunkHasNotReachedTheTarget() {
    var cluster = new BackupCluster(8, store);
    cluster.insertPoints(DEFAULT, 400);
    var dataKeys = new ArrayList<String>();
    store.beforeOperation =
        key -> {
          if (key.startsWith("data/")) {
            dataKeys.add(key);
            store.objects.remove(dataKeys.getFirst());
          }
        };

    assertThatThrownBy(() -> cluster.createBackup(store.createView()))
        .hasMessageContaining("lacks " + dataKeys.getFirst());
    assertThat(cluster.checkBackups()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"start", "manifest", "start|manifest"})
  void lossOfTheStartOrManifestIsDamage(String suffixPattern) {
    var cluster = new BackupCluster(8, store);
    cluster.insertPoints(DEFAULT, 100);
    long olderId = cluster.createBackup().start().id();
    cluster.changePoints(DEFAULT, 30);
    long id = cluster.createBackup().start().id();
    store
        .objects
        .keySet()
        .removeIf(
            key ->
                key.matches("backups/%s\\.(%s)".formatted(BackupIds.formatId(id), suffixPattern)));
    var keys = List.copyOf(store.objects.keySet());
    var pruner = new BackupPruner(cluster.repository);

    assertThatThrownBy(() -> BackupInfo.selectManifest(cluster.repository, BackupIds.NONE))
        .hasMessageContainingAll(BackupIds.formatId(id), "is missing");
    assertThatThrownBy(() -> pruner.keepNewest(1)).isInstanceOf(DamagedBackupException.class);
    assertThat(store.objects.keySet()).containsExactlyElementsOf(keys);
    if (suffixPattern.equals("start")) {
      assertThat(cluster.readPoints(BackupInfo.selectManifest(cluster.repository, id)))
          .isEqualTo(cluster.pointsByName);
    }

    pruner.deleteBackups(Set.of(id));
    assertThat(BackupInfo.selectManifest(cluster.repository, BackupIds.NONE).start().id())
        .isEqualTo(olderId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void targetThatTheNodesDoNotShareIsDetected(boolean seesStart) {
    var cluster = new BackupCluster(1, store);
    cluster.insertPoints(DEFAULT, 100);
    var nodeStore = new InMemoryObjectStore();
    nodeStore.beforeOperation = _ -> nodeStore.objects.putAll(seesStart ? store.objects : Map.of());
    cluster.cluster.backupOpener = (_, _) -> nodeStore;

    assertThatThrownBy(cluster::createBackup).hasMessageContaining("must share the target");
    assertThat(store.objects).isEmpty();
    assertThat(nodeStore.objects.isEmpty()).isEqualTo(!seesStart);
  }

  @Test
  void onlyAnAdministratorMayStartAnUpload() {
    ManualCluster cluster = new BackupCluster(3, store).cluster;
    Transport transport =
        cluster.network.createTransport("writer", cluster.clientProcess, Role.READ_WRITE);
    var rpc = new Rpc(cluster.clientProcess, transport, null);
    var request = new BackupRequest(0, "target", 1, null, 1);
    for (Message message : List.of(request, new CollectionRequest(0, 0, request))) {
      assertThat(cluster.await(() -> cluster.call(rpc, "a0:1", message)))
          .isInstanceOfSatisfying(
              ErrorReply.class,
              error -> assertThat(error.code()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }
  }

  @Test
  void backupSucceedsBesideAnUnfinishedWriteToALostCell() {
    var test = new BackupCluster(1, new InMemoryObjectStore());
    ManualCluster cluster = test.cluster;
    test.insertPoints(DEFAULT, 150);
    // No rule of the network applies to a node's calls to itself.
    Server cellLeader = findLeader(test.servers, Ids.FIRST_LABEL);
    long id =
        LongStream.range(0, 10)
            .filter(each -> findLeader(test.servers, findShardId(test, each)) != cellLeader)
            .findFirst()
            .orElseThrow();
    long shardId = findShardId(test, id);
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

    Manifest manifest = test.createBackup();

    Map<Long, String> points = test.readPoints(manifest).get(DEFAULT);
    assertThat(points)
        .hasSize(151)
        .containsKey(id)
        .containsAllEntriesOf(test.pointsByName.get(DEFAULT));
  }

  private static long findShardId(BackupCluster test, long id) {
    return Ids.getShardGroupId(test.client.getSettings().getDefaultCollection().findShardIndex(id));
  }
}
