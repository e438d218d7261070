package dev.coppice.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.partition.BulkPlan;
import dev.coppice.geometry.partition.BulkPlanner;
import dev.coppice.index.Row;
import dev.coppice.index.StoreOptions;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.planner.model.PlannerOptions;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A simulated cluster with an empty collection, an input for it, and the checks of the result. */
final class ImportCluster {
  static final int ID_COUNT = 240;
  static final ImportOptions OPTIONS = new ImportOptions(7, 0, 1, Duration.ofSeconds(80));

  private static final int DIMENSION = 3;
  private static final int MAX_CELL_SIZE = 80;
  private static final Field KEY = new Field("key", FieldType.INTEGER);

  final ManualCluster cluster;
  final RandomGenerator random;
  final List<String> addresses;
  final List<Server> servers;
  final ClientCore client;
  final CollectionSpec collection;

  /** A quarter of the rows repeat an id. */
  final List<Row> rows = new ArrayList<>();

  final Map<Long, Row> expectedById = new TreeMap<>();
  private final String name;

  /** With some seeds, the rows of a part or a cell exceed the memory of a build. */
  private final String padding;

  /** An odd seed has a collection with a partition key; an even one has {@code default}. */
  ImportCluster(long seed, int nodeCount, boolean hasChurn) {
    cluster = new ManualCluster(seed, /* isMultiCore= */ seed % 3 == 0);
    random = cluster.events.getRandom();
    padding = seed % 4 == 3 ? "x".repeat(800) : "";
    cluster.settings = new ClusterSettings(DIMENSION, 3, MAX_CELL_SIZE, true);
    cluster.tuning =
        new NodeTuning(
            cluster.tuning.raft(),
            new StoreOptions(16, 64),
            16 << 10,
            32 << 10,
            512,
            SECONDS.toNanos(1),
            64 << 10);
    cluster.plannerOptions =
        PlannerOptions.createAccelerated()
            .withChurnInterval(hasChurn ? MILLISECONDS.toNanos(200) : 0);
    addresses = IntStream.range(0, nodeCount).mapToObj("a%d:1"::formatted).toList();
    servers = new ArrayList<>(cluster.foundCluster(addresses, nodeCount));
    name = seed % 2 == 0 ? CollectionSpec.DEFAULT_NAME : "c";
    client = cluster.connect(addresses).getCollection(name);
    if (seed % 2 != 0) {
      CollectionOptions options =
          CollectionOptions.create(DIMENSION)
              .withShardCount(3)
              .withFields(Fields.of(KEY))
              .withPartitionKey(KEY.key());
      cluster.await(() -> client.changeCatalog(new CreateCollection(name, options)));
      cluster.runSeconds(2);
    }
    collection = requireNonNull(getMap().getCollections().resolveName(name)).spec();
    for (int index = 0; index < ID_COUNT * 4 / 3; index++) {
      rows.add(createRow(index % ID_COUNT));
    }
    Collections.shuffle(rows, random);
    rows.forEach(row -> expectedById.put(row.id(), row));
  }

  Row createRow(long id) {
    float[] vector = new float[DIMENSION];
    for (int component = 0; component < DIMENSION; component++) {
      vector[component] = 10 * random.nextInt(2) + random.nextFloat();
    }
    return new Row(
        id,
        0,
        vector,
        "{\"key\":%d,\"padding\":\"%s\"}".formatted(random.nextInt(6), padding).getBytes(UTF_8));
  }

  ClusterMap getMap() {
    return servers.stream()
        .filter(server -> server.process.isAlive() && server.node.isReady())
        .findFirst()
        .orElseThrow()
        .node
        .getContext()
        .map();
  }

  BulkImport getImport() {
    return getMap().getCollections().getRecord(collection.id()).getImport();
  }

  SimulatedImporter startImporter() {
    return startImporter(OPTIONS, rows);
  }

  SimulatedImporter startImporter(ImportOptions options, List<Row> ownRows) {
    var sample = new FloatArrayList();
    rows.forEach(
        row ->
            sample.addElements(
                sample.size(), collection.getRoutingVector(row.vector(), row.payload())));
    BulkPlan plan =
        BulkPlanner.createPlan(
            collection.getRoutingDimension(),
            sample.toFloatArray(),
            rows.size(),
            MAX_CELL_SIZE * 7 / 10,
            MAX_CELL_SIZE,
            new SplittableRandom(1));
    return new SimulatedImporter(
        cluster,
        addresses,
        name,
        collection,
        options,
        ownRows,
        options.importerIndex() == 0 ? plan : null);
  }

