package dev.coppice.index.filter;

import dev.coppice.index.column.Column;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a column. A row's leaf, which is on the heap, decides most rows. The others need
 * their codes from the file, or the list of all matches from the leaves. Nothing tells in advance
 * how many rows a scan will reach. So it tests rows until they have cost as much as the list, and
 * then makes the list.
 */
abstract class ColumnMatcher extends ListingMatcher {
  // Costs, in units of the time to list one entry.
  private static final int CHUNK_COST = 32;
  private static final int WORD_COST = 2;
  private static final int WORDS_PER_CLEARING_COST = 8;

  private static final int WORD_NANOS = 20;

  /** Receives {@code rows[i]} for each bit {@code i} of {@code slots}. */
  interface RowSink {
    void addRows(int[] rows, long slots);
  }

  /**
   * @param outer the leaves that may have a match
   * @param inner those that have only matches
   */
  private record Leaves(short[] byRow, LeafSet outer, LeafSet inner) {}

  private final Column column;
  private final long maxCount;

  /** The work that testing rows may still take. */
  private long remainingBudget;

  private @Nullable Leaves leaves;

  ColumnMatcher(MatchContext context, Column column, long maxCount) {
    super(context);
    this.column = column;
    this.maxCount = maxCount;
    remainingBudget =
        column.hasLeavesByRow()
            ? maxCount + context.view().getWordCount() / WORDS_PER_CLEARING_COST
            : -1;
  }

  /**
   * Adds the leaves that may have a match to {@code outer}, and those of only matches to {@code
   * inner}.
   */
  abstract void classifyLeaves(LeafSet outer, LeafSet inner);

  /** Returns those of the {@code candidates} from row {@code 64 * word} whose codes match. */
  abstract long testCodes(int word, long candidates);

  /** Passes the row of each matching entry to {@code sink}. */
  abstract void listMatches(RowSink sink);

  @Override
  public final long getMaxCount() {
    return maxCount;
  }

  @Override
  final void setBits(long[] words) {
    listMatches(
        (rows, slots) -> {
          for (long bits = slots; bits != 0; bits &= bits - 1) {
            int row = rows[Long.numberOfTrailingZeros(bits)];
            words[row >>> 6] |= 1L << row;
          }
        });
  }

  @Override
  public final IntArrayList listRows(MatchContext listContext) {
    buffers.meter.charge(maxCount);
    IntArrayList list = buffers.clearListedRows();
    list.size((int) maxCount);
    int[] target = list.elements();
    int[] count = {0};
    listMatches(
        (rows, slots) -> {
          int end = count[0];
          for (long bits = slots; bits != 0; bits &= bits - 1) {
            target[end++] = rows[Long.numberOfTrailingZeros(bits)];
          }
          count[0] = end;
        });
    list.size(column.hasCodes() ? count[0] : removeDuplicates(target, count[0]));
    return list;
  }

  private static int removeDuplicates(int[] rows, int count) {
    Arrays.sort(rows, 0, count);
    int end = Math.min(1, count);
    for (int index = 1; index < count; index++) {
      rows[end] = rows[index];
      end += rows[end] == rows[end - 1] ? 0 : 1;
    }
    return end;
  }

  @Override
  public final void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
    int word = from;
    if (!isListed() && remainingBudget >= (long) (to - from) * WORD_COST) {
      while (word < to && remainingBudget >= 0) {
        word = retainBatch(words, word, to, accuracy);
      }
    }
    if (word < to) {
      super.retainMatches(words, word, to, accuracy);
    }
  }

  /** Tests the next words that have candidates, and returns the index at which it has stopped. */
  private int retainBatch(long[] words, int from, int to, Accuracy accuracy) {
    Leaves known = getLeaves();
    int[] batch = buffers.batchWords;
    int count = 0;
    int word = from;
    for (; word < to && count < batch.length; word++) {
      batch[count] = word;
      count += words[word] == 0 ? 0 : 1;
    }
    buffers.meter.charge((long) count * WORD_NANOS);
    int prefetchSum = 0;
    for (int index = 0; index < count; index++) {
      int row = batch[index] * Long.SIZE;
      prefetchSum +=
          known.byRow[row] + known.byRow[row + Long.SIZE / 2] + known.byRow[row + Long.SIZE - 1];
    }
    buffers.prefetchSum += prefetchSum;
    LeafSet accepted = accuracy == Accuracy.SUBSET ? known.inner : known.outer;
    for (int index = 0; index < count; index++) {
      words[batch[index]] = accepted.findRows(known.byRow, batch[index], words[batch[index]]);
    }
    remainingBudget -= (long) count * (WORD_COST + accepted.getRangeCount());
    if (accuracy == Accuracy.EXACT) {
      retainByCodes(words, count, known);
    }
    return word;
  }

  private void retainByCodes(long[] words, int batchSize, Leaves known) {
    int[] batch = buffers.batchWords;
    int count = 0;
    for (int index = 0; index < batchSize; index++) {
      int word = batch[index];
      if (words[word] != 0 && known.inner.findRows(known.byRow, word, words[word]) != words[word]) {
        batch[count++] = word;
        buffers.prefetchSum += column.prefetchCodes(word);
      }
    }
    for (int index = 0; index < count; index++) {
      words[batch[index]] = testCodes(batch[index], words[batch[index]]);
    }
    remainingBudget -= (long) count * CHUNK_COST;
  }

  @Override
  public final long testRows(int[] rows, int offset, long candidates) {
    if (isListed() || remainingBudget < 0) {
      return super.testRows(rows, offset, candidates);
    }
    Leaves known = getLeaves();
    // In a loop of their own, the cache misses overlap.
    short[] rowLeaves = buffers.rowLeaves;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      rowLeaves[index] = known.byRow[rows[offset + index]];
    }
    long possible = known.outer.findRows(rowLeaves, 0, candidates);
    long matches = known.inner.findRows(rowLeaves, 0, possible);
    long undecided = possible & ~matches;
    for (long bits = undecided; bits != 0; bits &= bits - 1) {
      buffers.prefetchSum +=
          column.prefetchCodes(rows[offset + Long.numberOfTrailingZeros(bits)] >>> 6);
    }
    for (long bits = undecided; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      int row = rows[offset + index];
      matches |= testCodes(row >>> 6, 1L << row) == 0 ? 0 : 1L << index;
    }
    remainingBudget -= (long) Long.bitCount(undecided) * CHUNK_COST;
    return matches;
  }

  private Leaves getLeaves() {
    if (leaves == null) {
      buffers.meter.charge(column.getLeafCount());
      leaves =
          new Leaves(
              column.getLeavesByRow(),
              new LeafSet(column.getLeafCount()),
              new LeafSet(column.getLeafCount()));
      classifyLeaves(leaves.outer, leaves.inner);
    }
    return leaves;
  }
}
