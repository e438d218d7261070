package dev.coppice.index;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.column.DamagedDataException;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.filter.Accuracy;
import dev.coppice.index.filter.FilterBuffers;
import dev.coppice.index.filter.FilterPlan;
import dev.coppice.index.filter.Matcher;
import dev.coppice.index.filter.RowListMatcher;
import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.Part;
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
public final class RowMask {
  /** Re-ranking up to this many rows costs less than the bounds of a segment's parts. */
  private static final int MAX_DIRECT_ROW_COUNT = 192;

  /** Nor do the bounds pay if fewer than one in this many rows match. */
  private static final int ROWS_PER_DIRECT_ROW = 256;

  private static final long BLOCK_BITS = -1L >>> -BLOCK_SIZE;

  private static final WorkMeter IDLE_METER = WorkMeter.createUnlimited();

  /** Holds {@link #needsParts}, so that a search need not allocate it. */
  public final IntPredicate partsPredicate = this::needsParts;

  private final FilterBuffers buffers = new FilterBuffers();

  /** By view; empty without a filter. */
  private final List<Matcher> matchers = new ArrayList<>();

  private List<RowView> views = List.of();

  // The selected range. Unless it is filtered, the deletions of its view are the whole mask.
  private DeletionBitmap deletions = new DeletionBitmap();
  private boolean isFiltered;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private int rowsPerSelectedRow;
  private int matchCount;

