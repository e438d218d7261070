package dev.coppice.index;

import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The rows of a source, deleted or not, in the order of their unsigned ids. That of a segment takes
 * 12 bytes of heap per row from its first use, and the collector drops it when memory is short.
 *
 * @param keys the verified ids with their sign bits flipped, so that they ascend as signed values
 */
record IdOrder(long[] keys, int[] rows) {
  private static final Map<Segment, SoftReference<IdOrder>> ORDERS_BY_SEGMENT =
      Collections.synchronizedMap(new WeakHashMap<>());

  /**
   * Returns the order of a view's source. Thread-safe.
   *
   * @throws CorruptSegmentException if a row is damaged, and so could be at a wrong position
   */
  static IdOrder getOrder(RowView view) {
    if (!(view.source() instanceof Segment segment)) {
      return sortRows(view.source(), view.rowCount());
    }
    SoftReference<IdOrder> reference = ORDERS_BY_SEGMENT.get(segment);
    IdOrder order = reference == null ? null : reference.get();
    if (order == null) {
      order = sortRows(segment, view.rowCount());
      ORDERS_BY_SEGMENT.put(segment, new SoftReference<>(order));
    }
    return order;
  }

  private static IdOrder sortRows(RowSource source, int rowCount) {
    var verifier = new RowVerifier();
    long[] unsortedKeys = new long[rowCount];
    int[] rows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      unsortedKeys[row] = source.getId(row) ^ Long.MIN_VALUE;
      verifier.checkRow(source, row);
      rows[row] = row;
    }
    LongArrays.radixSortIndirect(rows, unsortedKeys, /* stable= */ false);
    long[] keys = new long[rowCount];
    Arrays.setAll(keys, index -> unsortedKeys[rows[index]]);
    return new IdOrder(keys, rows);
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
