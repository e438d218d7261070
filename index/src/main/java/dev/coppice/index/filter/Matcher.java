package dev.coppice.index.filter;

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
  void retainMatches(long[] words, int from, int to);

  /** The results that the bounds of columns have decided for a whole view. */
  enum Constant implements Matcher {
    NONE,
    ALL;

    @Override
    public long getMaxCount() {
      return this == NONE ? 0 : Integer.MAX_VALUE;
    }

    @Override
    public void retainMatches(long[] words, int from, int to) {
      if (this == NONE) {
        Arrays.fill(words, from, to, 0);
      }
    }
  }
}
