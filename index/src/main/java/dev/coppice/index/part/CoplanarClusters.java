package dev.coppice.index.part;

import dev.coppice.index.kernel.FloatKernels;
import java.util.Arrays;

/**
 * Finds the clusters whose centers and rows share a subspace of few dimensions with many others, as
 * the groups of near-duplicates within one larger cluster do. The boxes and stages of one part
 * separate such clusters at less cost than a part for each.
 *
 * <p>It compares a direction within each cluster with the edges between neighboring centers. If
 * they share {@code d} dimensions, their mean squared cosine is {@code 1 / d}.
 */
final class CoplanarClusters {
  /** Fewer clusters cost little as parts, and their cosines are too noisy. */
  private static final int MIN_CLUSTER_COUNT = 24;

  private static final int MAX_EDGE_COUNT = 128;

  /** In a subspace of more dimensions, a part gets neither boxes nor stages. */
  private static final double MAX_DIMENSION = 36;

  /** The subspace must also have at most this share of all dimensions. */
  private static final double MAX_DIMENSION_SHARE = 0.6;

  /** The estimate for one cluster is noisy, so it may exceed that limit by this factor. */
  private static final double MAX_CLUSTER_DEVIATION = 1.5;

  /** A cluster counts as a point if its squared extent is below this share of its squared edge. */
  private static final float MAX_TIGHT_RATIO = 0.01f;

  private CoplanarClusters() {}

  /**
   * Returns by cluster whether it is coplanar with the others.
   *
   * @param members by cluster: one of its rows
   */
  static boolean[] findClusters(float[][] centers, float[][] members) {
    boolean[] isCoplanar = new boolean[centers.length];
    if (centers.length < MIN_CLUSTER_COUNT) {
      return isCoplanar;
    }
    int dimension = centers[0].length;
    int[] neighbors = new int[centers.length];
    Arrays.setAll(neighbors, cluster -> findNearestCenter(centers, cluster));
    float[][] edges = new float[centers.length][];
    Arrays.setAll(
        edges, cluster -> computeDirection(centers[cluster], centers[neighbors[cluster]]));
    double[] meanSquares = new double[centers.length];
    for (int cluster = 0; cluster < centers.length; cluster++) {
      float[] center = centers[cluster];
      boolean isTight =
          FloatKernels.estimateSquaredDistance(center, members[cluster], 0)
              < MAX_TIGHT_RATIO
                  * FloatKernels.estimateSquaredDistance(center, centers[neighbors[cluster]], 0);
      float[] direction = isTight ? edges[cluster] : computeDirection(center, members[cluster]);
      meanSquares[cluster] = computeMeanSquaredCosine(direction, cluster, edges, neighbors);
    }
    double minMeanSquare = 1 / Math.min(MAX_DIMENSION, MAX_DIMENSION_SHARE * dimension);
    if (Arrays.stream(meanSquares).sum() > minMeanSquare * centers.length) {
      for (int cluster = 0; cluster < centers.length; cluster++) {
        isCoplanar[cluster] = MAX_CLUSTER_DEVIATION * meanSquares[cluster] > minMeanSquare;
      }
    }
    return isCoplanar;
  }

  /** Omits the edges that touch that of {@code cluster}, which correlate in any dimension. */
  private static double computeMeanSquaredCosine(
      float[] direction, int cluster, float[][] edges, int[] neighbors) {
    double sum = 0;
    int count = 0;
    for (int other = 0; other < Math.min(edges.length, MAX_EDGE_COUNT); other++) {
      if (other != neighbors[cluster]
          && neighbors[other] != cluster
          && neighbors[other] != neighbors[cluster]) {
        double cosine = FloatKernels.computeDot(direction, 0, edges[other], 0, direction.length);
        sum += cosine * cosine;
        count++;
      }
    }
    return count < MIN_CLUSTER_COUNT / 2 ? 0 : sum / count;
  }

  private static int findNearestCenter(float[][] centers, int cluster) {
    int nearest = cluster;
    float minSquaredDistance = Float.POSITIVE_INFINITY;
    for (int other = 0; other < centers.length; other++) {
      float squaredDistance =
          FloatKernels.estimateSquaredDistance(centers[cluster], centers[other], 0);
      if (other != cluster && squaredDistance < minSquaredDistance) {
        minSquaredDistance = squaredDistance;
        nearest = other;
      }
    }
    return nearest;
  }

  /** Returns a unit vector, or zeros if the points are equal. */
  private static float[] computeDirection(float[] from, float[] to) {
    float length = (float) Math.sqrt(FloatKernels.estimateSquaredDistance(from, to, 0));
    float[] direction = new float[from.length];
    for (int index = 0; length > 0 && index < from.length; index++) {
      direction[index] = (to[index] - from[index]) / length;
    }
    return direction;
  }
}
