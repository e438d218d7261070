package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.clustering.Vectors;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** Takes the {@link SubtreeSample} of one cell. */
public final class SubtreeSampler {
  /** The sampled queries stand for searches with this {@code k}. */
  public static final int NEIGHBOR_COUNT = 20;

  private static final int COMPONENTS_PER_FULL_CELL = 1 << 18;
  private static final int MIN_POINTS_PER_FULL_CELL = 128;
  private static final int MAX_POINTS_PER_FULL_CELL = 4096;
  private static final int QUERIES_PER_FULL_CELL = 128;

  private SubtreeSampler() {}

  /** Returns the number of points to sample. The rate is the same in all cells of a cluster. */
  public static int getSampleSize(int dimension, long pointCount, int maxCellSize) {
    double rate = (double) getFullSampleSize(dimension, maxCellSize) / maxCellSize;
    return (int)
        Math.ceil(rate * Math.min((double) pointCount, RebuildEstimate.MAX_SIZE * maxCellSize));
  }

  /**
   * Returns the part of {@code cell} that lies below {@code subtreeId}.
   *
   * @param cell has {@link #getSampleSize} points
   * @param findRadius returns the distance from a vector to its {@link #NEIGHBOR_COUNT}th neighbor
   *     in the cell, or infinity
   */
  public static SubtreeSample createSample(
      CellSample cell,
      long subtreeId,
      int maxCellSize,
      ToDoubleFunction<float[]> findRadius,
      RandomGenerator random) {
    RoutingTree tree = cell.createTree();
    LongSet subtreeIds = new LongOpenHashSet();
    tree.getSubtreeNodes(subtreeId).stream().mapToLong(TreeNode::id).forEach(subtreeIds::add);
    List<float[]> rows =
        Vectors.sampleRows(cell.dimension(), cell.points(), Integer.MAX_VALUE, random);
    int queryInterval =
        Math.max(8, getFullSampleSize(cell.dimension(), maxCellSize) / QUERIES_PER_FULL_CELL);
    FloatArrayList points = new FloatArrayList();
    List<QueryBall> queries = new ArrayList<>();
    long memberCount = 0;
    for (int index = 0; index < rows.size(); index++) {
      float[] row = rows.get(index);
      boolean isMember = subtreeIds.contains(tree.findLeaf(row).id());
      memberCount += isMember ? 1 : 0;
      double radius =
          index % queryInterval == 0 ? findRadius.applyAsDouble(row) : Double.POSITIVE_INFINITY;
      if (Double.isFinite(radius)) {
        queries.add(new QueryBall(row, radius, true));
      } else if (isMember) {
        points.addElements(points.size(), row);
      }
    }
    return new SubtreeSample(
        cell.pointCount() * memberCount / Math.max(1, rows.size()), points.toFloatArray(), queries);
  }

  private static int getFullSampleSize(int dimension, int maxCellSize) {
    return Math.min(
        maxCellSize,
        Math.clamp(
            COMPONENTS_PER_FULL_CELL / dimension,
            MIN_POINTS_PER_FULL_CELL,
            MAX_POINTS_PER_FULL_CELL));
  }
}
