package dev.coppice.index.filter;

import dev.coppice.index.column.Chunks;
import dev.coppice.index.column.SortedColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Matches the rows that have an entry in some ranges of positions of a sorted column. */
final class RangeMatcher extends ColumnMatcher {
  /** Up to this many comparisons of a chunk cost less than looking up each of its codes. */
  private static final int MAX_COMPARED_RANGE_COUNT = 8;

  private static final int PREFETCHED_LEAF_COUNT = 8;

  private final SortedColumn column;

  /** The start and the end of each range, ascending. */
  private final int[] ranges;

  private @Nullable BitSet positions;

  /** Collects ranges of keys, which must ascend and may repeat. */
  static final class Builder {
    private final MatchContext context;
    private final SortedColumn column;
    private final IntArrayList ranges = new IntArrayList(2);
    private int entryCount;

    Builder(MatchContext context, SortedColumn column) {
      this.context = context;
      this.column = column;
    }

    Builder addKeys(long minKey, long maxKey) {
      FilterBuffers buffers = context.buffers();
      int lastEnd = ranges.isEmpty() ? 0 : ranges.topInt();
      long positions = column.findPositions(minKey, maxKey, buffers.highWords, buffers.lowWords);
      int start = Math.max(lastEnd, (int) (positions >>> Integer.SIZE));
      int end = (int) positions;
      if (start < end) {
        if (start == lastEnd && !ranges.isEmpty()) {
          ranges.popInt();
        } else {
          ranges.add(start);
        }
        ranges.add(end);
        entryCount += end - start;
      }
      return this;
    }

    Matcher build() {
      if (entryCount == 0) {
        return Constant.NONE;
      }
      return column.hasCodes() && entryCount == context.view().rowCount()
          ? Constant.ALL
          : new RangeMatcher(this);
    }
  }

  private RangeMatcher(Builder builder) {
    super(builder.context, builder.column, builder.entryCount);
    column = builder.column;
    ranges = builder.ranges.toIntArray();
  }

  @Override
  void classifyLeaves(LeafSet outer, LeafSet inner) {
    for (int index = 0; index < ranges.length; index += 2) {
      int start = ranges[index];
      int end = ranges[index + 1];
      outer.addRange(start / Chunks.SIZE, Math.ceilDiv(end, Chunks.SIZE));
      inner.addRange(
          Math.ceilDiv(start, Chunks.SIZE),
          end == column.getEntryCount() ? column.getLeafCount() : end / Chunks.SIZE);
    }
  }

  @Override
  long testCodes(int word, long candidates) {
    int[] codes = column.readCodes(word, buffers.lowWords);
    if (ranges.length > 2 * MAX_COMPARED_RANGE_COUNT) {
      return lookUpCodes(codes, candidates);
    }
    long matches = 0;
    for (int index = 0; index < ranges.length; index += 2) {
      matches |= Chunks.findInRange(codes, ranges[index], ranges[index + 1] - 1);
    }
    return matches & candidates;
  }

  private long lookUpCodes(int[] codes, long candidates) {
    if (positions == null) {
      positions = new BitSet(ranges[ranges.length - 1]);
      for (int index = 0; index < ranges.length; index += 2) {
        positions.set(ranges[index], ranges[index + 1]);
      }
    }
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      matches |= codes[index] >= 0 && positions.get(codes[index]) ? 1L << index : 0;
    }
    return matches;
  }

  @Override
  void listMatches(RowSink sink) {
    for (int index = 0; index < ranges.length; index += 2) {
      int end = ranges[index + 1];
      for (int start = ranges[index]; start < end; start = (start | (Chunks.SIZE - 1)) + 1) {
        int leaf = start / Chunks.SIZE;
        if (start == ranges[index] || leaf % PREFETCHED_LEAF_COUNT == 0) {
          int endLeaf =
              Math.min(Math.ceilDiv(end, Chunks.SIZE), (leaf | (PREFETCHED_LEAF_COUNT - 1)) + 1);
          for (int next = leaf; next < endLeaf; next++) {
            buffers.prefetchSum += column.prefetchLeaf(next, /* includesKeys= */ false);
          }
        }
        int[] rows = column.readRows(leaf, buffers.rows);
        int endSlot = Math.min(Chunks.SIZE, end - leaf * Chunks.SIZE);
        sink.addRows(rows, -1L << start & -1L >>> -endSlot);
      }
    }
  }
}
