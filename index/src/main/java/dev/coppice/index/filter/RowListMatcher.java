package dev.coppice.index.filter;

import dev.coppice.index.column.DamagedDataException;
import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowChecksum;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Matches the distinct rows of a list. */
public final class RowListMatcher extends ListingMatcher {
  private static final int ID_LOOKUP_NANOS = 100;

  private final int[] rows;

  private RowListMatcher(MatchContext context, int[] rows) {
    super(context);
    this.rows = rows;
  }

  /** Returns the live rows of a segment that satisfy {@code matcher}. */
  static Matcher listLiveRows(Matcher matcher, MatchContext context) {
    IntArrayList list = matcher.listRows(context);
    int[] rows = list.elements();
    DeletionBitmap deletions = context.view().deletions();
    int count = deletions.getCount() == 0 ? list.size() : 0;
    for (int index = count; index < list.size(); index++) {
      rows[count] = rows[index];
      count += 1 - deletions.getBit(rows[index]);
    }
    var reusingContext =
        new MatchContext(context.view(), context.buffers(), /* isSinglePass= */ false);
    return count == 0
        ? Constant.NONE
        : new RowListMatcher(reusingContext, Arrays.copyOf(rows, count));
  }

  /** Looks up {@code ids} in the id index of a segment. */
  static Matcher findIds(MatchContext context, Segment segment, long[] ids) {
    RowView view = context.view();
    var rows = new IntArrayList();
    var checksum = new RowChecksum();
    context.buffers().meter.charge((long) ID_LOOKUP_NANOS * ids.length);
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
        : new RowListMatcher(context, rows.intStream().distinct().toArray());
  }

  @Override
  public long getMaxCount() {
    return rows.length;
  }

  /** Returns the rows, which the caller must not modify. */
  public int[] getRows() {
    return rows;
  }

  @Override
  public IntArrayList listRows(MatchContext listContext) {
    IntArrayList list = buffers.clearListedRows();
    list.addElements(0, rows);
    return list;
  }

  @Override
  void setBits(long[] words) {
    for (int row : rows) {
      words[row >>> 6] |= 1L << row;
    }
  }
}
