package dev.coppice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryResult.FoundRows;
import dev.coppice.server.message.RecoveryResult.ShardSurvivor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds the ids in which the replicas of a halted ID shard differ from the cells. A shard halts
 * when it has two histories, so it may hold acknowledged writes that a rebuild would discard.
 */
final class ShardComparison {
  /** The comparison keeps the lowest ids, up to this many per shard. */
  static final int MAX_ID_COUNT = 20;

  /** A halted replica, and the ids whose writes the cells may or may not have applied. */
  private record History(RowSource source, Set<Long> openIds) {}

  private final RepairCaller caller;
  private final ClusterMap map;
  private final Map<Long, List<History>> historiesByGroupId = new TreeMap<>();
  private final Map<Long, NavigableSet<Long>> differingIdsByGroupId = new TreeMap<>();

  private ShardComparison(RepairCaller caller) {
    this.caller = caller;
    map = caller.context.map();
  }

  /** Yields the ids by group id, for the shards that differ. All cells must be available. */
  static CompletableFuture<Map<Long, NavigableSet<Long>>> findDifferingIds(
      RepairCaller caller, List<RowSource.Halted> survivors) {
    var comparison = new ShardComparison(caller);
    // A log is a prefix of a longer one that ends in the same term.
    List<RowSource.Halted> longestLogs =
        survivors.stream()
            .filter(survivor -> survivor.survivor().hasAllRows())
            .sorted(RowSource.Halted.LOG_ORDER.reversed())
            .collect(
                Collectors.toMap(
                    each -> List.of(each.getGroupId(), each.survivor().lastTerm()),
                    Function.identity(),
                    (longer, _) -> longer))
            .values()
            .stream()
            .toList();
    return Futures.forEach(
            caller.scheduler,
            longestLogs,
            RowReader.MAX_SOURCE_COUNT,
            survivor -> comparison.compareSurvivor(survivor.toSource()))
        .thenCompose(_ -> comparison.compareCells())
        .thenApply(_ -> comparison.differingIdsByGroupId);
  }

  private CompletableFuture<?> compareSurvivor(RowSource source) {
    var history = new History(source, new HashSet<>());
    historiesByGroupId.computeIfAbsent(source.groupId(), _ -> new ArrayList<>()).add(history);
    return RowReader.inspectSurvivor(caller, source, ShardSurvivor.class)
        .thenCompose(
            shard -> {
              shard.openWrites().forEach(write -> history.openIds().add(write.id()));
              return RowReader.readRows(
                  caller,
                  source,
                  new int[] {Ids.getShardIndex(source.groupId())},
                  List.of(),
                  page -> findInCells(history, page.rows()));
            });
  }

  /** Handoffs go on meanwhile, so a row is routed again until its owner has answered. */
  private CompletableFuture<?> findInCells(History history, List<Insertion> rows) {
    long deadlineNanos = caller.createDeadline();
    var remainingRows = new ArrayList<>(rows);
    return Futures.repeat(
        caller.scheduler,
        () -> {
          var rowsByLabel = new TreeMap<Long, List<Insertion>>();
          for (Insertion row : remainingRows) {
            CollectionSpec collection = map.getCollectionOf(history.source().groupId());
            TreeNode leaf =
                map.getTree(collection.id())
                    .findLeaf(collection.getRoutingVector(row.vector(), row.payload()));
            rowsByLabel
                .computeIfAbsent(leaf.owner(), _ -> new ArrayList<>())
                .add(new Insertion(row.toRow(), leaf.id()));
          }
          remainingRows.clear();
          return caller
              .forEach(
                  rowsByLabel.entrySet(),
                  entry -> findInCell(history, entry.getKey(), entry.getValue(), remainingRows))
              .thenCompose(
                  _ ->
                      remainingRows.isEmpty()
                          ? completedFuture(false)
                          : refreshMap(deadlineNanos).thenApply(_ -> true));
        });
  }

