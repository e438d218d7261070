package dev.coppice.index;

import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import java.util.List;

/** Iterates over the rows of a snapshot, until that snapshot is released. Not thread-safe. */
public final class RowCursor {
  private final List<RowView> views;
  private final RowVerifier verifier = new RowVerifier();
  private int viewIndex;
  private int row = -1;

  RowCursor(List<RowView> views) {
    this.views = views;
  }

  /** Advances to the next row; returns false at the end. */
  public boolean next() {
    for (; viewIndex < views.size(); viewIndex++) {
      RowView view = views.get(viewIndex);
      row = view.findLiveRow(row + 1);
      if (row < view.rowCount()) {
        return true;
      }
      row = -1;
    }
    return false;
  }

  /**
   * Moves to the row at {@code position}, which is below {@link Snapshot#getEndPosition}. Returns
   * false if that row is removed.
   */
  public boolean seek(long position) {
    long remaining = position;
    for (viewIndex = 0; remaining >= views.get(viewIndex).rowCount(); viewIndex++) {
      remaining -= views.get(viewIndex).rowCount();
    }
    row = (int) remaining;
    return !views.get(viewIndex).deletions().contains(row);
  }

  /** Returns the id of the current row. */
  public long getId() {
    return getSource().getId(row);
  }

  /** Returns the version of the current row. */
  public long getVersion() {
    return getSource().getVersion(row);
  }

  /**
   * Copies the vector of the current row to {@code target} at {@code offset}.
   *
   * @throws CorruptSegmentException if the row fails its checksum
   */
  public void copyVector(float[] target, int offset) {
    verifier.copyVector(getSource(), row, target, offset);
  }

  /**
   * Returns the payload of the current row, which the caller must not modify.
   *
   * @throws CorruptSegmentException if it fails its checksum
   */
  public byte[] getPayload() {
    return RowVerifier.readPayload(getSource(), row);
  }

  private RowSource getSource() {
    if (row < 0) {
      throw new IllegalStateException("the cursor has no current row");
    }
    return views.get(viewIndex).source();
  }
}
