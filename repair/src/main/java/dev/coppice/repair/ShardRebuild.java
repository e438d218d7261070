package dev.coppice.repair;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.RecoveryCall.Refill;
import dev.coppice.server.message.RecoveryResult.RefillConflicts;
import dev.coppice.server.message.RecoveryResult.RowPage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Fills new ID shards with their rows from all cells. Those rows cannot change meanwhile: the cells
 * refuse the writes of the lost shards' leaders, and no handoff is open.
 *
 * <p>An interrupted move has left two versions of its id. The higher one stays.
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

  private long rowCount;

  ShardRebuild(RepairCaller caller, CollectionSpec collection, long[] groupIds) {
    this.collection = collection;
    this.caller = caller;
    shardIndexes = Arrays.stream(groupIds).mapToInt(Ids::getShardIndex).sorted().toArray();
  }

  /** Yields the number of rows that were copied. The new shards must exist. */
  CompletableFuture<Long> run(Collection<Long> labels) {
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
                    this::copyPage))
        .thenCompose(_ -> caller.forEach(conflictsById.values(), this::resolveConflict))
        .thenCompose(_ -> caller.forEach(IntArrayList.wrap(shardIndexes), this::finishRefill))
        .thenApply(_ -> rowCount);
  }

  private CompletableFuture<?> copyPage(RowPage page) {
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
