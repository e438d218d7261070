package dev.coppice.repair;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.RetiredCells;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.repair.DeletedRows.Tombstone;
import dev.coppice.repair.RowHolder.Kind;
import dev.coppice.repair.RowHolder.Observation;
import dev.coppice.repair.RowHolder.Region;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryResult.CellSurvivor;
import dev.coppice.server.message.RecoveryResult.FoundRows;
import dev.coppice.server.message.RecoveryResult.OpenWrite;
import dev.coppice.server.message.RecoveryResult.ShardSurvivor;
import dev.coppice.server.message.Watermark;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest version of each point that belongs to a lost ID shard and to an orphaned leaf.
 * It reads the rows of every survivor, and looks each page up in the others that may know better,
 * so its memory does not grow with the number of rows. It drops the rows that a tombstone of any
 * present cell covers.
 */
final class SurvivorMerge {
  private static final PointChanges NO_CHANGES = new PointChanges(List.of(), List.of());

  private final RepairCaller caller;
  private final Ownership ownership;
  private final OrphanAssignment assignment;
  private final RoutingTree orphanTree;
  private final CollectionSpec collection;
  private final int[] shardIndexes;
  private final Function<List<Row>, CompletableFuture<?>> onRows;
  private final CellSurvivors cells;

  /** Each row is passed on by the first of these that has it. */
  private final Map<RowHolder, Integer> ranksByHolder = new LinkedHashMap<>();

  private final Map<Integer, List<RowHolder>> holdersByShardIndex = new TreeMap<>();
  private final Map<Integer, Watermark> shardWatermarks = new TreeMap<>();
  private final Map<Long, List<OpenWrite>> openWritesById = new TreeMap<>();

  private final DeletedRows deletedRows = new DeletedRows();

  /** The lost ID shards whose latest survivor may lack commits. */
  private final Set<Integer> incompleteShardIndexes = new HashSet<>();

  /** The replicas of cells that have every commit of their group. */
  private final Set<RowSource> completeSources = new HashSet<>();

  /** Whether a cell has retired before this run, and its tombstones with it. */
  private boolean hasRetiredCell;

  private final IdSample unconfirmedIds =
      new IdSample(
          "Points that no current replica confirms, and whose delete a cell may have forgotten");
  private final IdSample uncommittedIds =
      new IdSample(
          "Writes and deletes that have taken effect, although their ID shard may never have"
              + " committed them");

  /** {@code shardIndexes} are those of the lost ID shards, sorted. */
  SurvivorMerge(
      RepairCaller caller,
      CollectionSpec collection,
      Ownership ownership,
      OrphanAssignment assignment,
      int[] shardIndexes,
      Function<List<Row>, CompletableFuture<?>> onRows) {
    this.caller = caller;
    this.ownership = ownership;
    this.assignment = assignment;
    this.shardIndexes = shardIndexes;
    this.onRows = onRows;
    orphanTree =
        RoutingTree.create(ownership.getTree(collection).getDimension(), assignment.pathNodes());
    this.collection = collection;
    cells = new CellSurvivors(ownership.getTree(collection), collection);
  }

  /** Passes the selected rows to {@code onRows}, and yields the watermarks of the lost shards. */
  CompletableFuture<List<Watermark>> run(List<RowSource.Halted> survivors, Survey survey) {
    Set<Long> completeGroupIds = survey.getCompleteGroupIds();
    hasRetiredCell =
        streamRetiredLabels()
            .filter(collection::hasGroup)
            .anyMatch(label -> !LongArrayList.wrap(survey.getLostGroupIds()).contains(label));
    Arrays.stream(shardIndexes)
        .filter(index -> !completeGroupIds.contains(Ids.getShardGroupId(index)))
        .forEach(incompleteShardIndexes::add);
    Map<Long, List<RowSource.Halted>> survivorsByGroupId =
        survivors.stream()
            .filter(each -> collection.hasGroup(each.getGroupId()))
            .filter(each -> Ids.isCell(each.getGroupId()) || isLost(getShardIndex(each)))
            .sorted(RowSource.Halted.LOG_ORDER.reversed())
            .collect(
                Collectors.groupingBy(
                    RowSource.Halted::getGroupId, TreeMap::new, Collectors.toList()));
    return caller
        .forEach(
            survivorsByGroupId.values(), latestFirst -> addGroup(latestFirst, completeGroupIds))
        .thenCompose(_ -> readTombstones())
        .thenCompose(
            _ ->
                Futures.forEach(
                    caller.scheduler,
                    ranksByHolder.keySet(),
                    RowReader.MAX_SOURCE_COUNT,
                    this::readHolder))
        .thenCompose(_ -> forEachPage(List.copyOf(openWritesById.keySet()), this::mergeOpenWrites))
        .thenApply(_ -> mergeWatermarks());
  }

