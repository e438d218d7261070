package dev.coppice.index.filter;

import dev.coppice.index.column.DamagedDataException;
import dev.coppice.index.segment.RowChecksum;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Matches the rows of a sorted list. */
record RowListMatcher(int[] rows) implements Matcher {
  /** Looks up {@code ids} in the id index of a segment. */
  static Matcher findIds(RowView view, Segment segment, long[] ids) {
    var rows = new IntArrayList();
    var checksum = new RowChecksum();
    for (long id : ids) {
      // A point that is moving has two versions.
      int row = segment.findRow(id, Long.MAX_VALUE, view.deletions(), checksum);
      while (row >= 0) {
        rows.add(row);
        row = segment.findRow(id, segment.getVersion(row) - 1, view.deletions(), checksum);
      }
      if (row == RowSource.DAMAGED) {
        throw new DamagedDataException("the lookup of id=" + Long.toUnsignedString(id));
      }
    }
    return rows.isEmpty()
        ? Constant.NONE
        : new RowListMatcher(rows.intStream().sorted().distinct().toArray());
  }

  @Override
  public long getMaxCount() {
    return rows.length;
  }

  @Override
  public void retainMatches(long[] words, int from, int to) {
    int index = Arrays.binarySearch(rows, from * Long.SIZE);
    index = index < 0 ? -index - 1 : index;
    for (int word = from; word < to; word++) {
      long matches = 0;
      for (; index < rows.length && rows[index] >>> 6 == word; index++) {
        matches |= 1L << rows[index];
      }
      words[word] &= matches;
    }
  }
}
