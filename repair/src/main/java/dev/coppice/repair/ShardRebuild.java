package dev.coppice.repair;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.repair.RowReader.DamagedSourceException;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.RecoveryCall.Refill;
import dev.coppice.server.message.RecoveryResult.RefillConflicts;
import dev.coppice.server.message.RecoveryResult.RowPage;
import dev.coppice.server.message.Watermark;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Fills new ID shards with their rows from all cells. Those rows cannot change meanwhile: the cells
 * refuse the writes of the lost shards' leaders, and no handoff is open.
 *
 * <p>An interrupted move has left two versions of its id. The higher one stays. While the cells
 * copy a committed import, only the survivors of a shard have the rest of its rows.
 */
final class ShardRebuild {
  /** Only a shard whose logs have diverged can have assigned one version to two contents. */
  private static final Comparator<Row> OLDEST_FIRST =
      Comparator.comparingLong(Row::version)
          .thenComparing(Row::vector, Arrays::compare)
          .thenComparing(Row::payload, Arrays::compare);

  private final RepairCaller caller;
  private final CollectionSpec collection;
  private final int[] shardIndexes;

  /** The versions of each id that has several. */
  private final Map<Long, NavigableSet<Row>> conflictsById = new TreeMap<>();

  private final Map<Long, List<Watermark>> watermarksByLabel = new HashMap<>();
  private long rowCount;

  ShardRebuild(RepairCaller caller, CollectionSpec collection, long[] groupIds) {
    this.collection = collection;
    this.caller = caller;
    shardIndexes = Arrays.stream(groupIds).mapToInt(Ids::getShardIndex).sorted().toArray();
  }