  private CompletableFuture<?> findInCell(
      History history, long label, List<Insertion> rows, List<Insertion> misroutedRows) {
    var unownedRows = new ArrayList<Insertion>();
    return RowReader.findRows(
            caller,
            RowSource.createAvailable(label),
            rows,
            Insertion::id,
            (answeredRows, found) -> {
              var leafIds = LongArrayList.wrap(found.leafIds());
              Map<Boolean, List<Insertion>> rowsByIsOwned =
                  answeredRows.stream()
                      .collect(Collectors.partitioningBy(row -> leafIds.contains(row.leafId())));
              recordDifferences(history, rowsByIsOwned.getOrDefault(true, List.of()), found);
              unownedRows.addAll(rowsByIsOwned.getOrDefault(false, List.of()));
            })
        .<List<Insertion>>thenApply(_ -> unownedRows)
        .exceptionallyCompose(
            failure ->
                isActive(label) ? CompletableFuture.failedFuture(failure) : completedFuture(rows))
        .thenAccept(misroutedRows::addAll);
  }

  private CompletableFuture<Void> refreshMap(long deadlineNanos) {
    if (caller.context.nanoTime() > deadlineNanos) {
      throw RepairCaller.createFailure("the routing tree names no owner for a row of an ID shard");
    }
    caller.context.synchronizer().refresh(null);
    return Futures.delay(caller.scheduler, RepairCaller.RETRY_DELAY_NANOS);
  }

  /** Finds the points that a history has deleted, or never had. */
  private CompletableFuture<Void> compareCells() {
    int[] shardIndexes =
        historiesByGroupId.keySet().stream().mapToInt(Ids::getShardIndex).sorted().toArray();
    List<Long> labels =
        map.getActivePlacements().stream()
            .map(Placement::groupId)
            .filter(
                groupId ->
                    Ids.isCell(groupId)
                        && Arrays.stream(shardIndexes)
                            .anyMatch(map.getCollectionOf(groupId)::hasShard))
            .toList();
    return Futures.forEach(
        caller.scheduler,
        labels,
        RowReader.MAX_SOURCE_COUNT,
        label ->
            RowReader.readRows(
                    caller,
                    RowSource.createAvailable(label),
                    shardIndexes,
                    List.of(),
                    page -> findInSurvivors(map.getCollectionOf(label), page.rows()))
                .exceptionallyCompose(
                    failure ->
                        isActive(label)
                            ? CompletableFuture.failedFuture(failure)
                            : Futures.createCompleted()));
  }

  private CompletableFuture<?> findInSurvivors(
      CollectionSpec collection, List<Insertion> pageRows) {
    Map<Long, List<Insertion>> rowsByGroupId =
        pageRows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> Ids.getShardGroupId(collection.findShardIndex(row.id()))));
    return caller.forEach(
        rowsByGroupId.entrySet(),
        entry ->
            caller.forEach(
                historiesByGroupId.getOrDefault(entry.getKey(), List.of()),
                history ->
                    RowReader.findRows(
                        caller,
                        history.source(),
                        entry.getValue(),
                        Insertion::id,
                        (rows, found) -> recordDifferences(history, rows, found))));
  }

  private void recordDifferences(History history, List<Insertion> rows, FoundRows found) {
    Map<Long, List<Row>> rowsById = found.rows().stream().collect(Collectors.groupingBy(Row::id));
    for (Insertion row : rows) {
      if (!history.openIds().contains(row.id())
          && rowsById.getOrDefault(row.id(), List.of()).stream()
              .noneMatch(other -> other.hasSameContent(row.toRow()))) {
        NavigableSet<Long> ids =
            differingIdsByGroupId.computeIfAbsent(
                history.source().groupId(), _ -> new TreeSet<>(Long::compareUnsigned));
        ids.add(row.id());
        if (ids.size() > MAX_ID_COUNT) {
          ids.pollLast();
        }
      }
    }
  }

  private boolean isActive(long label) {
    Placement placement = map.getPlacement(label);
    return placement != null && !placement.isRetired();
  }
}
