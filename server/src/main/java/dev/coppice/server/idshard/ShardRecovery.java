package dev.coppice.server.idshard;

import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.NodeMessage.RecoveryReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryCall.Refill;
import dev.coppice.server.message.RecoveryResult.RefillConflicts;
import dev.coppice.server.message.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** What a recovery reads from an ID shard, and writes to a new one. */
public final class ShardRecovery {
  private ShardRecovery() {}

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
          && region.test(oldVector)
          && !region.test(newVector)) {
        moves.add(new Row(intent.id(), intent.version(), newVector));
      }
    }
    return moves;
  }

  public static byte[] encodeCommand(Refill refill) {
    return ShardBatch.CODEC.encode(new ShardBatch(0, new long[0], List.of(), refill));
  }

  /** Applies {@code changes}, and replies with the stored rows that differ from an insertion. */
  static Message applyRefill(PointChanges changes, PointStore rows) {
    changes.removals().forEach(removal -> rows.remove(removal.id(), removal.version()));
    var conflicts = new ArrayList<Row>();
    for (Insertion insertion : changes.insertions()) {
      Row stored = rows.find(insertion.id());
      if (stored == null) {
        rows.insert(insertion.id(), insertion.version(), insertion.vector(), 0);
      } else if (stored.version() != insertion.version()
          || !Arrays.equals(stored.vector(), insertion.vector())) {
        conflicts.add(stored);
      }
    }
    return new RecoveryReply(new RefillConflicts(conflicts));
  }
}
