package dev.coppice.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.backup.BackupCreator;
import dev.coppice.backup.BackupInfo;
import dev.coppice.backup.BackupReader;
import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Manifest;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.index.StoreOptions;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A simulated cluster, the points that it has acknowledged, and the checks of its backups. */
final class BackupCluster {
  static final int DIMENSION = 32;
  static final String DEFAULT = CollectionSpec.DEFAULT_NAME;

  final ManualCluster cluster;
  final RandomGenerator random;
  final List<String> addresses = List.of("a0:1", "a1:1", "a2:1");
  final List<Server> servers;
  final InMemoryObjectStore store;

  /** Its operations bypass the hook of {@link #store}. */
  final Repository repository;

  /** The text of each point's vector and payload, by collection and id. */
  final Map<String, Map<Long, String>> pointsByName = new TreeMap<>();

  ClientCore client;

  private final Map<Long, Map<String, Map<Long, String>>> expectedByBackupId = new HashMap<>();

  BackupCluster(long seed, InMemoryObjectStore store) {
    this.store = store;
    repository = new Repository(store.createView());
    cluster = new ManualCluster(seed, /* isMultiCore= */ seed % 3 == 0);
    random = cluster.events.getRandom();
    cluster.settings = new ClusterSettings(DIMENSION, 2, 100_000, true);
    cluster.tuning =
        new NodeTuning(
            cluster.tuning.raft(),
            new StoreOptions(64, 512),
            256 << 10,
            1 << 20,
            4 << 10,
            SECONDS.toNanos(600),
            16 << 20);
    cluster.backupOpener = (_, _) -> store;
    servers = new ArrayList<>(cluster.foundCluster(addresses, addresses.size()));
    client = cluster.connect(addresses);
    pointsByName.put(DEFAULT, new TreeMap<>());
  }

  void changeCatalog(CatalogOperation operation) {
    cluster.await(() -> client.changeCatalog(operation));
  }

  void createCollection(String name) {
    changeCatalog(
        new CreateCollection(name, CollectionOptions.create(DIMENSION).withShardCount(2)));
    pointsByName.put(name, new TreeMap<>());
  }

  /** Writes new content to {@code count} ids, which have both signs. */
  void insertPoints(String name, int count) {
    upsertPoints(name, random.longs(count).toArray());
  }

  /** Overwrites, deletes and inserts a third of {@code count} points each. */
  void changePoints(String name, int count) {
    var ids = new ArrayList<>(pointsByName.get(name).keySet());
    Collections.shuffle(ids, random);
    upsertPoints(name, ids.stream().limit(count / 3).mapToLong(id -> id).toArray());
    long[] deletedIds = ids.reversed().stream().limit(count / 3).mapToLong(id -> id).toArray();
    cluster.await(() -> client.getCollection(name).delete(deletedIds, null));
    Arrays.stream(deletedIds).forEach(pointsByName.get(name)::remove);
    insertPoints(name, count / 3);
  }

  void upsertPoints(String name, long[] ids) {
    float[] vectors = new float[ids.length * DIMENSION];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = random.nextInt(100);
    }
    List<byte[]> payloads =
        Arrays.stream(ids)
            .mapToObj(_ -> random.nextBoolean() ? "" : "{\"key\":%d}".formatted(random.nextInt(9)))
            .map(json -> json.getBytes(UTF_8))
            .toList();
    var points = new PointBatch(ids, vectors, payloads);
    cluster.await(() -> client.getCollection(name).upsert(points, null, WriteCaller.WAITING));
    addPoints(points, pointsByName.get(name));
  }

  /** Creates a backup, which {@link #checkBackups} then expects to have the current points. */
  Manifest createBackup() {
    return createBackup(store);
  }

  /** The command uses {@code commandStore}, and the nodes use {@link #store}. */
  Manifest createBackup(ObjectStore commandStore) {
    return createBackup(commandStore, /* isFull= */ false);
  }

  Manifest createBackup(ObjectStore commandStore, boolean isFull) {
    long clusterId = servers.getFirst().node.getClusterId();
    Manifest manifest =
        new BackupCreator(
                new Repository(commandStore), "target", clusterId, this::callCluster, random)
            .createBackup(isFull, 0, (_, _) -> {});
    var expected = new TreeMap<String, Map<Long, String>>();
    pointsByName.forEach((name, points) -> expected.put(name, new TreeMap<>(points)));
    expectedByBackupId.put(manifest.start().id(), expected);
    return manifest;
  }

  private <T> T callCluster(Function<BackupSender, CompletableFuture<T>> start) {
    try {
      return cluster.await(() -> start.apply(client.createBackupSender()));
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }

  /** Checks every complete backup in the target, and returns the ids of this cluster's. */
  List<Long> checkBackups() {
    var ownIds = new ArrayList<Long>();
    for (long id : repository.listBackups().getCompleteIds()) {
      Map<String, Map<Long, String>> actual = readPoints(BackupInfo.selectManifest(repository, id));
      if (expectedByBackupId.containsKey(id)) {
        assertThat(actual).isEqualTo(expectedByBackupId.get(id));
        ownIds.add(id);
      }
    }
    return ownIds;
  }

  Map<String, Map<Long, String>> readPoints(Manifest manifest) {
    var actual = new TreeMap<String, Map<Long, String>>();
    for (CollectionBackup collection : manifest.collections()) {
      var reader = new BackupReader(repository, collection);
      reader.verifyPoints(_ -> {});
      var points = new TreeMap<Long, String>();
      reader.readPoints(collection.shards(), 0, batch -> addPoints(batch, points));
      assertThat((long) points.size()).isEqualTo(collection.getPointCount());
      actual.put(collection.name(), points);
    }
    return actual;
  }

  void restartServer(int index) {
    Server server = servers.get(index);
    server.kill();
    cluster.runSeconds(5);
    servers.set(index, cluster.start(server.address, addresses, server.disk));
    cluster.waitUntilRecovered(servers);
  }

  private static void addPoints(PointBatch points, Map<Long, String> textsById) {
    for (int row = 0; row < points.ids().length; row++) {
      var text = new StringBuilder(points.getPayloadJson(row));
      for (int index = row * DIMENSION; index < (row + 1) * DIMENSION; index++) {
        text.append(' ').append((int) points.vectors()[index]);
      }
      textsById.put(points.ids()[row], text.toString());
    }
  }
}