  /** Yields the number of rows that were copied. The new shards must exist. */
  CompletableFuture<Long> run(
      Collection<Long> labels, Ownership ownership, Collection<NodeRecord> nodes) {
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
                    page -> copyPage(label, page)))
        .thenCompose(_ -> caller.forEach(conflictsById.values(), this::resolveConflict))
        .thenCompose(_ -> copyImportedRows(ownership, nodes))
        .thenCompose(_ -> caller.forEach(IntArrayList.wrap(shardIndexes), this::finishRefill))
        .thenApply(_ -> rowCount);
  }

  private CompletableFuture<?> copyPage(long label, RowPage page) {
    watermarksByLabel.computeIfAbsent(label, _ -> new ArrayList<>()).addAll(page.watermarks());
    rowCount += page.rows().size();
    var rowsByShard = new TreeMap<Integer, List<Insertion>>();
    for (Insertion row : page.rows()) {
      int shardIndex = collection.findShardIndex(row.id());
      rowsByShard.computeIfAbsent(shardIndex, _ -> new ArrayList<>()).add(row);
    }
    return caller.forEach(
        rowsByShard.entrySet(),
        entry ->
            refillShard(entry.getKey(), new PointChanges(entry.getValue(), List.of()), 0)
                .thenAccept(storedRows -> recordConflicts(storedRows, entry.getValue())));
  }

  private CompletableFuture<Void> copyImportedRows(
      Ownership ownership, Collection<NodeRecord> nodes) {
    BulkImport state = caller.context.map().getCollections().getRecord(collection.id()).getImport();
    if (state.stage() != BulkImport.Stage.FILLING) {
      return Futures.createCompleted();
    }
    Predicate<Insertion> isAwaited = createAwaitedRowFilter(ownership);
    return RowReader.listSurvivors(caller, nodes)
        .thenCompose(
            survivors ->
                Futures.forEach(
                    caller.scheduler,
                    IntArrayList.wrap(shardIndexes),
                    RowReader.MAX_SOURCE_COUNT,
                    shardIndex -> copySurvivors(shardIndex, survivors, isAwaited)));
  }

  /**
   * Selects the rows that their cell has yet to copy. A fill and each removal leave a watermark,
   * and a cell that this run has rebuilt already has its rows from the survivors.
   */
  private Predicate<Insertion> createAwaitedRowFilter(Ownership ownership) {
    RoutingTree tree = ownership.getTree(collection);
    var watermarksByLeafId = new HashMap<Long, List<Watermark>>();
    ownership
        .getLeafIdsByLabel(collection)
        .forEach(
            (label, leafIds) ->
                Arrays.stream(leafIds)
                    .forEach(
                        leafId -> watermarksByLeafId.put(leafId, watermarksByLabel.get(label))));
    return row -> {
      List<Watermark> watermarks =
          watermarksByLeafId.get(
              tree.findLeaf(collection.getRoutingVector(row.vector(), row.payload())).id());
      int shardIndex = collection.findShardIndex(row.id());
      return watermarks != null
          && watermarks.stream()
              .noneMatch(
                  mark -> mark.shardIndex() == shardIndex && mark.isCompleted(row.version()));
    };
  }

  /**
   * Reads each survivor with the latest log, because they may have applied different parts of it.
   * The new shard keeps the first row that it gets for an id.
   */
  private CompletableFuture<?> copySurvivors(
      int shardIndex, List<RowSource.Halted> survivors, Predicate<Insertion> isAwaited) {
    List<RowSource.Halted> filled =
        survivors.stream()
            .filter(each -> each.getGroupId() == Ids.getShardGroupId(shardIndex))
            .filter(each -> each.survivor().hasAllRows())
            .toList();
    List<RowSource.Halted> latest =
        filled.stream().filter(each -> filled.stream().allMatch(each::includesLog)).toList();
    var damaged = new ArrayList<RowSource.Halted>();
    return Futures.forEach(
        caller.scheduler,
        latest,
        1,
        survivor ->
            RowReader.readRows(
                    caller,
                    survivor.toSource(),
                    new int[] {shardIndex},
                    List.of(),
                    page ->
                        refillShard(
                            shardIndex,
                            new PointChanges(
                                page.rows().stream().filter(isAwaited).toList(), List.of()),
                            0))
                .exceptionallyCompose(
                    failure -> {
                      damaged.add(survivor);
                      return CoppiceException.unwrapFailure(failure)
                                  instanceof DamagedSourceException
                              && damaged.size() < latest.size()
                          ? Futures.createCompleted()
                          : CompletableFuture.failedFuture(failure);
                    }));
  }

  private void recordConflicts(List<Row> storedRows, List<Insertion> sentRows) {
    for (Row row : storedRows) {
      conflictsById.computeIfAbsent(row.id(), _ -> new TreeSet<>(OLDEST_FIRST)).add(row);
    }
    for (Insertion row : sentRows) {
      NavigableSet<Row> versions = conflictsById.get(row.id());
      if (versions != null) {
        versions.add(row.toRow());
      }
    }
  }

  private CompletableFuture<?> resolveConflict(NavigableSet<Row> versions) {
    Row newest = versions.last();
    Collection<Row> olderRows = versions.headSet(newest, false);
    var changes =
        new PointChanges(
            List.of(new Insertion(newest, 0)),
            olderRows.stream().map(row -> new Removal(row.id(), row.version(), 0, null)).toList());
    return refillShard(collection.findShardIndex(newest.id()), changes, 0)
        .thenCompose(
            _ ->
                caller.forEach(
                    olderRows, row -> CellUpdater.removeRow(caller, collection, row, newest)));
  }

  /** Until this entry a shard has no version, so no later repair takes it for complete. */
  private CompletableFuture<?> finishRefill(int shardIndex) {
    Placement placement =
        requireNonNull(caller.context.map().getPlacement(Ids.getShardGroupId(shardIndex)));
    long maxVersion = ShardRepair.createFirstVersion(placement.version());
    return refillShard(shardIndex, new PointChanges(List.of(), List.of()), maxVersion);
  }

  private CompletableFuture<List<Row>> refillShard(
      int shardIndex, PointChanges changes, long maxVersion) {
    long groupId = Ids.getShardGroupId(shardIndex);
    return caller
        .callLeader(groupId, new Refill(changes, maxVersion))
        .thenApply(
            outcome ->
                RepairCaller.getResult(
                        outcome.reply(), RefillConflicts.class, Ids.formatGroup(groupId))
                    .storedRows());
  }
}
