package dev.coppice.geometry;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Caches, for recently used balls of a chain, the earlier balls that come near their centers. By
 * the triangle inequality a query near such an <em>anchor</em> can intersect no other earlier ball.
 * A node coordinates the queries of the cells that it hosts, so few anchors serve nearly all of
 * them. Appending balls to the chain invalidates nothing.
 */
final class BallNeighbors {
  /** Limits the cache to 32 MiB. */
  private static final int MAX_ENTRY_COUNT = 1 << 22;

  /** A list extends this far beyond the reach that was requested, to serve later queries too. */
  private static final double REACH_MARGIN = 1.2;

  /**
   * The earlier balls within {@code reach} of an anchor's center, nearest first.
   *
   * @param entries each has a ball's index in its low half and, in its high half, the bits of a
   *     nonnegative float32 lower bound on that ball's distance from the anchor's center
   */
  private record NeighborList(double reach, long[] entries) {}

  private final BallChain chain;
  private final Int2ObjectLinkedOpenHashMap<NeighborList> listsByAnchor =
      new Int2ObjectLinkedOpenHashMap<>();
  private long entryCount;

  BallNeighbors(BallChain chain) {
    this.chain = chain;
  }

  /**
   * Sets {@code result} to ascending indexes that include each ball before {@code anchor} that has
   * a vector within {@code radius} of {@code query}.
   *
   * @param anchorDistance the distance from the query to the anchor's center
   */
  void findEarlierBalls(
      int anchor, double anchorDistance, float[] query, double radius, IntArrayList result) {
    result.clear();
    double reach = Bounds.roundUp(anchorDistance + radius);
    for (long entry : getList(anchor, reach).entries()) {
      if (Float.intBitsToFloat((int) (entry >>> Integer.SIZE)) > reach) {
        break;
      }
      int ball = (int) entry;
      if (chain.canReach(ball, chain.estimateSquaredDistance(ball, query), radius)) {
        result.add(ball);
      }
    }
    Arrays.sort(result.elements(), 0, result.size());
  }

  private NeighborList getList(int anchor, double reach) {
    NeighborList list = listsByAnchor.getAndMoveToLast(anchor);
    if (list == null || list.reach() < reach) {
      entryCount -= list == null ? 0 : list.entries().length;
      list = createList(anchor, REACH_MARGIN * reach);
      listsByAnchor.put(anchor, list);
      entryCount += list.entries().length;
      while (entryCount > MAX_ENTRY_COUNT) {
        entryCount -= listsByAnchor.removeFirst().entries().length;
      }
    }
    return list;
  }

  private NeighborList createList(int anchor, double reach) {
    float[] center = chain.copyCenter(anchor);
    double[] estimates = new double[BallChain.BLOCK_SIZE];
    LongArrayList entries = new LongArrayList();
    for (int ball = 0; ball < anchor; ball++) {
      if (ball % BallChain.BLOCK_SIZE == 0) {
        chain.estimateBlock(ball / BallChain.BLOCK_SIZE, center, estimates);
      }
      double estimate = estimates[ball % BallChain.BLOCK_SIZE];
      if (chain.canReach(ball, estimate, reach)) {
        double gap = Math.sqrt(chain.computeLowerBound(estimate)) - chain.getRadius(ball);
        int gapBits = Float.floatToRawIntBits(Math.max(0, Math.nextDown((float) gap)));
        entries.add((long) gapBits << Integer.SIZE | ball);
      }
    }
    long[] sortedEntries = entries.toLongArray();
    Arrays.sort(sortedEntries);
    return new NeighborList(reach, sortedEntries);
  }
}
