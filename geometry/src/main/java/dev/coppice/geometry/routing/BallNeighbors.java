package dev.coppice.geometry.routing;

import dev.coppice.geometry.DistanceEstimator;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
  private static final int MIN_BALLS_PER_ENTRY = DistanceEstimator.IS_VECTORIZED ? 16 : 4;

  /**
   * The lists that one scan of the chain creates. Memory bandwidth limits a scan for one list, and
   * the leader of an ID shard needs the lists of all balls.
   */
  private static final int BATCH_SIZE = 16;

  /** Among separate clusters, a list of this length serves nearly every vector in its anchor. */
  private static final int MIN_LIST_LENGTH = 16;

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
    BallCandidates candidates = traversal.getCandidates();
    candidates.clear(chain);
    candidates.limitIfInside(chain, anchor, anchorEstimate, radius);
    matches.clear();
    for (long entry : list.entries()) {
      if (getGap(entry) > reach) {
        break;
      }
      int ball = (int) entry;
      if (candidates.accepts(chain, ball, chain.estimateSquaredDistance(ball, query), radius)) {
        matches.add(ball);
      }
    }
    Arrays.sort(matches.elements(), 0, matches.size());
    for (int index = 0; index < matches.size(); index++) {
      int ball = matches.getInt(index);
      candidates.offer(chain, ball, chain.estimateSquaredDistance(ball, query), radius);
    }
    return true;
  }

  private NeighborList getList(int anchor, double reach) {
    NeighborList list = listsByAnchor.getAndMoveToLast(anchor);
    if (list == null || (list.reach() <= reach && !list.isTruncated())) {
      createLists(anchor, Math.nextUp(REACH_MARGIN * reach));
      list = listsByAnchor.getAndMoveToLast(anchor);
      while (entryCount > MAX_ENTRY_COUNT) {
        entryCount -= listsByAnchor.removeFirst().entries().length;
      }
    }
    return list;
  }

  /** Creates the list of {@code anchor}, and the missing lists of the other balls of its batch. */
  private void createLists(int anchor, double reach) {
    List<ListBuilder> builders = new ArrayList<>();
    int firstBall = anchor - anchor % BATCH_SIZE;
    int endBall = Math.min(firstBall + BATCH_SIZE, chain.getBallCount());
    for (int ball = firstBall; ball < endBall; ball++) {
      if (ball == anchor
          || (2 * entryCount < MAX_ENTRY_COUNT && !listsByAnchor.containsKey(ball))) {
        builders.add(new ListBuilder(ball, ball == anchor ? reach : 0));
      }
    }
    float[][] centers = builders.stream().map(builder -> builder.center).toArray(float[][]::new);
    for (int start = 0; start < builders.getLast().groupEnd; start += BallChain.BLOCK_SIZE) {
      scanBlock(builders, centers, start);
    }
    for (ListBuilder builder : builders) {
      NeighborList list = builder.build();
      NeighborList previous = listsByAnchor.put(builder.anchor, list);
      entryCount += list.entries().length - (previous == null ? 0 : previous.entries().length);
    }
  }

  private void scanBlock(List<ListBuilder> builders, float[][] centers, int start) {
    double maxRadius = chain.getMaxRadius(start / BallChain.BLOCK_SIZE);
    double[] limits = new double[builders.size()];
    Arrays.setAll(limits, index -> builders.get(index).computeMaxSquaredDistance(start, maxRadius));
    chain
        .getTable(start / BallChain.BLOCK_SIZE)
        .filterCenters(centers, limits, (index, ball) -> builders.get(index).offer(start + ball));
  }

  /** Collects the balls within a given reach, and at least the {@link #MIN_LIST_LENGTH} nearest. */
  private final class ListBuilder {
    final int anchor;
    final int groupEnd;
    private double minReach;
    private boolean isTruncated;
    final float[] center;
    private final LongArrayList entries = new LongArrayList();

    /** Every scanned ball that is not in {@link #entries} is farther than this. */
    private double reach = Double.POSITIVE_INFINITY;

    private int trimLength = 2 * MIN_LIST_LENGTH;

    ListBuilder(int anchor, double minReach) {
      this.anchor = anchor;
      this.minReach = minReach;
      groupEnd = chain.getGroupEnd(anchor);
      center = chain.copyCenter(anchor);
    }

    /** Bounds the centers within reach among balls from {@code start} on, of limited radius. */
    double computeMaxSquaredDistance(int start, double maxRadius) {
      double limit =
          reach + (chain.getGroupEnd(start) == groupEnd ? Math.min(reach, maxRadius) : maxRadius);
      return chain.computeUpperBound(limit * limit);
    }

    void offer(int ball) {
      if (ball >= groupEnd) {
        return;
      }
      double estimate = chain.estimateSquaredDistance(ball, center);
      double separation = Math.sqrt(chain.computeLowerBound(estimate));
      double gap = separation - chain.getRadius(ball);
      // Inside the anchor, a ball of the same group ends at the bisector.
      gap = chain.getGroupEnd(ball) == groupEnd ? Math.max(gap, separation / 2) : gap;
      if (gap <= reach) {
        int gapBits = Float.floatToRawIntBits(Math.max(0, Math.nextDown((float) gap)));
        entries.add((long) gapBits << Integer.SIZE | ball);
        if (entries.size() >= trimLength && (reach > minReach || entries.size() > getMaxLength())) {
          trimEntries();
          trimLength = 2 * entries.size();
        }
      }
    }

    private void trimEntries() {
      Arrays.sort(entries.elements(), 0, entries.size());
      if (entries.size() > getMaxLength()) {
        // The scan of the remaining balls then collects only those that can stay in the list.
        double maxReach = getGap(entries.getLong(getMaxLength()));
        isTruncated |= maxReach < minReach;
        minReach = Math.min(minReach, maxReach);
      }
      if (entries.size() > MIN_LIST_LENGTH) {
        reach = Math.max(minReach, getGap(entries.getLong(MIN_LIST_LENGTH - 1)));
        while (getGap(entries.topLong()) > reach) {
          entries.popLong();
        }
      }
    }

    NeighborList build() {
      trimEntries();
      long[] sorted = entries.toLongArray();
      int maxLength = getMaxLength();
      return sorted.length <= maxLength
          ? new NeighborList(reach, isTruncated, sorted)
          : new NeighborList(getGap(sorted[maxLength]), true, Arrays.copyOf(sorted, maxLength));
    }
  }

  private int getMaxLength() {
    return chain.getBallCount() / MIN_BALLS_PER_ENTRY;
  }

  private static float getGap(long entry) {
    return Float.intBitsToFloat((int) (entry >>> Integer.SIZE));
  }
}
