package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/**
 * Rows of a source in the order of their unsigned ids. That of a whole segment takes 12 bytes of
 * heap per row from its first use, and the collector drops it when memory is short.
 *
 * @param keys the verified ids with their sign bits flipped, so that they ascend as signed values
 */
record IdOrder(long[] keys, int[] rows) {
  /** A view that has less than this fraction of its rows sorts just those, each time. */
  private static final int SPARSE_VIEW_DIVISOR = 64;

  private static final Map<Segment, SoftReference<IdOrder>> ORDERS_BY_SEGMENT =
      Collections.synchronizedMap(new WeakHashMap<>());

  /**
   * Returns an order that includes the live rows of {@code view}. Thread-safe.
   *
   * @throws CorruptSegmentException if a row is damaged, and so could be at a wrong position
   */
  static IdOrder getOrder(RowView view) {
    if (!(view.source() instanceof Segment segment)
        || view.getLiveRowCount() < view.rowCount() / SPARSE_VIEW_DIVISOR) {
      return sortLiveRows(view);
    }
    SoftReference<IdOrder> reference = ORDERS_BY_SEGMENT.get(segment);
    IdOrder order = reference == null ? null : reference.get();
    if (order == null) {
      order = sortLiveRows(new RowView(segment, view.rowCount(), new DeletionBitmap()));
      ORDERS_BY_SEGMENT.put(segment, new SoftReference<>(order));
    }
    return order;
  }

  private static IdOrder sortLiveRows(RowView view) {
    var verifier = new RowVerifier();
    long[] keys = new long[view.getLiveRowCount()];
    int[] rows = new int[keys.length];
    for (int index = 0, row = -1; index < keys.length; index++) {
      row = view.findLiveRow(row + 1);
      keys[index] = view.source().getId(row) ^ Long.MIN_VALUE;
      rows[index] = row;
      verifier.checkRow(view.source(), row);
    }
    int[] order = IntStream.range(0, keys.length).toArray();
    LongArrays.radixSortIndirect(order, keys, /* stable= */ false);
    return new IdOrder(
        Arrays.stream(order).mapToLong(index -> keys[index]).toArray(),
        Arrays.stream(order).map(index -> rows[index]).toArray());
  }

  /** Returns the first position whose id is at least {@code id}. */
  int findPosition(long id) {
    long key = id ^ Long.MIN_VALUE;
    int position = Arrays.binarySearch(keys, key);
    // A buffer can have several versions of an id.
    while (position > 0 && keys[position - 1] == key) {
      position--;
    }
    return position < 0 ? -position - 1 : position;
  }
}
