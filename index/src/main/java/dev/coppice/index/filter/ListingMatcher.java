package dev.coppice.index.filter;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A condition that can list its matches, and answers from a bitmap of them once it has done so. */
abstract class ListingMatcher implements Matcher {
  final MatchContext context;
  final FilterBuffers buffers;
  private long @Nullable [] matches;

  ListingMatcher(MatchContext context) {
    this.context = context;
    buffers = context.buffers();
  }

  /** Sets the bit of each matching row. */
  abstract void setBits(long[] words);

  final boolean isListed() {
    return matches != null;
  }

  @Override
  public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
    if (context.isSinglePass()) {
      Matchers.intersectWords(words, fillBitmap(buffers.pushBitmap(getWordCount())), from, to);
      buffers.popBitmap();
    } else {
      Matchers.intersectWords(words, getMatches(), from, to);
    }
  }

  @Override
  public long testRows(int[] rows, int offset, long candidates) {
    return Matchers.testBits(getMatches(), rows, offset, candidates);
  }

  private long[] getMatches() {
    if (matches == null) {
      matches = fillBitmap(buffers.acquireBitmap(getWordCount()));
    }
    return matches;
  }

  private int getWordCount() {
    return context.view().getWordCount();
  }

  private long[] fillBitmap(long[] bitmap) {
    buffers.meter.charge(getMaxCount() + getWordCount());
    Arrays.fill(bitmap, 0, getWordCount(), 0);
    setBits(bitmap);
    return bitmap;
  }
}
