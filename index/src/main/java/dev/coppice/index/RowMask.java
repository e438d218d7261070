package dev.coppice.index;

import dev.coppice.index.column.DamagedDataException;
import dev.coppice.index.filter.FilterBuffers;
import dev.coppice.index.filter.FilterPlan;
import dev.coppice.index.filter.Matcher;
import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.payload.Condition;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one query may return: those that are live and match its filter. A scan selects each
 * range of rows when it reaches it, and must consult the mask before a row can shrink its radius.
 */
final class RowMask {
  /** Re-ranking up to this many rows costs less than the bounds of a segment's parts. */
  private static final int MAX_DIRECT_ROW_COUNT = 192;

  /** Holds {@link #needsParts}, so that a search need not allocate it. */
  final IntPredicate partsPredicate = this::needsParts;

  private final FilterBuffers buffers = new FilterBuffers();

  /** By view; empty without a filter. */
  private final List<Matcher> matchers = new ArrayList<>();

  private List<RowView> views = List.of();

  // The selected range. Unless it is filtered, the deletions of its view are the whole mask.
  private DeletionBitmap deletions = new DeletionBitmap();
  private boolean isFiltered;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private int rowsPerSelectedRow;

  void start(List<RowView> newViews, @Nullable Condition filter) {
    views = newViews;
    matchers.clear();
    buffers.reset();
    if (filter == null) {
      return;
    }
    var plan = new FilterPlan(filter);
    for (RowView view : views) {
      try {
        matchers.add(view.rowCount() == 0 ? Matcher.Constant.NONE : plan.bind(view, buffers));
      } catch (DamagedDataException e) {
        throw createCorruption(view, e);
      }
    }
  }

  /** Returns false if the parts of a view are of no use, because few of its rows or none match. */
  boolean needsParts(int viewIndex) {
    return views.get(viewIndex).source().getPartCount() > 0
        && getMatcher(viewIndex).getMaxCount() > MAX_DIRECT_ROW_COUNT;
  }

  /** Returns false only if no row of a view matches. */
  boolean mayMatch(int viewIndex) {
    return views.get(viewIndex).rowCount() > 0 && getMatcher(viewIndex) != Matcher.Constant.NONE;
  }

  /**
   * Makes the other methods valid for the rows in {@code [from, to)} of a view, until the next
   * call. Returns an upper bound on the number of those rows in the mask.
   */
  int selectRows(int viewIndex, int from, int to) {
    RowView view = views.get(viewIndex);
    Matcher matcher = getMatcher(viewIndex);
    deletions = view.deletions();
    isFiltered = matcher != Matcher.Constant.ALL;
    if (!isFiltered) {
      rowsPerSelectedRow = view.rowCount() / Math.max(1, view.getLiveRowCount());
      return to - from;
    }
    int fromWord = from / Long.SIZE;
    int toWord = Math.ceilDiv(to, Long.SIZE);
    words = LongArrays.grow(words, view.getWordCount(), 0);
    Arrays.fill(words, fromWord, toWord, -1);
    words[fromWord] &= -1L << from;
    words[toWord - 1] &= -1L >>> -to;
    try {
      matcher.retainMatches(words, fromWord, toWord);
    } catch (DamagedDataException e) {
      throw createCorruption(view, e);
    }
    int count = 0;
    for (int word = fromWord; word < toWord; word++) {
      if (words[word] != 0) {
        words[word] &= ~deletions.getWord(word);
        count += Long.bitCount(words[word]);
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
    if (start >= end) {
      return end;
    }
    int word = start >>> 6;
    long bits = getWord(word) & (-1L << start);
    for (int lastWord = (end - 1) >>> 6; bits == 0 && word < lastWord; ) {
      bits = getWord(++word);
    }
    return Math.min(end, word * Long.SIZE + Long.numberOfTrailingZeros(bits));
  }

  private Matcher getMatcher(int viewIndex) {
    return matchers.isEmpty() ? Matcher.Constant.ALL : matchers.get(viewIndex);
  }

  private static CorruptSegmentException createCorruption(
      RowView view, DamagedDataException cause) {
    return new CorruptSegmentException(((Segment) view.source()).getFileId(), cause);
  }
}
