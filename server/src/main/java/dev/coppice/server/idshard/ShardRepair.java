package dev.coppice.server.idshard;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryCall.Refill;
import dev.coppice.server.message.RecoveryResult.OpenWrite;
import dev.coppice.server.message.RecoveryResult.RefillConflicts;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.ForeignEntryException;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a repair reads from an ID shard, and writes to a new one. */
public final class ShardRepair {
  /** A rebuilt shard's versions start at its placement version shifted by this. */
  private static final int FIRST_VERSION_SHIFT = 40;

  private ShardRepair() {}

  /**
   * Returns a version above all that the groups before {@code placementVersion} can have assigned,
   * so that no replica of those takes a later write for one that it has seen.
   */
  public static long createFirstVersion(long placementVersion) {
    return placementVersion << FIRST_VERSION_SHIFT;
  }

  /**
   * Returns whether the shard is known to have all its rows. The last entry of a refill gives a
   * rebuilt shard its first version. Release 0.5.0 has no such entry, so only a later batch shows
   * that its refill has ended.
   *
   * @param minReplacementVersion 0 unless the shard was rebuilt; then at most the placement version
   *     of its last rebuild, and above that of any earlier one
   */
  public static boolean isFilled(IdShard shard, long minReplacementVersion) {
    return shard.getLastVersion() >= createFirstVersion(minReplacementVersion)
        || shard.getSessions().hasRecordedBatch();
  }

  /** Returns a counter of the writes that have changed a point. */
  public static long getWriteCount(IdShard shard) {
    return shard.getLastVersion() & ((1L << FIRST_VERSION_SHIFT) - 1);
  }

  /**
   * Returns the stores of a halted shard, without the rows of an import that {@code lastImport}
   * does not show as committed.
   */
  public static List<PointStore> listCommittedStores(IdShard shard, BulkImport lastImport) {
    ShardImport fence = shard.getImport();
    if (fence == null) {
      return shard.getStores();
    }
    // The shard was empty at the fence, and has accepted no write since.
    boolean isCommitted =
        fence.getImportId() == lastImport.id()
            ? !lastImport.canAbort() && !lastImport.isAborted()
            : fence.isCommitted();
    return isCommitted ? shard.getStores() : List.of();
  }

  public static boolean isRefill(byte[] command) {
    return ShardBatch.CODEC.decode(command).refill() != null;
  }

  /**
   * Returns the open intents, and then those of {@code commands}, which the shard does not apply.
   */
  public static List<OpenWrite> findOpenWrites(
      NodeContext context, IdShard shard, List<byte[]> commands) {
    var writes = new ArrayList<OpenWrite>();
    shard.getOpenIntents().forEach(intent -> writes.add(createOpenWrite(intent, true)));
    var copy =
        new IdShard(
            context, shard.getCollection(), shard.getShardIndex(), shard.saveMetadata(), List.of());
    try {
      commands.stream()
          .flatMapToLong(command -> Arrays.stream(shard.findLookupIds(command)))
          .mapToObj(shard.getRows()::find)
          .filter(Objects::nonNull)
          .forEach(copy.getRows()::insert);
      copy.setIntentListener(intent -> writes.add(createOpenWrite(intent, false)));
      commands.forEach(command -> copy.apply(0, command));
    } catch (ForeignEntryException _) {
      // The remaining commands are from another history.
    } finally {
      copy.close();
    }
    return writes;
  }

  private static OpenWrite createOpenWrite(Intent intent, boolean isCommitted) {
    return new OpenWrite(
        intent.id(), intent.version(), intent.getOldRow(), intent.getNewRow(), isCommitted);
  }

  /** Returns the watermark of all versions that the shard has assigned. */
  public static Watermark createWatermark(IdShard shard) {
    return shard.createWatermark(shard.getLastVersion());
  }

  /** Returns the new row of each open intent that moves a point out of {@code region}. */
  public static List<Row> findOpenMoves(IdShard shard, Predicate<float[]> region) {
    var moves = new ArrayList<Row>();
    for (Intent intent : shard.getOpenIntents()) {
      float[] oldVector = intent.oldVector();
      float[] newVector = intent.newVector();
      if (oldVector != null
          && newVector != null
          && region.test(shard.getCollection().getRoutingVector(oldVector, intent.oldPayload()))
          && !region.test(shard.getCollection().getRoutingVector(newVector, intent.newPayload()))) {
        moves.add(requireNonNull(intent.getNewRow()));
      }
    }
    return moves;
  }

  public static byte[] encodeCommand(Refill refill, @Nullable CollectionRecord record) {
    return ShardBatch.CODEC.encode(new ShardBatch(0, new long[0], List.of(), refill, record));
  }

  /** Applies {@code changes}, and replies with the stored rows that differ from an insertion. */
  static Message applyRefill(PointChanges changes, PointStore rows) {
    changes.removals().forEach(removal -> rows.remove(removal.id(), removal.version()));
    var conflicts = new ArrayList<Row>();
    for (Insertion insertion : changes.insertions()) {
      Row stored = rows.find(insertion.id());
      if (stored == null) {
        rows.insert(insertion.toRow());
      } else if (stored.version() != insertion.version()
          || !stored.hasSameContent(insertion.toRow())) {
        conflicts.add(stored);
      }
    }
    return new RecoveryReply(new RefillConflicts(conflicts));
  }
}
