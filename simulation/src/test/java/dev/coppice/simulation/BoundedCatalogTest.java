package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits of the catalog, and what remains of deleted collections. */
final class BoundedCatalogTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, 3));
  private final ClientCore client = cluster.connect(ADDRESSES);

  @Test
  void smallestHeapLimitsAdditionsButNeitherSwitchesNorDeletions() {
    changeCatalog(createOperation("large", 300));
    changeCatalog(createOperation("small", 1));
    changeCatalog(new SetAlias("a", "large"));
    Server stopped = servers.getLast();
    stopped.kill();
    cluster.heapBytes = 16 << 20;
    servers.set(2, cluster.start(stopped.address, ADDRESSES, stopped.disk));
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(5);
    List<CatalogOperation> additions =
        List.of(
            createOperation("next", 100),
            new SetAlias("b", "small"),
            new DeclareField("small", new Field("size", FieldType.INTEGER)));

    for (CatalogOperation addition : additions) {
      assertThatThrownBy(() -> changeCatalog(addition))
          .hasMessageContaining("node a2:1, and the limit is a quarter of its heap of 16 MiB");
    }
    changeCatalog(new SetAlias("a", "small"));
    changeCatalog(new DeleteCollection("large"));
    additions.forEach(this::changeCatalog);
  }

  @Test
  void highDimensionLowersTheLimit() {
    Server stopped = servers.getLast();
    stopped.kill();
    cluster.heapBytes = 16 << 20;
    servers.set(2, cluster.start(stopped.address, ADDRESSES, stopped.disk));
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(5);
    CollectionOptions options = CollectionOptions.create(4096).withShardCount(1);

    // Each has six vectors of 16 KiB on that node.
    assertThatThrownBy(
            () ->
                IntStream.range(0, 43)
                    .forEach(index -> changeCatalog(new CreateCollection("c" + index, options))))
        .hasMessageContaining("the limit is a quarter of its heap");
  }

  @Test
  void fullCatalogIsChargedAtMostAQuarterOfTheHeap() {
    Server stopped = servers.getLast();
    stopped.kill();
    cluster.heapBytes = 16 << 20;
    servers.set(2, cluster.start(stopped.address, ADDRESSES, stopped.disk));
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(5);
    NodeMemory memory = servers.getLast().node.getContext().getMemory();
    long initialBytes = memory.getUsedBytes();

    assertThatThrownBy(
            () ->
                IntStream.range(0, 100)
                    .forEach(index -> changeCatalog(createOperation("c" + index, 16))))
        .hasMessageContaining("the limit is a quarter of its heap of 16 MiB");
    cluster.runSeconds(5);

    assertThat(memory.getUsedBytes() - initialBytes)
        .isBetween(cluster.heapBytes / 8, cluster.heapBytes / 4);
  }

  @Test
  void oldDeletionsAreForgottenAndStillHoldForAbsentNodesAndClients() {
    changeCatalog(createOperation("first", 1));
    changeCatalog(createOperation("kept", 1));
    changeCatalog(new SetAlias("a", "first"));
    ClientCore reader = cluster.connect(ADDRESSES).getCollection("a");
    ClientCore lister = cluster.connect(ADDRESSES);
    cluster.await(() -> reader.upsert(new long[] {1}, new float[2], null));
    cluster.await(() -> client.getCollection("kept").upsert(new long[] {2}, new float[2], null));
    Server stopped = servers.getLast();
    stopped.kill();
    cluster.runSeconds(20);
    changeCatalog(new SetAlias("a", "kept"));
    changeCatalog(new DeleteCollection("first"));

    addDeletedRecords(/* firstId= */ 3, /* count= */ 2049);
    changeCatalog(createOperation("last", 1));
    changeCatalog(new DeleteCollection("last"));
    cluster.runSeconds(5);
    servers.set(2, cluster.start(stopped.address, ADDRESSES, stopped.disk));
    cluster.waitUntilRecovered(servers);
    cluster.runSeconds(20);

    assertThat(cluster.await(() -> reader.get(1))).isEmpty();
    assertThat(cluster.await(() -> reader.get(2))).isPresent();
    assertThat(cluster.await(lister::listCollections))
        .extracting(CollectionInfo::name)
        .containsExactly("default", "kept");
    List<Server> copies = cluster.startCopies(servers, ADDRESSES);
    changeCatalog(createOperation("first", 1));
    cluster.runSeconds(5);
    for (Server server : copies) {
      CollectionTable collections = server.node.getContext().map().getCollections();
      assertThat(collections.streamRecords().count()).isLessThan(1100);
      assertThat(collections.getBinding("first").collectionId()).isEqualTo(2053);
      assertThat(server.node.getReplicas())
          .noneMatch(replica -> collections.isDeleted(Ids.getCollectionId(replica.getGroupId())));
    }
  }

  @Test
  void restartOfManyGroupsElectsTheirLeadersInTurnAndDefaultFirst() {
    IntStream.range(0, 4).forEach(index -> changeCatalog(createOperation("c" + index, 1024)));
    servers.forEach(Server::kill);
    servers.replaceAll(server -> cluster.start(server.address, ADDRESSES, server.disk));

    cluster.waitUntil(() -> servers.stream().allMatch(server -> server.node.isReady()));
    cluster.runSeconds(1);
    cluster.await(() -> client.get(1));
    assertThat(countLeaderlessReplicas()).isGreaterThan(500);
    cluster.runSeconds(4);
    assertThat(countLeaderlessReplicas()).isZero();
  }

  private long countLeaderlessReplicas() {
    return servers.getFirst().node.getReplicas().stream()
        .filter(replica -> replica.getLeaderNodeId() == 0)
        .count();
  }

  /** Has a node report the records, which is much faster than real deletions. */
  private void addDeletedRecords(int firstId, int count) {
    Server server = servers.getFirst();
    ClusterMap map = server.node.getContext().map();
    long version = map.getVersion();
    List<CollectionRecord> records =
        IntStream.range(firstId, firstId + count)
            .mapToObj(id -> new CollectionSpec(id, 1, Metric.EUCLIDEAN, 1, null))
            .map(spec -> CollectionRecord.create(spec, "c" + spec.id(), Fields.NONE, version - 2))
            .map(record -> record.createTombstone(version))
            .toList();
    server.process.execute(() -> map.learnFacts(records));
    cluster.runSeconds(10);
  }

  private static CatalogOperation createOperation(String name, int shardCount) {
    return new CreateCollection(name, CollectionOptions.create(2).withShardCount(shardCount));
  }

  private void changeCatalog(CatalogOperation operation) {
    cluster.await(() -> client.changeCatalog(operation));
  }
}
