package dev.coppice.index;

import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowView;
import dev.coppice.payload.Condition;
import dev.coppice.payload.ConditionEvaluator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one query may return: those that are live and match its filter. A scan selects each
 * range of rows when it reaches it, and must consult the mask before a row can shrink its radius.
 */
final class RowMask {
  private List<RowView> views = List.of();
  private @Nullable ConditionEvaluator evaluator;
  private DeletionBitmap deletions = new DeletionBitmap();
  private boolean isFiltered;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private int rowsPerSelectedRow;

  /** Holds {@link #needsParts}, so that a search need not allocate it. */
  final IntPredicate partsPredicate = this::needsParts;

  void start(List<RowView> newViews, @Nullable Condition filter) {
    views = newViews;
    evaluator = filter == null ? null : new ConditionEvaluator(filter);
  }

  /** Returns false if the parts of a view are of no use, because few of its rows or none match. */
  boolean needsParts(int viewIndex) {
    return views.get(viewIndex).source().getPartCount() > 0;
  }

  /** Returns false only if no row of a view matches. */
  boolean mayMatch(int viewIndex) {
    return views.get(viewIndex).rowCount() > 0;
  }

  /**
   * Makes the other methods valid for the rows in {@code [from, to)} of a view, until the next
   * call. Returns an upper bound on the number of those rows in the mask.
   */
  int selectRows(int viewIndex, int from, int to) {
    RowView view = views.get(viewIndex);
    deletions = view.deletions();
    isFiltered = evaluator != null;
    if (evaluator == null) {
      rowsPerSelectedRow = view.rowCount() / Math.max(1, view.getLiveRowCount());
      return to - from;
    }
    words = LongArrays.grow(words, view.getWordCount());
    int count = 0;
    for (int row = from; row < to; row++) {
      byte[] payload = RowVerifier.readPayload(view.source(), row);
      words[row >>> 6] &= row == from || row % Long.SIZE == 0 ? 0 : -1;
      if (!deletions.contains(row) && evaluator.matches(view.source().getId(row), payload)) {
        words[row >>> 6] |= 1L << row;
        count++;
      }
    }
    rowsPerSelectedRow = (to - from) / Math.max(1, count);
    return count;
  }

  /** Returns about how many of the selected rows there are for each one in the mask. */
  int getRowsPerSelectedRow() {
    return rowsPerSelectedRow;
  }

  /** Returns 1 if a selected row is in the mask and otherwise 0, for loops without branches. */
  int getBit(int row) {
    return (int) (getWord(row >>> 6) >>> row) & 1;
  }

  /**
   * Returns the bits of the rows from {@code 64 * index}. Only those of selected rows are valid.
   */
  long getWord(int index) {
    return isFiltered ? words[index] : ~deletions.getWord(index);
  }

  /** Returns the first row of the mask in {@code [start, end)}, or {@code end}. */
  int findRow(int start, int end) {
    for (int row = start; row < end; row = (row | (Long.SIZE - 1)) + 1) {
      long bits = getWord(row >>> 6) >>> row;
      if (bits != 0) {
        return Math.min(end, row + Long.numberOfTrailingZeros(bits));
      }
    }
    return end;
  }
}
