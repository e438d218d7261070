package dev.coppice.server.idshard;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.message.ImportMessage.ImportPart;
import org.jspecify.annotations.Nullable;

/**
 * The part of an ID shard's state that exists while an import fences it. The shard then accepts no
 * write. Its imported rows are <em>staged</em>, and hidden, until the import is committed.
 */
public final class ShardImport {
  /**
   * The stored form of everything but the staged rows.
   *
   * @param positions for each importer, the end of its last part
   */
  record Image(long importId, boolean isCommitted, long partCount, long[] positions) {}

  private final long importId;
  private final long[] positions;
  private final PointStore stagedRows;
  private long partCount;
  private boolean isCommitted;

  ShardImport(Image image, PointStore stagedRows) {
    this.stagedRows = stagedRows;
    importId = image.importId();
    isCommitted = image.isCommitted();
    partCount = image.partCount();
    positions = image.positions().clone();
  }

  static ShardImport create(BulkImport state, PointStore stagedRows) {
    return new ShardImport(
        new Image(state.id(), false, 0, new long[state.importerCount()]), stagedRows);
  }

  public long getImportId() {
    return importId;
  }

  /** Returns whether the shard has its final rows, which the cells may still lack. */
  public boolean isCommitted() {
    return isCommitted;
  }

  public long getPartCount() {
    return partCount;
  }

  public int getImporterCount() {
    return positions.length;
  }

  /** Returns up to which position the shard has the rows of an importer. */
  public long getPosition(int importerIndex) {
    return positions[importerIndex];
  }

  public PointStore getStagedRows() {
    return stagedRows;
  }

  Image save() {
    return new Image(importId, isCommitted, partCount, positions.clone());
  }

  /** Returns whether the step has taken effect. All imported rows have {@code version}. */
  boolean applyStep(ImportStep step, @Nullable PointStore partRows, long version) {
    ImportPart part = step.part();
    boolean hasRows = part.chunkCount() > 0;
    if (isCommitted || part.importId() != importId || (hasRows && step.partCount() != partCount)) {
      return false;
    }
    for (long id : step.replacedIds()) {
      stagedRows.remove(id, version);
    }
    if (step.isLast()) {
      if (partRows != null) {
        stagedRows.absorb(partRows);
      }
      positions[part.importerIndex()] =
          Math.max(positions[part.importerIndex()], part.endPosition());
      partCount += hasRows ? 1 : 0;
    }
    return true;
  }

  void commitRows(PointStore rows) {
    rows.absorb(stagedRows);
    isCommitted = true;
  }
}
