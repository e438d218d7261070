package dev.coppice.repair;

import dev.coppice.index.Row;
import dev.coppice.server.message.RecoveryResult.Tombstones;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The tombstones of all present cells, halted or not, that a {@link SurvivorMerge} needs. */
final class DeletedRows {
  /** Says that the row of {@code id} with {@code version} was deleted, and so each earlier one. */
  record Tombstone(long id, long version) {}

  private final Long2LongMap versionsById = new Long2LongOpenHashMap();
  private final Set<RowSource> truncatedSources = new HashSet<>();

  /**
   * {@code selectNeeded} keeps the memory from growing with the deletes that an ID shard proves.
   */
  CompletableFuture<Void> read(
      RepairCaller caller,
      List<RowSource> cells,
      Function<List<Tombstone>, CompletableFuture<List<Tombstone>>> selectNeeded) {
    return Futures.forEach(
        caller.scheduler,
        cells,
        RowReader.MAX_SOURCE_COUNT,
        cell ->
            RowReader.readTombstones(caller, cell)
                .thenCompose(
                    tombstones -> {
                      if (!tombstones.isComplete()) {
                        truncatedSources.add(cell);
                      }
                      return selectNeeded.apply(toList(tombstones));
                    })
                .thenAccept(
                    needed ->
                        needed.forEach(
                            each -> versionsById.mergeLong(each.id(), each.version(), Math::max))));
  }

  boolean contains(Row row) {
    return versionsById.getOrDefault(row.id(), -1L) >= row.version();
  }

  /** Returns the replicas that lack the tombstones of some deletes that they have applied. */
  Set<RowSource> getTruncatedSources() {
    return truncatedSources;
  }

  private static List<Tombstone> toList(Tombstones tombstones) {
    return IntStream.range(0, tombstones.ids().length)
        .mapToObj(index -> new Tombstone(tombstones.ids()[index], tombstones.versions()[index]))
        .toList();
  }
}
