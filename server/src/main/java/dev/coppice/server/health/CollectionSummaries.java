package dev.coppice.server.health;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus.GroupState;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.CollectionStatus;
import dev.coppice.protocol.status.NodeStats.CollectionShare;
import dev.coppice.server.replica.Replica;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums the status of the groups by collection. */
final class CollectionSummaries {
  private static final List<GroupState> STATES_WORST_FIRST =
      List.of(
          GroupState.UNAVAILABLE,
          GroupState.UNKNOWN,
          GroupState.UNDER_REPLICATED,
          GroupState.HEALTHY);

  private CollectionSummaries() {}

  /**
   * Returns the unavailable collections first, then those with an import, and then the busiest and
   * the largest.
   */
  static List<CollectionStatus> summarizeCollections(
      CollectionTable collections, Map<Integer, List<GroupStatus>> groupsByCollectionId) {
    return collections
        .streamRecords()
        .filter(record -> !record.isDeleted())
        .map(
            record ->
                summarizeGroups(
                    record,
                    collections.findAliases(record),
                    groupsByCollectionId.getOrDefault(record.getId(), List.of())))
        .sorted(
            Comparator.comparing((CollectionStatus each) -> each.state() == GroupState.UNAVAILABLE)
                .thenComparing(each -> each.importStage() != null)
                .thenComparingLong(each -> Math.round(each.scanRate() + each.writeRate()))
                .thenComparingLong(CollectionStatus::pointCount)
                .reversed()
                .thenComparing(CollectionStatus::name))
        .toList();
  }

  /** Returns the share of each collection of which the node has a replica. */
  static List<CollectionShare> summarizeReplicas(
      CollectionTable collections, List<Replica> replicas) {
    var sharesByName = new TreeMap<String, CollectionShare>();
    for (Replica replica : replicas) {
      List<PointStore> stores = replica.getMachine().getStores();
      CollectionRecord record = collections.getRecord(Ids.getCollectionId(replica.getGroupId()));
      if (!stores.isEmpty() && !record.isDeleted()) {
        boolean leadsCell = Ids.isCell(replica.getGroupId()) && replica.getLeaderRole() != null;
        sharesByName.merge(
            record.name(),
            new CollectionShare(
                record.name(),
                leadsCell ? stores.getFirst().getRowCount() : 0,
                stores.stream().mapToLong(PointStore::getByteCount).sum()),
            (first, second) ->
                new CollectionShare(
                    first.name(),
                    first.ledPointCount() + second.ledPointCount(),
                    first.storedBytes() + second.storedBytes()));
      }
    }
    return List.copyOf(sharesByName.values());
  }

  private static CollectionStatus summarizeGroups(
      CollectionRecord record, List<String> aliases, List<GroupStatus> groups) {
    List<GroupStatus> cells = groups.stream().filter(group -> Ids.isCell(group.groupId())).toList();
    return new CollectionStatus(
        record.name(),
        record.spec(),
        aliases,
        groups.stream()
            .map(GroupStatus::state)
            .min(Comparator.comparingInt(STATES_WORST_FIRST::indexOf))
            .orElse(GroupState.UNKNOWN),
        cells.size(),
        cells.stream().mapToLong(GroupStatus::pointCount).sum(),
        !cells.isEmpty() && cells.stream().allMatch(GroupStatus::hasLoad),
        cells.stream().mapToDouble(GroupStatus::scanRate).sum(),
        groups.stream()
            .filter(group -> Ids.isShard(group.groupId()))
            .mapToDouble(GroupStatus::writeRate)
            .sum(),
        record.getImport().isRunning() ? record.getImport().stage() : null);
  }
}
