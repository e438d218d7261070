package dev.coppice.index.filter;

import dev.coppice.index.column.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A condition on a column, which can test the codes of the rows that a scan reaches, or list all
 * its matches from the leaves. Nothing tells in advance how many rows a scan will reach. So it
 * tests codes until they would have cost as much as the list, and then makes the list.
 */
abstract class ColumnMatcher implements Matcher {
  /** Reading a chunk of codes takes about as long as listing this many entries. */
  private static final int ENTRIES_PER_CHUNK = 32;

  /** Clearing this many words of the bitmap takes about as long as listing one entry. */
  private static final int WORDS_PER_ENTRY = 8;

  /**
   * A scan that reaches a segment usually reads codes that cost more than listing this many
   * entries.
   */
  private static final int MIN_CODED_ENTRY_COUNT = 2048;

  static final int PREFETCHED_LEAF_COUNT = 8;

  final FilterBuffers buffers;
  private final MatchContext context;
  private final Column column;
  private final long maxCount;

  /** The work that codes may still take, in units of one listed entry. */
  private long remainingBudget;

  private long @Nullable [] matches;

  ColumnMatcher(MatchContext context, Column column, long maxCount) {
    this.context = context;
    this.column = column;
    this.maxCount = maxCount;
    buffers = context.buffers();
    remainingBudget =
        column.hasCodes()
            ? maxCount + context.view().getWordCount() / WORDS_PER_ENTRY - MIN_CODED_ENTRY_COUNT
            : -1;
  }

  /** Compares the condition with the bounds of the codes of the rows from {@code 64 * word}. */
  abstract Side testBounds(int word);

  /** Returns those of the {@code candidates} from row {@code 64 * word} whose codes match. */
  abstract long testCodes(int word, long candidates);

  /** Sets the bit of each matching row. */
  abstract void listMatches(long[] words);

  @Override
  public final long getMaxCount() {
    return maxCount;
  }

  @Override
  public final void retainMatches(long[] words, int from, int to) {
    if (matches == null && !isListCheaper(words, from, to)) {
      retainByCodes(words, from, to);
    } else if (context.isSinglePass()) {
      Matchers.intersectWords(words, fillBitmap(buffers.pushBitmap(getWordCount())), from, to);
      buffers.popBitmap();
    } else {
      if (matches == null) {
        matches = fillBitmap(buffers.acquireBitmap(getWordCount()));
      }
      Matchers.intersectWords(words, matches, from, to);
    }
  }

  private void retainByCodes(long[] words, int from, int to) {
    int[] batch = buffers.batchWords;
    for (int word = from; word < to; ) {
      int count = 0;
      for (; word < to && count < batch.length; word++) {
        Side side = words[word] == 0 ? Side.INSIDE : testBounds(word);
        if (side == Side.OUTSIDE) {
          words[word] = 0;
        } else if (side == Side.UNKNOWN) {
          batch[count++] = word;
        }
      }
      for (int index = 0; index < count; index++) {
        buffers.prefetchSum += column.prefetchCodes(batch[index]);
      }
      for (int index = 0; index < count; index++) {
        words[batch[index]] = testCodes(batch[index], words[batch[index]]);
      }
      remainingBudget -= (long) count * ENTRIES_PER_CHUNK;
    }
  }

  private boolean isListCheaper(long[] words, int from, int to) {
    long budget = remainingBudget;
    for (int word = from; word < to && budget >= 0; word++) {
      budget -= words[word] != 0 ? ENTRIES_PER_CHUNK : 0;
    }
    return budget < 0;
  }

  private int getWordCount() {
    return context.view().getWordCount();
  }

  private long[] fillBitmap(long[] bitmap) {
    Arrays.fill(bitmap, 0, getWordCount(), 0);
    listMatches(bitmap);
    return bitmap;
  }
}
