package dev.coppice.bench.data;

import dev.coppice.bench.data.ClusterModel.Cluster;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The synthetic data families. A row depends only on the parameters, the seed and its index. */
public enum Family {
  ARCS(3_000),
  BLOBS(50_000),
  DRIVES(50_000),
  GRAINS(600),
  TOWNS(1_500);

  /**
   * New data fills this many clusters at a time, and reuses them after {@link #NEW_CLUSTER_COUNT}.
   */
  private static final int GROWING_CLUSTER_COUNT = 2;

  private static final int NEW_CLUSTER_COUNT = 512;

  private final int defaultClusterSize;

  Family(int defaultClusterSize) {
    this.defaultClusterSize = defaultClusterSize;
  }

  public int getDefaultClusterSize() {
    return defaultClusterSize;
  }

  /** Returns {@code count} base rows in clusters of {@code clusterSize} points on average. */
  public Dataset createDataset(long count, int dimension, int clusterSize, long seed) {
    var stream = new RandomStream(seed);
    int clusterCount = Math.toIntExact(Math.max(1, count / clusterSize));
    RandomGenerator modelRandom = stream.derive("model").createGenerator(0);
    ClusterModel model =
        switch (this) {
          case ARCS -> new ArcsModel(dimension, modelRandom);
          case GRAINS -> new GrainsModel(dimension, modelRandom);
          case BLOBS -> new BlobsModel(dimension);
          case DRIVES -> new DrivesModel(dimension, modelRandom);
          case TOWNS -> new TownsModel(dimension, clusterCount, modelRandom);
        };
    List<Cluster> clusters = createClusters(model, clusterCount, stream.derive("clusters"));
    RandomStream weights = stream.derive("weights");
    IntToDoubleFunction getWeight = index -> model.sampleWeight(weights.createGenerator(index));
    var bySize = new Mixture(dimension, clusters, getWeight);
    var byZipfRank =
        new Mixture(
            dimension,
            clusters,
            index -> model.getPopularityFactor(getWeight.applyAsDouble(index)) / (index + 1));
    Rows base = bySize.createRandomRows(stream.derive("base")).limit(count);
    return new Dataset(
        base,
        base,
        bySize.createOrderedRows(stream.derive("base"), count),
        bySize.createRandomRows(stream.derive("uniform queries")),
        byZipfRank.createRandomRows(stream.derive("skewed queries")),
        bySize.createOrderedRows(stream.derive("ordered queries"), count),
        bySize.createRandomRows(stream.derive("updates")),
        createNewRows(model, dimension, clusterSize, stream.derive("new data")));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static Rows createNewRows(
      ClusterModel model, int dimension, int clusterSize, RandomStream stream) {
    List<Cluster> clusters = createClusters(model, NEW_CLUSTER_COUNT, stream.derive("clusters"));
    return new Rows(
        dimension,
        Rows.UNBOUNDED,
        row -> {
          RandomGenerator random = stream.createGenerator(row);
          long index = row / clusterSize + random.nextInt(GROWING_CLUSTER_COUNT);
          return clusters.get((int) (index % NEW_CLUSTER_COUNT)).sampleVector(random);
        });
  }

  private static List<Cluster> createClusters(ClusterModel model, int count, RandomStream stream) {
    return IntStream.range(0, count)
        .mapToObj(index -> model.createCluster(stream.createGenerator(index)))
        .toList();
  }

  /** Clusters with sampling weights. */
  private static final class Mixture {
    private final int dimension;
    private final List<Cluster> clusters;
    private final double[] cumulativeWeights;

    Mixture(int dimension, List<Cluster> clusters, IntToDoubleFunction getWeight) {
      this.dimension = dimension;
      this.clusters = clusters;
      cumulativeWeights = new double[clusters.size()];
      Arrays.setAll(
          cumulativeWeights,
          index ->
              getWeight.applyAsDouble(index) + (index == 0 ? 0 : cumulativeWeights[index - 1]));
    }

    Rows createRandomRows(RandomStream stream) {
      return new Rows(
          dimension,
          Rows.UNBOUNDED,
          row -> {
            RandomGenerator random = stream.createGenerator(row);
            return findCluster(random.nextDouble()).sampleVector(random);
          });
    }

    Rows createOrderedRows(RandomStream stream, long count) {
      return new Rows(
          dimension,
          count,
          row -> findCluster((double) row / count).sampleVector(stream.createGenerator(row)));
    }

    private Cluster findCluster(double quantile) {
      int index =
          Arrays.binarySearch(cumulativeWeights, quantile * cumulativeWeights[clusters.size() - 1]);
      return clusters.get(index >= 0 ? index : -index - 1);
    }
  }
}
