package dev.coppice.repair;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.server.message.RecoveryResult.OpenWrite;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.GroupReplacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Applies the committed open intents of lost ID shards to the live cells, as their next leaders
 * would have. Such a write is not acknowledged, but a get may have returned it. The cells'
 * watermarks refuse it if it was completed and overwritten, and {@link ShardRebuild} removes the
 * old row of an upsert.
 */
final class IntentReplay {
  private final RepairCaller caller;
  private final CollectionSpec collection;
  private final Predicate<Row> hasLiveOwner;

  IntentReplay(RepairCaller caller, CollectionSpec collection, Predicate<Row> hasLiveOwner) {
    this.collection = collection;
    this.caller = caller;
    this.hasLiveOwner = hasLiveOwner;
  }

  /** Reads the survivors of each of {@code shardIds} on {@code nodes}. */
  CompletableFuture<Void> run(long[] shardIds, Collection<NodeRecord> nodes) {
    return RowReader.listSurvivors(caller, nodes)
        .thenCompose(
            survivors ->
                Futures.forEach(
                    caller.scheduler,
                    LongArrayList.wrap(shardIds),
                    RowReader.MAX_SOURCE_COUNT,
                    groupId -> replayShard(groupId, survivors)));
  }

  /**
   * Replays every survivor of the latest Raft group, because the latest log need not know of the
   * latest commit. An earlier group's intents were replayed before its replacement, and no
   * watermark need cover them.
   */
  private CompletableFuture<?> replayShard(long groupId, List<RowSource.Halted> survivors) {
    List<RowSource.Halted> latestFirst =
        survivors.stream()
            .filter(survivor -> survivor.getGroupId() == groupId)
            .sorted(RowSource.Halted.LOG_ORDER.reversed())
            .toList();
    var watermarks = new ArrayList<Watermark>();
    return Futures.forEach(
        caller.scheduler,
        latestFirst.stream()
            .filter(
                each ->
                    !GroupReplacer.isReplaced(
                        each.survivor().lastTerm(), latestFirst.getFirst().survivor().lastTerm()))
            .toList(),
        1,
        survivor -> replaySurvivor(survivor, watermarks));
  }

  /** Adds to {@code watermarks}, and skips the intents that one of them shows as completed. */
  private CompletableFuture<Void> replaySurvivor(
      RowSource.Halted survivor, List<Watermark> watermarks) {

    Predicate<OpenWrite> isOpen =
        write -> watermarks.stream().noneMatch(watermark -> watermark.isCompleted(write.version()));
    return RowReader.inspectCommittedState(caller, survivor.toSource())
        .thenCompose(
            state -> {
              watermarks.add(state.watermark());
              return caller.forEach(
                  state.openWrites().stream().filter(isOpen).toList(), this::replayWrite);
            });
  }

  private CompletableFuture<?> replayWrite(OpenWrite write) {
    Row newRow = write.newRow();
    Row row = newRow == null ? write.oldRow() : newRow;
    if (row == null || !hasLiveOwner.test(row)) {
      return Futures.createCompleted();
    }
    return newRow == null
        ? CellUpdater.deleteRow(caller, collection, row, write.version())
        : CellUpdater.insertRow(caller, collection, row);
  }
}