  boolean awaitResult(SimulatedImporter importer) {
    assertThat(cluster.events.runUntil(importer.result::isDone, SECONDS.toNanos(400)))
        .as("the import ends")
        .isTrue();
    return importer.result.join();
  }

  CompletableFuture<Void> startUpsert(Row row) {
    return client.upsert(
        new PointBatch(new long[] {row.id()}, row.vector(), List.of(row.payload())),
        null,
        WriteCaller.WAITING);
  }

  CompletableFuture<SearchResult> startSearchOfAllPoints() {
    return client.search(Query.create(new float[DIMENSION], 2 * ID_COUNT));
  }

  long countPoints() {
    return cluster.await(() -> client.countPoints(null, LookupCaller.WAITING));
  }

  void restartServer(Server server, InMemoryDisk disk) {
    servers.set(servers.indexOf(server), cluster.start(server.address, addresses, disk));
  }

  /** Cuts the power of all nodes, and starts them again. */
  void powerCycleAll() {
    servers.forEach(server -> server.process.kill());
    for (Server server : List.copyOf(servers)) {
      server.disk.crash(random);
      restartServer(server, server.disk);
    }
    cluster.waitUntilRecovered(servers);
  }

  /** Checks the cells, the leaf of each point, the ID shards, and that all their replicas agree. */
  void checkPoints() {
    assertThat(cluster.await(this::startSearchOfAllPoints).neighbors())
        .containsExactlyInAnyOrderElementsOf(
            expectedById.values().stream().map(ImportCluster::createNeighbor).toList());
    long[] ids = LongStream.range(0, ID_COUNT).toArray();
    PointBatch points =
        cluster.await(() -> client.getPoints(ids, Projection.ALL, LookupCaller.WAITING));
    assertThat(points.ids()).hasSize(expectedById.size());
    for (int index = 0; index < points.ids().length; index++) {
      float[] vector =
          Arrays.copyOfRange(points.vectors(), index * DIMENSION, (index + 1) * DIMENSION);
      assertThat(expectedById.get(points.ids()[index]).hasContent(vector, points.getPayload(index)))
          .isTrue();
    }
    cluster.waitUntil(() -> streamReplicas().allMatch(this::hasExpectedRows));
  }

  /** Checks that the ID shards take writes, and that they find each point in its cell. */
  void checkDeletion() {
    long[] ids = LongStream.range(0, ID_COUNT).toArray();
    cluster.await(() -> client.delete(ids, null));
    assertThat(cluster.await(this::startSearchOfAllPoints).neighbors()).isEmpty();
    assertThat(countPoints()).isZero();
  }

  /** Checks that no node keeps a segment of the empty collection. */
  void checkFilesAreDeleted() {
    cluster.waitUntil(
        () ->
            servers.stream()
                .flatMap(server -> server.disk.list().stream())
                .noneMatch(file -> file.startsWith("segment-")));
  }

  /** Returns the row as a result of {@link #startSearchOfAllPoints}. */
  static Neighbor createNeighbor(Row row) {
    return new Neighbor(
        row.id(), Distance.computeSquaredDistance(new float[DIMENSION], row.vector()));
  }

  private Stream<Replica> streamReplicas() {
    return servers.stream()
        .flatMap(server -> server.node.getReplicas().stream())
        .filter(replica -> collection.hasGroup(replica.getGroupId()) && replica.isServing());
  }

  private boolean hasExpectedRows(Replica replica) {
    long expectedCount =
        expectedById.values().stream().filter(row -> belongsTo(row, replica)).count();
    return replica.getMachine().getStores().getFirst().getRowCount() == expectedCount
        && ReplicaRows.readReplica(replica, DIMENSION).rows().stream()
            .allMatch(
                row -> belongsTo(row, replica) && row.hasSameContent(expectedById.get(row.id())));
  }

  private boolean belongsTo(Row row, Replica replica) {
    return replica.getMachine() instanceof Cell cell
        ? cell.getRegions()
            .ownsLeaf(
                getMap()
                    .getTree(collection.id())
                    .findLeaf(collection.getRoutingVector(row.vector(), row.payload()))
                    .id())
        : Ids.getShardGroupId(collection.findShardIndex(row.id())) == replica.getGroupId();
  }
}
