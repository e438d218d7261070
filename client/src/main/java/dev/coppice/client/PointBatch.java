package dev.coppice.client;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** Ids with their vectors, which are concatenated in the same order. A delete has no vectors. */
public record PointBatch(long[] ids, float[] vectors) {
  static PointBatch createDelete(long[] ids) {
    return new PointBatch(ids, new float[0]);
  }

  /** Returns the components per row, which is 0 for a delete or an empty batch. */
  int getRowLength() {
    return ids.length == 0 ? 0 : vectors.length / ids.length;
  }

  /** Returns the index of the last row of each id, in increasing order. */
  IntList findLastRows() {
    var seenIds = new LongOpenHashSet(ids.length);
    var lastRows = new IntArrayList(ids.length);
    for (int row = ids.length - 1; row >= 0; row--) {
      if (seenIds.add(ids[row])) {
        lastRows.add(row);
      }
    }
    return IntArrayList.wrap(IntArrays.reverse(lastRows.toIntArray()));
  }

  /** Returns a copy of the given rows, in their order. */
  PointBatch selectRows(IntList rows) {
    int rowLength = getRowLength();
    var selected = new PointBatch(new long[rows.size()], new float[rows.size() * rowLength]);
    for (int index = 0; index < rows.size(); index++) {
      int row = rows.getInt(index);
      selected.ids[index] = ids[row];
      System.arraycopy(vectors, row * rowLength, selected.vectors, index * rowLength, rowLength);
    }
    return selected;
  }
}
