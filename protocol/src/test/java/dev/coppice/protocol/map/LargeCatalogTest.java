package dev.coppice.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.ForgottenCollections;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.rpc.ClusterMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Maps with many collections, present and deleted. */
final class LargeCatalogTest {
  private static final int DIMENSION = 7;

  private final ClusterMap map = createMap();

  @Test
  void recordsArePagedAndFollowTheirIdShards() {
    IntStream.rangeClosed(1, 3000).forEach(id -> map.publishFacts(createCollection(id)));
    try (var loop = new EventLoop("test", _ -> {})) {
      var server = new MapServer(map, loop);
      ClusterMap copy = createMap();
      for (MapPageRequest request = MapPageRequest.FIRST;
          request != null;
          request = copy.getNextPageRequest()) {
        MapPage page = server.getPage(request);
        assertThat(RecordCodec.of(MapPage.class).encode(page).length)
            .isLessThan(2 * MapServer.PAGE_BYTES);
        copy.mergePage(page);
        assertThat(copy.getCollections().getSpecs())
            .allMatch(spec -> spec.id() == 0 || copy.getPlacement(getShardId(spec.id())) != null);
      }

      assertThat(Set.copyOf(copy.createDelta(0).facts()))
          .isEqualTo(Set.copyOf(map.createDelta(0).facts()));
    }
  }

  @Test
  void forgottenCollectionsLeaveOneFactAndNoOldMapRevivesThem() {
    IntStream.rangeClosed(1, 100).forEach(id -> map.publishFacts(createCollection(id)));
    List<Fact> oldFacts = map.createDelta(0).facts();
    IntStream.rangeClosed(2, 100).forEach(this::deleteCollection);

    map.publishFacts(List.of(new ForgottenCollections(map.getVersion() + 1, 101, new int[] {1})));
    map.learnFacts(oldFacts);
    map.learnFacts(List.of(map.getCollections().getRecord(2)));

    assertThat(map.createDelta(0).facts()).hasSize(createCollection(1).size() + 1);
    CollectionTable collections = map.getCollections();
    assertThat(collections.streamRecords().map(CollectionRecord::getId)).containsExactly(0, 1);
    assertThat(collections.resolveName(createName(2))).isNull();
    assertThat(collections.getIdLimit()).isEqualTo(101);
    assertThat(map.getPlacement(getShardId(2)).isRetired()).isTrue();
  }

  @Test
  void mapThatMissedADeletionReportsItWithTheOldSettings() {
    var forgotten = new ForgottenCollections(100, 2, new int[0]);
    for (Fact news : List.of(forgotten, forgotten.createPlaceholder(1))) {
      ClusterMap stale = createMap();
      stale.learnFacts(createCollection(1));
      var changes = new ArrayList<Fact>();
      stale.setChangeListener(changes::addAll);

      stale.learnFacts(List.of(news));

      var record = (CollectionRecord) changes.getLast();
      assertThat(record.isDeleted()).isTrue();
      assertThat(record.spec().dimension()).isEqualTo(DIMENSION);
      assertThat(stale.getCollections().resolveName(createName(1))).isNull();
      assertThat(stale.getPlacements()).isEmpty();
    }
  }

  @Test
  void deletedCellsCountForNoStripe() {
    map.learnFacts(createCollection(1));
    for (int number = 1; number <= 200; number++) {
      long[] nodeIds = {1, 2, 3 + number % 30};
      map.learnFacts(List.of(new Placement(Ids.createLabel(1, number), 2, nodeIds, new long[0])));
    }
    map.learnFacts(List.of(createPlacement(Ids.FIRST_LABEL)));
    assertThat(map.findStripedNodeId(Ids.FIRST_LABEL)).isEqualTo(3);

    deleteCollection(1);

    assertThat(map.findStripedNodeId(Ids.FIRST_LABEL)).isZero();
  }

  private static ClusterMap createMap() {
    return new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
  }

  private void deleteCollection(int id) {
    CollectionRecord record = map.getCollections().getRecord(id);
    long version = record.version() + 1;
    var binding = new NameBinding(record.name(), version, NameBinding.NO_COLLECTION);
    map.publishFacts(List.of(record.withBinding(binding).settle(version + 1, version)));
  }

  private static List<Fact> createCollection(int id) {
    var spec = new CollectionSpec(id, DIMENSION, Metric.EUCLIDEAN, 1, null);
    long label = Ids.createLabel(id, Ids.FIRST_LABEL);
    return List.of(
        CollectionRecord.create(spec, createName(id), Fields.NONE, 2),
        Fact.TreeFact.create(id, TreeNode.createLeaf(TreeNode.ROOT_ID, label)),
        createPlacement(label),
        createPlacement(getShardId(id)));
  }

  private static String createName(int id) {
    return "c".repeat(100) + id;
  }

  private static long getShardId(int collectionId) {
    return Ids.getShardGroupId(Ids.getFirstShardIndex(collectionId));
  }

  private static Placement createPlacement(long groupId) {
    return new Placement(groupId, 1, new long[] {1, 2, 3}, new long[0]);
  }
}
