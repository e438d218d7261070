package dev.coppice.geometry;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Caches, for recently used balls of a chain, the balls of the same and earlier groups whose
 * regions come near their centers. By the triangle inequality a query inside such an
 * <em>anchor</em> can reach no other ball. A node coordinates the queries of the cells that it
 * hosts, so few anchors serve nearly all of them. Appending balls to the chain invalidates nothing.
 */
final class BallNeighbors {
  /** Limits the cache to 32 MiB. */
  private static final int MAX_ENTRY_COUNT = 1 << 22;

  /** A list extends this far beyond the reach that was requested, to serve later queries too. */
  private static final double REACH_MARGIN = 1.2;

  /**
   * A list has at most one in this many balls of the chain; a scan evaluates more of them faster.
   */
  private static final int MIN_BALLS_PER_ENTRY = 4;

  /**
   * The balls whose regions are nearer than {@code reach} to an anchor's center, nearest first.
   *
   * @param isTruncated whether a list of greater reach would be too long
   * @param entries each has a ball's index in its low half and, in its high half, the bits of a
   *     nonnegative float32 lower bound on that distance
   */
  private record NeighborList(double reach, boolean isTruncated, long[] entries) {}

  private final BallChain chain;
  private final Int2ObjectLinkedOpenHashMap<NeighborList> listsByAnchor =
      new Int2ObjectLinkedOpenHashMap<>();
  private final IntArrayList matches = new IntArrayList();
  private long entryCount;

  BallNeighbors(BallChain chain) {
    this.chain = chain;
  }

  /**
   * Sets the candidates of a query that lies wholly inside {@code anchor}.
   *
   * @return false if a scan of the chain would be faster
   */
  boolean findCandidates(int anchor, double anchorEstimate, Traversal traversal, double radius) {
    double reach = Bounds.roundUp(Math.sqrt(chain.computeUpperBound(anchorEstimate)) + radius);
    NeighborList list = getList(anchor, reach);
    if (reach >= list.reach()) {
      return false;
    }
    float[] query = traversal.getQuery();
    double siblingLimit = Bounds.roundUp(reach + radius);
    matches.clear();
    for (long entry : list.entries()) {
      if (getGap(entry) > reach) {
        break;
      }
      int ball = (int) entry;
      double estimate = chain.estimateSquaredDistance(ball, query);
      if (chain.canReach(ball, estimate, radius)
          && (chain.computeLowerBound(estimate) <= siblingLimit * siblingLimit
              || chain.getGroupEnd(ball) != chain.getGroupEnd(anchor))) {
        matches.add(ball);
      }
    }
    Arrays.sort(matches.elements(), 0, matches.size());
    BallCandidates candidates = traversal.getCandidates();
    candidates.clear(chain);
    for (int index = 0; index < matches.size(); index++) {
      int ball = matches.getInt(index);
      candidates.offer(chain, ball, chain.estimateSquaredDistance(ball, query), radius);
    }
    return true;
  }

  private NeighborList getList(int anchor, double reach) {
    NeighborList list = listsByAnchor.getAndMoveToLast(anchor);
    if (list == null || (list.reach() <= reach && !list.isTruncated())) {
      entryCount -= list == null ? 0 : list.entries().length;
      list = createList(anchor, Math.nextUp(REACH_MARGIN * reach));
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
    int groupEnd = chain.getGroupEnd(anchor);
    for (int ball = 0; ball < groupEnd; ball++) {
      if (ball % BallChain.BLOCK_SIZE == 0) {
        chain.estimateBlock(ball / BallChain.BLOCK_SIZE, center, estimates);
      }
      double estimate = estimates[ball % BallChain.BLOCK_SIZE];
      if (chain.canReach(ball, estimate, reach)) {
        double separation = Math.sqrt(chain.computeLowerBound(estimate));
        double gap = separation - chain.getRadius(ball);
        // Inside the anchor, a ball of the same group ends at the bisector.
        gap = chain.getGroupEnd(ball) == groupEnd ? Math.max(gap, separation / 2) : gap;
        if (gap <= reach) {
          int gapBits = Float.floatToRawIntBits(Math.max(0, Math.nextDown((float) gap)));
          entries.add((long) gapBits << Integer.SIZE | ball);
        }
      }
    }
    long[] sorted = entries.toLongArray();
    Arrays.sort(sorted);
    int maxLength = chain.getBallCount() / MIN_BALLS_PER_ENTRY;
    return sorted.length <= maxLength
        ? new NeighborList(reach, false, sorted)
        : new NeighborList(getGap(sorted[maxLength]), true, Arrays.copyOf(sorted, maxLength));
  }

  private static float getGap(long entry) {
    return Float.intBitsToFloat((int) (entry >>> Integer.SIZE));
  }
}