  public void start(List<RowView> newViews, @Nullable Condition filter, WorkMeter meter) {
    views = newViews;
    matchers.clear();
    buffers.reset(meter);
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

  /** Drops the references to the views and the meter. */
  public void clear() {
    start(List.of(), null, IDLE_METER);
  }

  /** Returns false if the parts of a view are of no use, because few of its rows or none match. */
  public boolean needsParts(int viewIndex) {
    RowView view = views.get(viewIndex);
    return view.source().getPartCount() > 0
        && getMatcher(viewIndex).getMaxCount()
            > Math.max(MAX_DIRECT_ROW_COUNT, view.rowCount() / ROWS_PER_DIRECT_ROW);
  }

  /**
   * Returns the whole mask of a view as a list that must not be modified, or null if it has none.
   */
  public int @Nullable [] getListedRows(int viewIndex) {
    return getMatcher(viewIndex) instanceof RowListMatcher list ? list.getRows() : null;
  }

  /** Returns whether {@link #selectBlocks} may select rows of a view that fail the filter. */
  public boolean isApproximate(int viewIndex) {
    return isFiltered(viewIndex)
        && getListedRows(viewIndex) == null
        && views.get(viewIndex).source().getPartCount() > 0;
  }

  /** Does as {@link Matcher#testsEachRow}. */
  boolean testsEachRow(int viewIndex) {
    return getMatcher(viewIndex).testsEachRow();
  }

  /** Does as {@link Matcher#testRows}. */
  public long testRows(int viewIndex, int[] rows, int offset, long candidates) {
    try {
      return getMatcher(viewIndex).testRows(rows, offset, candidates);
    } catch (DamagedDataException e) {
      throw createCorruption(views.get(viewIndex), e);
    }
  }

  /** Returns false if the deletions of a view are its whole mask. */
  public boolean isFiltered(int viewIndex) {
    return getMatcher(viewIndex) != Matcher.Constant.ALL;
  }

  /**
   * Returns about the most matches among {@code rowCount} rows of a view, if they are spread
   * evenly.
   */
  public int estimateMatchCount(int viewIndex, int rowCount) {
    long maxCount = getMatcher(viewIndex).getMaxCount();
    int viewRowCount = views.get(viewIndex).rowCount();
    return maxCount >= viewRowCount ? rowCount : (int) (maxCount * rowCount / viewRowCount);
  }

  /** Returns false only if no row of a view matches. */
  public boolean mayMatch(int viewIndex) {
    return views.get(viewIndex).rowCount() > 0 && getMatcher(viewIndex) != Matcher.Constant.NONE;
  }

  /**
   * Makes the other methods valid for the rows in {@code [from, to)} of a view, until the next
   * call. Returns an upper bound on the number of those rows in the mask.
   */
  public int selectRows(int viewIndex, int from, int to) {
    RowView view = views.get(viewIndex);
    deletions = view.deletions();
    isFiltered = isFiltered(viewIndex);
    if (!isFiltered) {
      rowsPerSelectedRow = view.rowCount() / Math.max(1, view.getLiveRowCount());
      return to - from;
    }
    words = LongArrays.grow(words, view.getWordCount(), 0);
    Arrays.fill(words, from / Long.SIZE, Math.ceilDiv(to, Long.SIZE), -1);
    return retainMatches(viewIndex, from, to, Accuracy.EXACT);
  }

  /**
   * Does the same for the rows of {@code blocks[0..count)} of a part, and removes the blocks that
   * have no row in the mask. Returns the number that remain. The mask may be {@linkplain
   * #isApproximate approximate}.
   */
  public int selectBlocks(int viewIndex, Part part, int[] blocks, int count) {
    int end = part.firstRow() + part.rowCount();
    if (!isFiltered(viewIndex) || count == 0) {
      matchCount = isFiltered(viewIndex) ? 0 : selectRows(viewIndex, part.firstRow(), end);
      return count;
    }
    RowView view = views.get(viewIndex);
    deletions = view.deletions();
    isFiltered = true;
    // The blocks ascend. One need not start a word, so it can reach into the next.
    int from = part.firstRow() + blocks[0] * BLOCK_SIZE;
    int to = Math.min(end, part.firstRow() + (blocks[count - 1] + 1) * BLOCK_SIZE);
    words = LongArrays.grow(words, view.getWordCount() + 1, 0);
    Arrays.fill(words, from / Long.SIZE, Math.ceilDiv(to, Long.SIZE) + 1, 0);
    for (int index = 0; index < count; index++) {
      int row = part.firstRow() + blocks[index] * BLOCK_SIZE;
      words[row >>> 6] |= BLOCK_BITS << row;
      words[(row >>> 6) + 1] |= BLOCK_BITS >>> 1 >>> ~row;
    }
    words[Math.ceilDiv(to, Long.SIZE)] = 0;
    matchCount = retainMatches(viewIndex, from, to, Accuracy.SUPERSET);
    int retainedCount = 0;
    for (int index = 0; index < count; index++) {
      blocks[retainedCount] = blocks[index];
      retainedCount += getBlockBits(part.firstRow() + blocks[index] * BLOCK_SIZE) == 0 ? 0 : 1;
    }
    rowsPerSelectedRow = retainedCount * BLOCK_SIZE / Math.max(1, matchCount);
    return retainedCount;
  }

  /** Returns an upper bound on the number of rows in the mask, after {@link #selectBlocks}. */
  public int getMatchCount() {
    return matchCount;
  }

  /** Returns the bits of a selected block of a filtered view. */
  public long getBlockBits(int firstRow) {
    int word = firstRow >>> 6;
    return (words[word] >>> firstRow | words[word + 1] << 1 << ~firstRow) & BLOCK_BITS;
  }

  /** Clears the bits outside {@code [from, to)} and of the rows that fail, and counts the rest. */
  private int retainMatches(int viewIndex, int from, int to, Accuracy accuracy) {
    int fromWord = from / Long.SIZE;
    int toWord = Math.ceilDiv(to, Long.SIZE);
    words[fromWord] &= -1L << from;
    words[toWord - 1] &= -1L >>> -to;
    try {
      getMatcher(viewIndex).retainMatches(words, fromWord, toWord, accuracy);
    } catch (DamagedDataException e) {
      throw createCorruption(views.get(viewIndex), e);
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
  public int getRowsPerSelectedRow() {
    return rowsPerSelectedRow;
  }

  /** Returns 1 if a selected row is in the mask and otherwise 0, for loops without branches. */
  public int getBit(int row) {
    return (int) (getWord(row >>> 6) >>> row) & 1;
  }

  /**
   * Returns the bits of the rows from {@code 64 * index}. Only those of selected rows are valid.
   */
  long getWord(int index) {
    return isFiltered ? words[index] : ~deletions.getWord(index);
  }

  /** Returns the first row of the mask in {@code [start, end)}, or {@code end}. */
  public int findRow(int start, int end) {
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
