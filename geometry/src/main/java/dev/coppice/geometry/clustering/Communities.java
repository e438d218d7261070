package dev.coppice.geometry.clustering;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides a neighbor graph into communities. Connected components would not do: in a thin sample a
 * few edges chain hundreds of neighboring clusters together.
 */
final class Communities {
  /** A community joins its closest neighbor while more than this share of its edges leave it. */
  private static final double MAX_LEAVING_SHARE = 0.3;

  /** Two communities with this many mutual edges are parts of one cluster of few dimensions. */
  private static final int MIN_MUTUAL_COUNT = 3;

  /** Those edges must also number this share of the points of the smaller community. */
  private static final double MIN_MUTUAL_SHARE = 0.05;

  /**
   * A community next to one that is this many times larger is its fringe, as in real embeddings.
   */
  private static final int MIN_FRINGE_RATIO = 10;

  /** Few rounds reach a fringe, and many would chain clusters again. */
  private static final int FRINGE_ROUND_COUNT = 3;

  /** Receives the number of edges between two communities. */
  private interface LinkVisitor {
    void visit(int community, int other, int edgeCount);
  }

  private final int pointCount;
  private final DisjointSets sets;
  private final LongArrayList edges = new LongArrayList();
  private final LongArrayList mutualEdges = new LongArrayList();
  private final int[] degrees;

  Communities(int pointCount) {
    this.pointCount = pointCount;
    sets = new DisjointSets(pointCount);
    degrees = new int[pointCount];
  }

  /**
   * Adds the edge from a point to one of its neighbors.
   *
   * @param isMutual whether the point is also a neighbor of its neighbor
   */
  void addEdge(int point, int neighbor, boolean isMutual) {
    edges.add(encodeEdge(point, neighbor));
    degrees[point]++;
    degrees[neighbor]++;
    if (isMutual && point < neighbor) {
      mutualEdges.add(encodeEdge(point, neighbor));
    }
  }

  /** Returns the points of each community. */
  List<IntList> findCommunities() {
    boolean hasJoined = true;
    while (hasJoined) {
      hasJoined = joinOpenCommunities();
    }
    int[] sizes = countPoints();
    visitLinks(
        mutualEdges,
        (community, other, edgeCount) -> {
          if (edgeCount >= MIN_MUTUAL_COUNT
              && edgeCount >= MIN_MUTUAL_SHARE * Math.min(sizes[community], sizes[other])) {
            sets.unite(community, other);
          }
        });
    for (int round = 0; round < FRINGE_ROUND_COUNT; round++) {
      absorbFringes();
    }
    return sets.listSets();
  }

  /** Joins each community to its largest neighbor, if that is much larger. */
  private void absorbFringes() {
    int[] sizes = countPoints();
    int[] largest = IntStream.range(0, pointCount).toArray();
    visitLinks(
        edges,
        (community, other, _) -> {
          if (sizes[other] > sizes[largest[community]]) {
            largest[community] = other;
          }
        });
    for (int community = 0; community < pointCount; community++) {
      if (sizes[largest[community]] > MIN_FRINGE_RATIO * sizes[community]) {
        sets.unite(community, largest[community]);
      }
    }
  }

  /** Returns the size of each community at the index of its root. */
  private int[] countPoints() {
    int[] sizes = new int[pointCount];
    for (int point = 0; point < pointCount; point++) {
      sizes[sets.findRoot(point)]++;
    }
    return sizes;
  }

  /** Returns whether any community joined another. */
  private boolean joinOpenCommunities() {
    int[] volumes = new int[pointCount];
    for (int point = 0; point < pointCount; point++) {
      volumes[sets.findRoot(point)] += degrees[point];
    }
    int[] leavingCounts = new int[pointCount];
    int[] closest = new int[pointCount];
    int[] closestCounts = new int[pointCount];
    visitLinks(
        edges,
        (community, other, edgeCount) -> {
          leavingCounts[community] += edgeCount;
          if (edgeCount > closestCounts[community]) {
            closestCounts[community] = edgeCount;
            closest[community] = other;
          }
        });
    boolean hasJoined = false;
    for (int community = 0; community < pointCount; community++) {
      if (leavingCounts[community] > MAX_LEAVING_SHARE * volumes[community]) {
        sets.unite(community, closest[community]);
        hasJoined = true;
      }
    }
    return hasJoined;
  }

  /** Visits each linked pair in both directions, and removes the edges within a community. */
  private void visitLinks(LongArrayList links, LinkVisitor visitor) {
    long[] values = links.elements();
    int count = 0;
    for (int index = 0; index < links.size(); index++) {
      int first = sets.findRoot((int) (values[index] >>> Integer.SIZE));
      int second = sets.findRoot((int) values[index]);
      if (first != second) {
        values[count++] = encodeEdge(Math.min(first, second), Math.max(first, second));
      }
    }
    links.size(count);
    Arrays.sort(values, 0, count);
    for (int start = 0, end = 0; start < count; start = end) {
      while (end < count && values[end] == values[start]) {
        end++;
      }
      int first = (int) (values[start] >>> Integer.SIZE);
      visitor.visit(first, (int) values[start], end - start);
      visitor.visit((int) values[start], first, end - start);
    }
  }

  private static long encodeEdge(int first, int second) {
    return (long) first << Integer.SIZE | second;
  }
}
