package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.WriteBuffer;
import dev.coppice.payload.Fields;
import org.jspecify.annotations.Nullable;

/** A segment or write buffer within one store, with that store's deletions. */
final class StoreMember {
  /** With the default options: 2 MiB of payloads per flush, and 256 MiB per segment. */
  private static final int PAYLOAD_BYTES_PER_WEIGHT = 512;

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

  /** Returns whether this is a segment with payloads whose file has no column for some field. */
  boolean lacksColumns(Fields fields) {
    return source instanceof Segment segment
        && segment.getPayloadBytes() > 0
        && !segment.getColumns().getStoredFields().containsAll(fields.list());
  }

  int getLiveRowCount() {
    return source.getRowCount() - deletions.getCount();
  }

  /** Returns the {@linkplain #getWeight(RowSource, int) weight} of the live rows. */
  int getWeight() {
    return getWeight(source, getLiveRowCount());
  }

  /**
   * Returns what some rows of {@code source} count for against the limits of {@link StoreOptions}:
   * their number, or more if payloads are large, so that those limits also bound memory.
   */
  static int getWeight(RowSource source, int rowCount) {
    return Math.max(rowCount, Math.toIntExact(source.getPayloadBytes() / PAYLOAD_BYTES_PER_WEIGHT));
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