  private LongStream streamRetiredLabels() {
    ClusterMap map = caller.context.map();
    return Stream.concat(map.getRetiredCells().stream(), map.summarizeRetiredCells().stream())
        .flatMapToLong(RetiredCells::streamLabels);
  }

  /** Lists the ids whose state the survivors could not prove. Call it after {@link #run}. */
  void reportDoubts(Consumer<String> onStep) {
    Consumer<String> onLine =
        line ->
            onStep.accept(
                caller
                        .context
                        .map()
                        .getCollections()
                        .formatPrefix(Ids.getShardGroupId(shardIndexes[0]))
                    + line);
    unconfirmedIds.report(onLine);
    uncommittedIds.report(onLine);
  }

  /**
   * Of a cell it uses every replica, because a later one may have handed rows to a cell that has
   * none. Of an ID shard it uses the latest log, and the unfilled groups that have replaced it.
   */
  private CompletableFuture<?> addGroup(
      List<RowSource.Halted> latestFirst, Set<Long> completeGroupIds) {
    RowSource.Halted latest = latestFirst.getFirst();
    if (Ids.isCell(latest.getGroupId())) {
      boolean isComplete = completeGroupIds.contains(latest.getGroupId());
      return caller.forEach(
          latestFirst,
          survivor -> addCell(survivor.toSource(), isComplete && survivor.equals(latest)));
    }
    for (RowSource.Halted survivor : latestFirst) {
      RowSource source = survivor.toSource();
      if (survivor.survivor().hasAllRows()) {
        return RowReader.inspectSurvivor(caller, source, ShardSurvivor.class)
            .thenAccept(shard -> addFilledShard(source, shard));
      }
      addShard(source, List.of());
    }
    return Futures.createCompleted();
  }

  private CompletableFuture<?> addCell(RowSource source, boolean hasAllCommits) {
    if (hasAllCommits) {
      completeSources.add(source);
    }
    return RowReader.inspectSurvivor(caller, source, CellSurvivor.class)
        .thenAccept(
            cell -> {
              cells.addSurvivor(source, cell, hasAllCommits);
              ranksByHolder.put(cells.getAll().getLast(), ranksByHolder.size());
            });
  }

  private void addFilledShard(RowSource source, ShardSurvivor shard) {
    addShard(source, List.of(new Region(_ -> true, List.of(shard.watermark()))));
    shardWatermarks.put(shard.watermark().shardIndex(), shard.watermark());
    for (OpenWrite write : shard.openWrites()) {
      openWritesById.computeIfAbsent(write.id(), _ -> new ArrayList<>()).add(write);
    }
  }

  private void addShard(RowSource source, List<Region> regions) {
    var holder = new RowHolder(source, Kind.OTHER, collection, regions, NO_CHANGES);
    ranksByHolder.put(holder, ranksByHolder.size());
    holdersByShardIndex
        .computeIfAbsent(Ids.getShardIndex(source.groupId()), _ -> new ArrayList<>())
        .add(holder);
  }

  /** An available cell may have deleted a point before it gave that space to a lost one. */
  private CompletableFuture<Void> readTombstones() {
    if (incompleteShardIndexes.isEmpty()) {
      return Futures.createCompleted();
    }
    List<RowSource> sources =
        Stream.concat(
                cells.getAll().stream().map(holder -> holder.source),
                listAvailableLabels().stream().map(RowSource::createAvailable))
            .toList();
    return deletedRows.read(caller, sources, this::selectNeededTombstones);
  }

  private CompletableFuture<List<Tombstone>> selectNeededTombstones(List<Tombstone> tombstones) {
    var needed = new ArrayList<Tombstone>();
    var knownByShardIndex = new TreeMap<Integer, List<Tombstone>>();
    for (Tombstone tombstone : tombstones) {
      int shardIndex = findShardIndex(tombstone.id());
      Watermark watermark = shardWatermarks.get(shardIndex);
      if (!incompleteShardIndexes.contains(shardIndex)) {
        continue;
      }
      if (watermark == null
          || !watermark.isCompleted(tombstone.version())
          || openWritesById.containsKey(tombstone.id())) {
        needed.add(tombstone);
      } else {
        knownByShardIndex.computeIfAbsent(shardIndex, _ -> new ArrayList<>()).add(tombstone);
      }
    }
    // A shard's survivor that has seen a row, and lacks it, proves the delete by itself.
    return caller
        .forEach(
            knownByShardIndex.entrySet(),
            entry ->
                forEachPage(
                    entry.getValue(),
                    page ->
                        RowReader.findRows(
                            caller,
                            requireNonNull(holdersByShardIndex.get(entry.getKey()))
                                .getLast()
                                .source,
                            page,
                            Tombstone::id,
                            (answered, found) -> {
                              Set<Long> storedIds =
                                  found.rows().stream().map(Row::id).collect(Collectors.toSet());
                              answered.stream()
                                  .filter(each -> storedIds.contains(each.id()))
                                  .forEach(needed::add);
                            })))
        .thenApply(_ -> needed);
  }

