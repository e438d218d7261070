package dev.coppice.index.filter;

import dev.coppice.index.filter.Matcher.Constant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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

  /** Does as {@link Matcher#testRows} for the rows that have a bit in {@code words}. */
  static long testBits(long[] words, int[] rows, int offset, long candidates) {
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      int row = rows[offset + index];
      matches |= (words[row >>> 6] >>> row & 1) << index;
    }
    return matches;
  }

  /** Clears the bits of the rows that match {@code child}. */
  private static void removeMatches(
      Matcher child, FilterBuffers buffers, long[] words, int from, int to, Accuracy accuracy) {
    long[] matches = buffers.pushBitmap(to);
    System.arraycopy(words, from, matches, from, to - from);
    child.retainMatches(matches, from, to, accuracy);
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
    public boolean testsEachRow() {
      return children.getLast().testsEachRow();
    }

    @Override
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      for (int index = 0; index < children.size(); index++) {
        children.get(index).retainMatches(words, from, to, accuracy);
      }
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      return testRows(0, rows, offset, candidates);
    }

    @Override
    public IntArrayList listRows(MatchContext context) {
      IntArrayList list = children.getFirst().listRows(context);
      int[] rows = list.elements();
      int count = 0;
      for (int offset = 0; offset < list.size(); offset += Long.SIZE) {
        long candidates = -1L >>> -Math.min(Long.SIZE, list.size() - offset);
        for (long bits = testRows(1, rows, offset, candidates); bits != 0; bits &= bits - 1) {
          rows[count++] = rows[offset + Long.numberOfTrailingZeros(bits)];
        }
      }
      list.size(count);
      return list;
    }

    private long testRows(int firstChild, int[] rows, int offset, long candidates) {
      long matches = candidates;
      for (int index = firstChild; index < children.size() && matches != 0; index++) {
        matches = children.get(index).testRows(rows, offset, matches);
      }
      return matches;
    }
  }

  private record Union(List<Matcher> children, FilterBuffers buffers) implements Matcher {
    @Override
    public long getMaxCount() {
      return children.stream().mapToLong(Matcher::getMaxCount).sum();
    }

    @Override
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      long[] failures = buffers.pushBitmap(to);
      System.arraycopy(words, from, failures, from, to - from);
      for (Matcher child : children) {
        removeMatches(child, buffers, failures, from, to, accuracy);
      }
      for (int word = from; word < to; word++) {
        words[word] &= ~failures[word];
      }
      buffers.popBitmap();
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      long failures = candidates;
      for (Matcher child : children) {
        failures &= ~child.testRows(rows, offset, failures);
      }
      return candidates & ~failures;
    }
  }

  private record Complement(Matcher child, FilterBuffers buffers) implements Matcher {
    @Override
    public long getMaxCount() {
      return Integer.MAX_VALUE;
    }

    @Override
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      removeMatches(child, buffers, words, from, to, accuracy.negate());
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      return candidates & ~child.testRows(rows, offset, candidates);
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
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      intersectWords(words, getMatches(), from, to);
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      return testBits(getMatches(), rows, offset, candidates);
    }

    private long[] getMatches() {
      if (matches == null) {
        matches =
            context.findMatches(
                child, context.buffers().acquireBitmap(context.view().getWordCount()));
      }
      return matches;
    }
  }
}
