package dev.coppice.server.cell;

import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.RecoveryResult.Tombstones;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * The latest deletes that a cell has applied. Only a repair reads them. A watermark proves a delete
 * only together with the cell's region, which handoffs, rebuilds and dropped balls change.
 */
final class TombstoneLog {
  /** Bounds the heap and each checkpoint of a replica, at 16 bytes per tombstone. */
  static final int MAX_COUNT = 20_480;

  static final int DROP_COUNT = 4096;

  private final LongArrayList ids;
  private final LongArrayList versions;
  private boolean isComplete;

  TombstoneLog(Tombstones image) {
    ids = new LongArrayList(image.ids());
    versions = new LongArrayList(image.versions());
    isComplete = image.isComplete();
  }

  /** Skips the removals of overwritten and moved rows, whose new rows supersede them. */
  void addDeletes(PointChanges changes) {
    if (changes.removals().isEmpty()) {
      return;
    }
    var insertedIds = new LongOpenHashSet(changes.insertions().size());
    changes.insertions().forEach(insertion -> insertedIds.add(insertion.id()));
    for (PointChanges.Removal removal : changes.removals()) {
      if (removal.departure() == null && !insertedIds.contains(removal.id())) {
        if (ids.size() == MAX_COUNT) {
          ids.removeElements(0, DROP_COUNT);
          versions.removeElements(0, DROP_COUNT);
          isComplete = false;
        }
        ids.add(removal.id());
        versions.add(removal.version());
      }
    }
  }

  Tombstones save() {
    return new Tombstones(ids.toLongArray(), versions.toLongArray(), isComplete);
  }
}