  private List<Long> listAvailableLabels() {
    return ownership.getLeafIdsByLabel(collection).entrySet().stream()
        .filter(entry -> entry.getValue().length > 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<?> readHolder(RowHolder holder) {
    List<Row> unappliedRows =
        holder.getUnappliedRows().stream()
            .filter(row -> isLost(findShardIndex(row.id())) && isOrphan(row))
            .toList();
    return RowReader.readRows(
            caller,
            holder.source,
            shardIndexes,
            assignment.pathNodes(),
            page -> mergeRows(holder, page.rows().stream().map(Insertion::toRow).toList()))
        .thenCompose(_ -> forEachPage(unappliedRows, rows -> mergeRows(holder, rows)));
  }

  private CompletableFuture<?> mergeRows(RowHolder holder, List<Row> pageRows) {
    List<Row> rows =
        pageRows.stream()
            .filter(row -> !openWritesById.containsKey(row.id()) && !deletedRows.contains(row))
            .toList();
    var idsByHolder = new LinkedHashMap<RowHolder, LongLinkedOpenHashSet>();
    for (Row row : rows) {
      var holders =
          new ArrayList<>(
              cells.findHolders(collection.getRoutingVector(row.vector(), row.payload())));
      holders.addAll(holdersByShardIndex.getOrDefault(findShardIndex(row.id()), List.of()));
      holders.add(holder);
      holders.forEach(
          each ->
              idsByHolder.computeIfAbsent(each, _ -> new LongLinkedOpenHashSet()).add(row.id()));
    }
    var observationsById = new HashMap<Long, List<Observation>>();
    return caller
        .forEach(
            idsByHolder.entrySet(),
            entry ->
                observeHolder(
                    entry.getKey(), new LongArrayList(entry.getValue()), observationsById))
        .thenCompose(
            _ -> {
              var selectedRows = new ArrayList<Row>();
              for (Row row : rows) {
                List<Observation> observations = requireNonNull(observationsById.get(row.id()));
                if (isSelected(holder, row, observations)) {
                  selectedRows.add(row);
                  recordIfUnconfirmed(row, observations);
                }
              }
              return onRows.apply(selectedRows);
            });
  }

  private boolean isSelected(RowHolder holder, Row row, List<Observation> observations) {
    int rank = requireNonNull(ranksByHolder.get(holder));
    return RowSelection.isNewest(row, observations)
        && observations.stream()
            .noneMatch(
                other ->
                    other.hasRow(row) && requireNonNull(ranksByHolder.get(other.holder())) < rank);
  }

  /** These ids are few, and every cell may have a row that decides about them. */
  private CompletableFuture<?> mergeOpenWrites(List<Long> pageIds) {
    var observationsById = new HashMap<Long, List<Observation>>();
    List<RowHolder> holders =
        ranksByHolder.keySet().stream()
            .filter(holder -> !requireNonNull(holder.source.halted()).survivor().hasAllRows())
            .toList();

    return caller
        .forEach(holders, holder -> observeHolder(holder, pageIds, observationsById))
        .thenCompose(
            _ ->
                caller.forEach(
                    listAvailableLabels(), label -> observeCell(label, pageIds, observationsById)))
        .thenCompose(
            _ ->
                onRows.apply(
                    pageIds.stream()
                        .map(id -> selectOpenRow(id, observationsById.getOrDefault(id, List.of())))
                        .filter(Objects::nonNull)
                        .filter(this::isOrphan)
                        .toList()));
  }

  private @Nullable Row selectOpenRow(long id, List<Observation> observations) {
    List<OpenWrite> writes = requireNonNull(openWritesById.get(id));
    Row row =
        RowSelection.selectRow(
            writes, requireNonNull(shardWatermarks.get(findShardIndex(id))), observations);
    if (row != null && deletedRows.contains(row)) {
      return null;
    }
    Predicate<OpenWrite> isUnconfirmedResult =
        write ->
            row == null
                ? write.newRow() == null
                    && write.oldRow() != null
                    && isOrphan(write.oldRow())
                    && !deletedRows.contains(write.oldRow())
                : write.version() == row.version() && isOrphan(row) && !isInCell(row, observations);
    if (incompleteShardIndexes.contains(findShardIndex(id))
        && writes.stream().filter(write -> !write.isCommitted()).anyMatch(isUnconfirmedResult)) {
      uncommittedIds.add(id);
    } else if (row != null && isOrphan(row)) {
      recordIfUnconfirmed(row, observations);
    }
    return row;
  }

  /**
   * An outdated replica of a cell confirms nothing: the point may have moved to any other cell, and
   * been deleted there. It only shows that this replica has not applied such a delete.
   */
  private void recordIfUnconfirmed(Row row, List<Observation> observations) {
    Set<RowSource> sources =
        observations.stream()
            .filter(each -> each.hasRow(row))
            .map(each -> each.holder().source)
            .collect(Collectors.toSet());
    if (incompleteShardIndexes.contains(findShardIndex(row.id()))
        && Collections.disjoint(completeSources, sources)
        && (hasRetiredCell || !sources.containsAll(deletedRows.getTruncatedSources()))) {
      unconfirmedIds.add(row.id());
    }
  }

  private static boolean isInCell(Row row, List<Observation> observations) {
    return observations.stream()
        .anyMatch(each -> Ids.isCell(each.holder().source.groupId()) && each.hasRow(row));
  }

  private CompletableFuture<?> observeHolder(
      RowHolder holder, List<Long> ids, Map<Long, List<Observation>> observationsById) {
    return RowReader.findRows(
        caller,
        holder.source,
        ids,
        Long::longValue,
        (answeredIds, found) -> addObservations(holder, answeredIds, found, observationsById));
  }

  private CompletableFuture<?> observeCell(
      long label, List<Long> ids, Map<Long, List<Observation>> observationsById) {
    RowSource source = RowSource.createAvailable(label);
    return RowReader.findRows(
        caller,
        source,
        ids,
        Long::longValue,
        (answeredIds, found) -> {
          var region =
              new Region(
                  vector -> ownership.getTree(collection).findLeaf(vector).owner() == label,
                  found.watermarks());
          var holder =
              new RowHolder(source, Kind.AVAILABLE, collection, List.of(region), NO_CHANGES);
          addObservations(holder, answeredIds, found, observationsById);
        });
  }

  private static void addObservations(
      RowHolder holder,
      List<Long> ids,
      FoundRows found,
      Map<Long, List<Observation>> observationsById) {
    Map<Long, List<Row>> rowsById = found.rows().stream().collect(Collectors.groupingBy(Row::id));
    for (long id : ids) {
      addObservation(
          observationsById, id, holder.createObservation(id, rowsById.getOrDefault(id, List.of())));
    }
  }

  private static void addObservation(
      Map<Long, List<Observation>> observationsById, long id, Observation observation) {
    observationsById.computeIfAbsent(id, _ -> new ArrayList<>()).add(observation);
  }

  private List<Watermark> mergeWatermarks() {
    var watermarks = new TreeMap<Integer, Watermark>();
    ranksByHolder.keySet().stream()
        .flatMap(holder -> holder.getWatermarks().stream())
        .filter(mark -> isLost(mark.shardIndex()))
        .forEach(mark -> watermarks.merge(mark.shardIndex(), mark, Watermark::merge));
    return List.copyOf(watermarks.values());
  }

  private <T> CompletableFuture<Void> forEachPage(
      List<T> items, Function<List<T>, CompletableFuture<?>> task) {
    List<List<T>> pages =
        items.stream()
            .gather(Gatherers.<T>windowFixed(RowReader.getMaxIdCount(caller, collection)))
            .toList();
    return Futures.forEach(caller.scheduler, pages, 1, task);
  }

  private boolean isOrphan(Row row) {
    return orphanTree.findLeaf(collection.getRoutingVector(row.vector(), row.payload())).owner()
        != TreeNode.NO_OWNER;
  }

  private boolean isLost(int shardIndex) {
    return Arrays.binarySearch(shardIndexes, shardIndex) >= 0;
  }

  private int findShardIndex(long id) {
    return collection.findShardIndex(id);
  }

  private static int getShardIndex(RowSource.Halted survivor) {
    return Ids.getShardIndex(survivor.getGroupId());
  }
}
