package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What the planners know about one cell.
 *
 * @param pathNodes the cell's leaves and their ancestors
 * @param leafIds the leaves that the cell owns
 * @param pointCount the number of points in the cell
 * @param points a uniform sample without replacement, row-major, in random order, of up to {@link
 *     #MAX_POINT_COUNT} rows
 * @param queries a uniform sample of up to {@link #MAX_QUERY_COUNT} recent queries
 */
public record CellSample(
    int dimension,
    List<TreeNode> pathNodes,
    long[] leafIds,
    long pointCount,
    float[] points,
    List<QueryBall> queries) {
  /** The number of points to sample from a cell that has more. */
  public static final int MAX_POINT_COUNT = 16_384;

  /** The number of queries to keep. */
  public static final int MAX_QUERY_COUNT = 512;

  public CellSample {
    if (dimension < 1 || points.length % dimension != 0) {
      throw new IllegalArgumentException(
          "points.length=%d is not a multiple of dimension=%d".formatted(points.length, dimension));
    }
  }

  /** Returns a tree of the path nodes, in which the leaves of other cells are placeholders. */
  RoutingTree createTree() {
    return RoutingTree.createForCell(dimension, pathNodes);
  }

  /** Returns up to {@code maxCount} points in random order; fewer in high dimensions. */
  List<float[]> selectPoints(int maxCount, RandomGenerator random) {
    int affordableCount = (int) ((long) maxCount * 64 / Math.max(64, dimension));
    return Vectors.sampleRows(dimension, points, Math.max(affordableCount, 2048), random);
  }

  /** Returns the share of {@code sampleSize} points that is safely at most half of the cell. */
  double computeMaxMovedShare(int sampleSize) {
    double unsampledShare = Math.max(0, 1 - (double) sampleSize / pointCount);
    return 0.5 - 4 * Math.sqrt(0.25 * unsampledShare / sampleSize);
  }
}
