package dev.coppice.index.part;

import dev.coppice.geometry.clustering.DisjointSets;
import dev.coppice.index.kernel.FloatKernels;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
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

  /** By column of {@link #centerColumns}: its component. Dropped components have no column. */
  private final int[] componentsByColumn;

  private final float[] centerColumns;
  private final float[] centerSquaredNorms;
  private final float[] variances;

  /** By component: the mean squared length of its rows' third edges. */
  private final float[] spacings;

  private final int[] clustersByComponent;
  private final int clusterCount;
  private final boolean isResolved;
  private final boolean hasDroppedClusters;

  private final float[] dots;

  /**
   * Finds the clusters of the row-major {@code sample}, which it centers in place.
   *
   * @param minRowCount the fewest sampled rows of a cluster
   * @param maxSmallRowCount the most sampled rows of a cluster that {@link CoplanarClusters} drops
   */
  SampledClusters(float[] sample, int dimension, int minRowCount, int maxSmallRowCount) {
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

    List<IntList> clusters = new ArrayList<>(mergeOverlappingComponents(centers));
    hasDroppedClusters =
        dropCoplanarClusters(clusters, components, maxSmallRowCount, sample, centers);
    componentsByColumn = clusters.stream().flatMapToInt(IntList::intStream).sorted().toArray();
    for (int column = 0; column < componentsByColumn.length; column++) {
      System.arraycopy(
          centers, componentsByColumn[column] * dimension, centers, column * dimension, dimension);
    }
    centerColumns = Matrices.transpose(centers, componentsByColumn.length, dimension);
    dots = new float[Matrices.padColumnCount(componentsByColumn.length)];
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

  /** Returns whether the sample has coplanar clusters, of which a denser one would find more. */
  boolean hasDroppedClusters() {
    return hasDroppedClusters;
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
    for (int column = 0; column < componentsByColumn.length; column++) {
      int component = componentsByColumn[column];
      float squaredDistance = squaredNorm + centerSquaredNorms[component] - 2 * dots[column];
      if (squaredDistance < MAX_VARIANCE_RATIO * variances[component]
          && squaredDistance < minSquaredDistance) {
        minSquaredDistance = squaredDistance;
        cluster = clustersByComponent[component];
      }
    }
    return cluster;
  }

  /** Removes the small clusters that are coplanar with many others; returns whether any was. */
  private boolean dropCoplanarClusters(
      List<IntList> clusters,
      List<IntList> components,
      int maxSmallRowCount,
      float[] sample,
      float[] centers) {
    int[] smallComponents =
        clusters.stream()
            .filter(cluster -> cluster.size() == 1)
            .mapToInt(cluster -> cluster.getInt(0))
            .filter(component -> components.get(component).size() <= maxSmallRowCount)
            .toArray();
    boolean[] isCoplanar =
        CoplanarClusters.findClusters(
            copyRows(centers, Arrays.stream(smallComponents)),
            copyRows(
                sample,
                Arrays.stream(smallComponents).map(index -> components.get(index).getInt(0))));
    boolean[] isDropped = new boolean[variances.length];
    for (int index = 0; index < smallComponents.length; index++) {
      isDropped[smallComponents[index]] = isCoplanar[index];
    }
    return clusters.removeIf(cluster -> isDropped[cluster.getInt(0)]);
  }

  private float[][] copyRows(float[] matrix, IntStream rows) {
    return rows.mapToObj(row -> Arrays.copyOfRange(matrix, row * dimension, (row + 1) * dimension))
        .toArray(float[][]::new);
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
