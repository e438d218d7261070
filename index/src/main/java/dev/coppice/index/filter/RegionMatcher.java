package dev.coppice.index.filter;

import dev.coppice.index.column.Chunks;
import dev.coppice.index.column.Column;
import dev.coppice.index.column.GeoColumn;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Matches the rows that have a location in a region. */
final class RegionMatcher extends ColumnMatcher {
  private static final int MAX_INSPECTED_LEAF_COUNT = 4;

  private final GeoColumn column;
  private final Region region;

  /** See {@link GeoColumn#findLeaves}. */
  private final int[] leavesByGroup;

  private final IntPredicate matchesPayload;

  private RegionMatcher(
      MatchContext context,
      GeoColumn column,
      Region region,
      int[] leavesByGroup,
      IntPredicate matchesPayload) {
    super(context, column, (long) countLeaves(leavesByGroup) * Chunks.SIZE);
    this.column = column;
    this.region = region;
    this.leavesByGroup = leavesByGroup;
    this.matchesPayload = matchesPayload;
  }

  /** {@code matchesPayload} decides for a row whose location is too near the boundary. */
  static Matcher create(
      MatchContext context, GeoColumn column, Region region, IntPredicate matchesPayload) {
    int[] leavesByGroup = column.findLeaves(region.outer());
    // Most leaves that span the space between clusters of locations have none in the region.
    if (countLeaves(leavesByGroup) <= MAX_INSPECTED_LEAF_COUNT) {
      FilterBuffers buffers = context.buffers();
      for (int group = 0; group < leavesByGroup.length; group++) {
        for (int bits = leavesByGroup[group]; bits != 0; bits &= bits - 1) {
          column.readKeys(getLeaf(group, bits), buffers.highWords, buffers.lowWords);
          if (region.outer().findLocations(buffers.highWords, buffers.lowWords) == 0) {
            leavesByGroup[group] &= ~Integer.lowestOneBit(bits);
          }
        }
      }
    }
    return countLeaves(leavesByGroup) == 0
        ? Constant.NONE
        : new RegionMatcher(context, column, region, leavesByGroup, matchesPayload);
  }

  private static int countLeaves(int[] leavesByGroup) {
    int count = 0;
    for (int leaves : leavesByGroup) {
      count += Integer.bitCount(leaves);
    }
    return count;
  }

  /** Returns the leaf of the lowest of {@code bits}. */
  private static int getLeaf(int group, int bits) {
    return group * Column.LEAVES_PER_GROUP + Integer.numberOfTrailingZeros(bits);
  }

  @Override
  void classifyLeaves(LeafSet outer, LeafSet inner) {
    for (int group = 0; group < leavesByGroup.length; group++) {
      int firstLeaf = group * Column.LEAVES_PER_GROUP;
      outer.addBits(firstLeaf, leavesByGroup[group]);
      inner.addBits(
          firstLeaf, column.findLeavesWithin(group, leavesByGroup[group], region.inner()));
    }
  }

  @Override
  long testCodes(int word, long candidates) {
    column.readCodes(word, buffers.highWords, buffers.lowWords);
    return testLocations(candidates, index -> word * Long.SIZE + index);
  }

  @Override
  void listMatches(RowSink sink) {
    for (int group = 0; group < leavesByGroup.length; group++) {
      int leaves = leavesByGroup[group];
      int boundaryLeaves = leaves & ~column.findLeavesWithin(group, leaves, region.inner());
      for (int bits = leaves; bits != 0; bits &= bits - 1) {
        buffers.prefetchSum +=
            column.prefetchLeaf(
                getLeaf(group, bits), (boundaryLeaves & Integer.lowestOneBit(bits)) != 0);
      }
      for (int bits = leaves; bits != 0; bits &= bits - 1) {
        listLeaf(getLeaf(group, bits), (boundaryLeaves & Integer.lowestOneBit(bits)) != 0, sink);
      }
    }
  }

  private void listLeaf(int leaf, boolean isOnBoundary, RowSink sink) {
    int[] rows = column.readRows(leaf, buffers.rows);
    long slots = -1L >>> -Math.min(Chunks.SIZE, column.getEntryCount() - leaf * Chunks.SIZE);
    if (isOnBoundary) {
      column.readKeys(leaf, buffers.highWords, buffers.lowWords);
      slots = testLocations(slots, slot -> rows[slot]);
    }
    sink.addRows(rows, slots);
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
