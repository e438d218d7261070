package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.WriteBuffer;
import org.jspecify.annotations.Nullable;

/** A segment or write buffer within one store, with that store's deletions. */
final class StoreMember {
  final RowSource source;
  final DeletionBitmap deletions;
  private @Nullable RowView lastView;

  StoreMember(RowSource source, DeletionBitmap deletions) {
    this.source = source;
    this.deletions = deletions;
  }

  boolean isBuffer() {
    return source instanceof WriteBuffer;
  }

  boolean hasCodes() {
    return source.getPartCount() > 0;
  }

  int getLiveRowCount() {
    return source.getRowCount() - deletions.getCount();
  }

  /** Returns an immutable view of the current rows. */
  RowView getView() {
    RowView view = lastView;
    // Rows are only appended and deletions only added, so equal counts mean equal contents.
    if (view == null
        || view.rowCount() != source.getRowCount()
        || view.deletions().getCount() != deletions.getCount()) {
      view = new RowView(source, source.getRowCount(), deletions.copy());
      lastView = view;
    }
    return view;
  }
}
