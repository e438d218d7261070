package dev.coppice.index.filter;

import dev.coppice.index.column.Chunks;
import dev.coppice.index.column.GeoColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Matches the rows that have a location in a region. */
final class RegionMatcher extends ColumnMatcher {
  private static final int MAX_INSPECTED_LEAF_COUNT = 4;

  private final GeoColumn column;
  private final Region region;
  private final IntArrayList leaves;
  private final IntPredicate matchesPayload;

  private RegionMatcher(
      MatchContext context,
      GeoColumn column,
      Region region,
      IntArrayList leaves,
      IntPredicate matchesPayload) {
    super(context, column, (long) leaves.size() * Chunks.SIZE);
    this.column = column;
    this.region = region;
    this.leaves = leaves;
    this.matchesPayload = matchesPayload;
  }

  /** {@code matchesPayload} decides for a row whose location is too near the boundary. */
  static Matcher create(
      MatchContext context, GeoColumn column, Region region, IntPredicate matchesPayload) {
    IntArrayList leaves = column.findLeaves(region.outer());
    // Most leaves that span the space between clusters of locations have none in the region.
    if (leaves.size() <= MAX_INSPECTED_LEAF_COUNT) {
      FilterBuffers buffers = context.buffers();
      leaves.removeIf(
          (int leaf) -> {
            column.readKeys(leaf, buffers.highWords, buffers.lowWords);
            return region.outer().findLocations(buffers.highWords, buffers.lowWords) == 0;
          });
    }
    return leaves.isEmpty()
        ? Constant.NONE
        : new RegionMatcher(context, column, region, leaves, matchesPayload);
  }

  @Override
  void classifyLeaves(LeafSet outer, LeafSet inner) {
    int[] sorted = leaves.elements();
    for (int index = 0; index < leaves.size(); ) {
      int start = sorted[index];
      int innerStart = start;
      int leaf = start;
      for (; index < leaves.size() && sorted[index] == leaf; index++, leaf++) {
        if (!column.getLeafBoxes().isWithin(leaf, region.inner())) {
          inner.addRange(innerStart, leaf);
          innerStart = leaf + 1;
        }
      }
      inner.addRange(innerStart, leaf);
      outer.addRange(start, leaf);
    }
  }

  @Override
  long testCodes(int word, long candidates) {
    column.readCodes(word, buffers.highWords, buffers.lowWords);
    return testLocations(candidates, index -> word * Long.SIZE + index);
  }

  @Override
  void listMatches(RowSink sink) {
    for (int index = 0; index < leaves.size(); index++) {
      if (index % PREFETCHED_LEAF_COUNT == 0) {
        prefetchLeaves(index, Math.min(leaves.size(), index + PREFETCHED_LEAF_COUNT));
      }
      int leaf = leaves.getInt(index);
      int[] rows = column.readRows(leaf, buffers.rows);
      long slots = -1L >>> -Math.min(Chunks.SIZE, column.getEntryCount() - leaf * Chunks.SIZE);
      if (!column.getLeafBoxes().isWithin(leaf, region.inner())) {
        column.readKeys(leaf, buffers.highWords, buffers.lowWords);
        slots = testLocations(slots, slot -> rows[slot]);
      }
      sink.addRows(rows, slots);
    }
  }

  private void prefetchLeaves(int from, int to) {
    for (int index = from; index < to; index++) {
      int leaf = leaves.getInt(index);
      buffers.prefetchSum +=
          column.prefetchLeaf(leaf, !column.getLeafBoxes().isWithin(leaf, region.inner()));
    }
  }

  /** Returns those of the {@code candidates} among the locations in the buffers that match. */
  private long testLocations(long candidates, IntUnaryOperator getRow) {
    int[] latitudes = buffers.highWords;
    int[] longitudes = buffers.lowWords;
    long matches = candidates & region.outer().findLocations(latitudes, longitudes);
    long undecided =
        matches == 0 ? 0 : matches & ~region.inner().findLocations(latitudes, longitudes);
    CircleBounds circle = region.circle();
    Ellipses ellipses = region.ellipses();
    if (ellipses != null && Long.bitCount(undecided) > 1) {
      matches &= ~undecided | ellipses.findInOuter(latitudes, longitudes);
      undecided &= matches & ~ellipses.findInInner(latitudes, longitudes);
    }
    for (; undecided != 0; undecided &= undecided - 1) {
      int index = Long.numberOfTrailingZeros(undecided);
      Side side =
          circle == null ? Side.UNKNOWN : circle.findSide(latitudes[index], longitudes[index]);
      if (side == Side.OUTSIDE
          || (side == Side.UNKNOWN && !matchesPayload.test(getRow.applyAsInt(index)))) {
        matches &= ~(1L << index);
      }
    }
    return matches;
  }
}
