package dev.coppice.index.filter;

import dev.coppice.index.segment.RowView;
import java.util.Arrays;

/**
 * What the matchers of one query and view share.
 *
 * @param isSinglePass each matcher is called once, for all rows, and so keeps no bitmap
 */
record MatchContext(RowView view, FilterBuffers buffers, boolean isSinglePass) {
  /** Sets the bits of exactly the matching rows in {@code words}, and returns that. */
  long[] findMatches(Matcher matcher, long[] words) {
    int wordCount = view.getWordCount();
    Arrays.fill(words, 0, wordCount, -1);
    words[wordCount - 1] = view.getRowBits(wordCount - 1);
    matcher.retainMatches(words, 0, wordCount, Accuracy.EXACT);
    return words;
  }
}
