package dev.coppice.server.cell;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Finds the writes that a cell's leader must not propose, because a watermark has their version as
 * completed. Their sender is a deposed leader of the ID shard, or the shard has been rolled back.
 *
 * <p>The filter lasts for one term. It knows the applied watermarks and those of every proposal, so
 * an insertion that passes it is never ignored when its entry is applied. A watermark is a
 * committed fact of its ID shard, and so holds even if its proposal fails.
 */
final class WatermarkFilter {
  private final NodeContext context;
  private final CollectionSpec collection;
  private final WatermarkTable watermarks = new WatermarkTable();

  WatermarkFilter(
      NodeContext context, CollectionSpec collection, List<Watermark> appliedWatermarks) {
    this.context = context;
    this.collection = collection;
    watermarks.merge(appliedWatermarks);
  }

  /** Call it before the leader proposes an entry that has {@code proposedWatermarks}. */
  void addWatermarks(List<Watermark> proposedWatermarks) {
    watermarks.merge(proposedWatermarks);
  }

  /** Returns the ids of which neither the insertion nor the removal may take effect. */
  LongSet findFencedIds(CellWrite write) {
    var fencedIds = new LongLinkedOpenHashSet();
    for (Insertion insertion : write.changes().insertions()) {
      if (isCompleted(insertion.id(), insertion.version())) {
        context.counters().increment(Counter.INSERTIONS_FENCED);
        fencedIds.add(insertion.id());
      }
    }
    long[] intentVersions = write.removalIntentVersions();
    for (int index = 0; index < intentVersions.length; index++) {
      long id = write.changes().removals().get(index).id();
      if (isCompleted(id, intentVersions[index])) {
        fencedIds.add(id);
      }
    }
    return fencedIds;
  }

  private boolean isCompleted(long id, long version) {
    return watermarks.isCompleted(collection.findShardIndex(id), version);
  }
}
