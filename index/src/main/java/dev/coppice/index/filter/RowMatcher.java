package dev.coppice.index.filter;

import java.util.function.IntPredicate;

/** Tests one row at a time. That is slow, so its count makes it the last of an intersection. */
record RowMatcher(IntPredicate matchesRow) implements Matcher {
  @Override
  public long getMaxCount() {
    return Integer.MAX_VALUE + 1L;
  }

  @Override
  public boolean testsEachRow() {
    return true;
  }

  @Override
  public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
    for (int word = from; word < to; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (!matchesRow.test(row)) {
          words[word] &= ~(1L << row);
        }
      }
    }
  }

  @Override
  public long testRows(int[] rows, int offset, long candidates) {
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      matches |= matchesRow.test(rows[offset + index]) ? 1L << index : 0;
    }
    return matches;
  }
}
