package dev.coppice.index.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A condition on the rows of one view. Row {@code i} is bit {@code i % 64} of word {@code i / 64}.
 */
public interface Matcher {
  /** Returns an upper bound on the number of matching rows, which may exceed the number of rows. */
  long getMaxCount();

  /**
   * Clears the bits in {@code words[from..to)} of the rows that fail. Only rows of the view may
   * have one.
   */
  void retainMatches(long[] words, int from, int to, Accuracy accuracy);

  /**
   * Returns those bits {@code i} of {@code candidates} for which {@code rows[offset + i]} matches.
   */
  long testRows(int[] rows, int offset, long candidates);

  /** Returns whether testing some rows costs no more than their share of a test of all rows. */
  default boolean testsEachRow() {
    return false;
  }

  /**
   * Returns the matching rows, each once, in any order. The caller may change the list, which is
   * valid until the next one is made.
   */
  default IntArrayList listRows(MatchContext context) {
    long[] words =
        context.findMatches(this, context.buffers().pushBitmap(context.view().getWordCount()));
    IntArrayList rows = context.buffers().clearListedRows();
    for (int word = 0; word < context.view().getWordCount(); word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        rows.add(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
    context.buffers().popBitmap();
    return rows;
  }

  /** The results that the bounds of columns have decided for a whole view. */
  enum Constant implements Matcher {
    NONE,
    ALL;

    @Override
    public long getMaxCount() {
      return this == NONE ? 0 : Integer.MAX_VALUE;
    }

    @Override
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      if (this == NONE) {
        Arrays.fill(words, from, to, 0);
      }
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      return this == NONE ? 0 : candidates;
    }
  }
}
