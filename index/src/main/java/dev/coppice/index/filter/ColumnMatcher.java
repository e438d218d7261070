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
  private static final int ENTRIES_PER_CHUNK = 48;

  /** Clearing this many words of the bitmap takes about as long as listing one entry. */
  private static final int WORDS_PER_ENTRY = 8;

  final FilterBuffers buffers;
  private final MatchContext context;
  private final long maxCount;

  /** The work that codes may still take, in units of one listed entry. */
  private long remainingBudget;

  private long @Nullable [] matches;

  ColumnMatcher(MatchContext context, Column column, long maxCount) {
    this.context = context;
    this.maxCount = maxCount;
    buffers = context.buffers();
    remainingBudget =
        column.hasCodes() ? maxCount + context.view().getWordCount() / WORDS_PER_ENTRY : -1;
  }

  /** Returns those of the {@code candidates} from row {@code 64 * word} whose codes match. */
  abstract long testCodes(int word, long candidates);

  /** Sets the bit of each matching row. */
  abstract void listMatches(long[] words);

  /** Records that {@link #testCodes} could not decide by the bounds of the codes. */
  final void chargeChunks(int count) {
    remainingBudget -= (long) count * ENTRIES_PER_CHUNK;
  }

  @Override
  public final long getMaxCount() {
    return maxCount;
  }

  @Override
  public final void retainMatches(long[] words, int from, int to) {
    if (matches == null && !isListCheaper(words, from, to)) {
      for (int word = from; word < to; word++) {
        if (words[word] != 0) {
          words[word] = testCodes(word, words[word]);
        }
      }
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
