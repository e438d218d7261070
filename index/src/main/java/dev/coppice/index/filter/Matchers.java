package dev.coppice.index.filter;

import dev.coppice.index.filter.Matcher.Constant;
import dev.coppice.index.segment.RowView;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The Boolean operators on matchers. Each simplifies what the constants among them decide. */
final class Matchers {
  private Matchers() {}

  /** Tests the most selective of {@code children} first, so that the others read few codes. */
  static Matcher intersect(List<Matcher> children) {
    children.removeIf(child -> child == Constant.ALL);
    children.sort(Comparator.comparingLong(Matcher::getMaxCount));
    return children.isEmpty()
        ? Constant.ALL
        : children.size() == 1 ? children.getFirst() : new Intersection(children);
  }

  static Matcher unite(List<Matcher> children, FilterBuffers buffers) {
    children.removeIf(child -> child == Constant.NONE);
    return children.isEmpty()
        ? Constant.NONE
        : children.size() == 1 ? children.getFirst() : new Union(children, buffers);
  }

  static Matcher negate(Matcher child, FilterBuffers buffers) {
    return child == Constant.ALL
        ? Constant.NONE
        : child == Constant.NONE ? Constant.ALL : new Complement(child, buffers);
  }

  /** Returns a matcher that calls {@code child} once, for all rows, when it is first used. */
  static Matcher cache(Matcher child, MatchContext context) {
    return child instanceof Constant ? child : new Cache(child, context);
  }

  static void intersectWords(long[] words, long[] other, int from, int to) {
    for (int word = from; word < to; word++) {
      words[word] &= other[word];
    }
  }

  /** Clears the bits of the rows that match {@code child}. */
  private static void removeMatches(
      Matcher child, FilterBuffers buffers, long[] words, int from, int to) {
    long[] matches = buffers.pushBitmap(to);
    System.arraycopy(words, from, matches, from, to - from);
    child.retainMatches(matches, from, to);
    for (int word = from; word < to; word++) {
      words[word] &= ~matches[word];
    }
    buffers.popBitmap();
  }

  private record Intersection(List<Matcher> children) implements Matcher {
    @Override
    public long getMaxCount() {
      return children.getFirst().getMaxCount();
    }

    @Override
    public void retainMatches(long[] words, int from, int to) {
      for (int index = 0; index < children.size(); index++) {
        children.get(index).retainMatches(words, from, to);
      }
    }
  }

  private record Union(List<Matcher> children, FilterBuffers buffers) implements Matcher {
    @Override
    public long getMaxCount() {
      return children.stream().mapToLong(Matcher::getMaxCount).sum();
    }

    @Override
    public void retainMatches(long[] words, int from, int to) {
      long[] failures = buffers.pushBitmap(to);
      System.arraycopy(words, from, failures, from, to - from);
      for (Matcher child : children) {
        removeMatches(child, buffers, failures, from, to);
      }
      for (int word = from; word < to; word++) {
        words[word] &= ~failures[word];
      }
      buffers.popBitmap();
    }
  }

  private record Complement(Matcher child, FilterBuffers buffers) implements Matcher {
    @Override
    public long getMaxCount() {
      return Integer.MAX_VALUE;
    }

    @Override
    public void retainMatches(long[] words, int from, int to) {
      removeMatches(child, buffers, words, from, to);
    }
  }

  private static final class Cache implements Matcher {
    private final Matcher child;
    private final MatchContext context;
    private long @Nullable [] matches;

    Cache(Matcher child, MatchContext context) {
      this.child = child;
      this.context = context;
    }

    @Override
    public long getMaxCount() {
      return child.getMaxCount();
    }

    @Override
    public void retainMatches(long[] words, int from, int to) {
      if (matches == null) {
        RowView view = context.view();
        int wordCount = view.getWordCount();
        matches = context.buffers().acquireBitmap(wordCount);
        Arrays.fill(matches, 0, wordCount, -1);
        matches[wordCount - 1] = view.getRowBits(wordCount - 1);
        child.retainMatches(matches, 0, wordCount);
      }
      intersectWords(words, matches, from, to);
    }
  }
}
