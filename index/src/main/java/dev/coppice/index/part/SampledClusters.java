package dev.coppice.index.part;

import dev.coppice.geometry.clustering.DisjointSets;
import dev.coppice.index.kernel.FloatKernels;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The clusters of a sample: the connected components of its nearest-neighbor graph. Unlike {@link
 * SeparatedBalls}, they need no empty shell around them.
 */
final class SampledClusters {

  private static final int MIN_COMPONENT_SIZE = 4;

  /**
   * A wide component absorbs none whose squared edges are this much shorter. Outliers and thinly
   * sampled clusters form such a component, which overlaps every cluster.
   */
  private static final float MAX_DENSITY_RATIO = 4;

  /** Components overlap if their squared distance is below this multiple of their two variances. */
  private static final float MIN_SEPARATION = 1;

  /** A row belongs to no component beyond this multiple of its variance. */
  private static final float MAX_VARIANCE_RATIO = 6;

  /** Thinly sampled clusters form a component whose spacing is about its variance. */
  private static final float MAX_RESOLVED_SPACING = 0.75f;

  private final int dimension;

  /** Subtracted from every vector, because distances come from dot products. */
  private final float[] origin;

  private final float[] centerColumns;
  private final float[] centerSquaredNorms;
  private final float[] variances;

  /** By component: the mean squared length of its rows' third edges. */
  private final float[] spacings;

  private final int[] clustersByComponent;
  private final int clusterCount;
  private final boolean isResolved;

  private final float[] dots;

  /**
   * Finds the clusters of the row-major {@code sample}, which it centers in place.
   *
   * @param minRowCount the fewest sampled rows of a cluster
   */
  SampledClusters(float[] sample, int dimension, int minRowCount) {
    this.dimension = dimension;
    origin = Matrices.centerRows(sample, dimension);
    var edges = new NearestEdges(sample, dimension);

    List<IntList> components =
        edges.findComponents().stream()
            .filter(rows -> rows.size() >= Math.max(MIN_COMPONENT_SIZE, minRowCount))
            .toList();
    spacings = new float[components.size()];
    float[] centers = new float[components.size() * dimension];
    variances = new float[components.size()];
    centerSquaredNorms = new float[components.size()];
    for (int component = 0; component < components.size(); component++) {
      IntList rows = components.get(component);
      float[] members = new float[rows.size() * dimension];
      for (int index = 0; index < rows.size(); index++) {
        System.arraycopy(
            sample, rows.getInt(index) * dimension, members, index * dimension, dimension);
        spacings[component] += edges.getReferenceLength(rows.getInt(index)) / rows.size();
      }
      float[] center = Matrices.centerRows(members, dimension);
      System.arraycopy(center, 0, centers, component * dimension, dimension);
      centerSquaredNorms[component] = Matrices.computeSquaredNorm(center, 0, dimension);
      variances[component] =
          Matrices.computeSquaredNorm(members, 0, members.length) / (rows.size() - 1);
    }

    centerColumns = Matrices.transpose(centers, components.size(), dimension);
    dots = new float[Matrices.padColumnCount(components.size())];
    List<IntList> clusters = mergeOverlappingComponents(centers);
    clusterCount = clusters.size();
    isResolved =
        clusterCount == 1
            && IntStream.range(0, variances.length)
                .anyMatch(
                    component ->
                        2 * components.get(component).size() * dimension > sample.length
                            && spacings[component] < MAX_RESOLVED_SPACING * variances[component]);
    clustersByComponent = new int[components.size()];
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      for (int component : clusters.get(cluster)) {
        clustersByComponent[component] = cluster;
      }
    }
  }

  int getCount() {
    return clusterCount;
  }

  /** Returns whether the sample is one cluster, in which a denser sample would find no others. */
  boolean isOneResolvedCluster() {
    return isResolved;
  }

  /** Returns the cluster of {@code vector}, which it modifies, or {@link #getCount} for none. */
  int findCluster(float[] vector) {
    for (int column = 0; column < dimension; column++) {
      vector[column] -= origin[column];
    }
    FloatKernels.combineRows(centerColumns, dimension, dots.length, vector, 0, dots, 0);
    float squaredNorm = Matrices.computeSquaredNorm(vector, 0, dimension);
    int cluster = clusterCount;
    float minSquaredDistance = Float.POSITIVE_INFINITY;
    for (int component = 0; component < variances.length; component++) {
      float squaredDistance = squaredNorm + centerSquaredNorms[component] - 2 * dots[component];
      if (squaredDistance < MAX_VARIANCE_RATIO * variances[component]
          && squaredDistance < minSquaredDistance) {
        minSquaredDistance = squaredDistance;
        cluster = clustersByComponent[component];
      }
    }
    return cluster;
  }

  private List<IntList> mergeOverlappingComponents(float[] centers) {
    var sets = new DisjointSets(variances.length);
    for (int first = 0; first < variances.length; first++) {
      float[] center = Arrays.copyOfRange(centers, first * dimension, (first + 1) * dimension);
      for (int second = 0; second < first; second++) {
        boolean hasSimilarDensity =
            Math.max(spacings[first], spacings[second])
                < MAX_DENSITY_RATIO * Math.min(spacings[first], spacings[second]);
        float varianceSum =
            hasSimilarDensity
                ? variances[first] + variances[second]
                : 2 * Math.min(variances[first], variances[second]);
        if (FloatKernels.estimateSquaredDistance(center, centers, second * dimension)
            < MIN_SEPARATION * varianceSum) {
          sets.unite(first, second);
        }
      }
    }
    return sets.listSets();
  }
}
