package dev.coppice.server.recovery;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.server.idshard.ShardRecovery;
import dev.coppice.server.message.RecoveryResult.OpenWrite;
import dev.coppice.server.message.RecoveryResult.ShardSurvivor;
import dev.coppice.server.recovery.RowReader.DamagedSourceException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
  private static final int MAX_SOURCE_COUNT = 16;

  private final RecoveryCaller caller;
  private final Predicate<Row> hasLiveOwner;

  IntentReplay(RecoveryCaller caller, Predicate<Row> hasLiveOwner) {
    this.caller = caller;
    this.hasLiveOwner = hasLiveOwner;
  }

  /** Reads the latest survivor of each of {@code shardIds} on {@code nodes}. */
  CompletableFuture<Void> run(long[] shardIds, Collection<NodeRecord> nodes) {
    return RowReader.listSurvivors(caller, nodes)
        .thenCompose(
            survivors ->
                Futures.forEach(
                    caller.scheduler,
                    LongArrayList.wrap(shardIds),
                    MAX_SOURCE_COUNT,
                    groupId -> replayShard(groupId, survivors)));
  }

  private CompletableFuture<?> replayShard(long groupId, List<RowSource.Halted> survivors) {
    return survivors.stream()
        .filter(survivor -> survivor.getGroupId() == groupId)
        .max(RowSource.Halted.LOG_ORDER)
        .map(this::replaySurvivor)
        .orElseGet(Futures::createCompleted);
  }

  /**
   * Returns a bound on the versions that the shard assigned before its last rebuild. No watermark
   * need cover those.
   */
  private long getMinVersion(long groupId) {
    long placementVersion = requireNonNull(caller.context.map().getPlacement(groupId)).version();
    return ShardRecovery.createFirstVersion(
        Math.max(0, placementVersion - Rebuild.PLACEMENT_VERSION_GAP + 1));
  }

  private CompletableFuture<Void> replaySurvivor(RowSource.Halted survivor) {
    long minVersion = getMinVersion(survivor.getGroupId());
    return RowReader.inspectSurvivor(caller, survivor.toSource(), ShardSurvivor.class)
        .thenApply(ShardSurvivor::openWrites)
        .exceptionallyCompose(
            failure ->
                // The cells have every acknowledged write, so the rebuild goes on.
                CoppiceException.unwrapFailure(failure) instanceof DamagedSourceException
                    ? CompletableFuture.completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            writes ->
                caller.forEach(
                    writes.stream()
                        .filter(write -> write.isCommitted() && write.version() >= minVersion)
                        .toList(),
                    this::replayWrite));
  }

  private CompletableFuture<?> replayWrite(OpenWrite write) {
    Row newRow = write.newRow();
    Row row = newRow == null ? write.oldRow() : newRow;
    if (row == null || !hasLiveOwner.test(row)) {
      return Futures.createCompleted();
    }
    return newRow == null ? CellUpdater.deleteRow(caller, row) : CellUpdater.insertRow(caller, row);
  }
}
