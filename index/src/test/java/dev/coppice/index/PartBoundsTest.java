package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.coppice.geometry.CenterCodes;
import dev.coppice.geometry.Distance;
import dev.coppice.index.part.scoring.PartBounds;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the proof of filter 1 directly: no part's bound exceeds the distance of its nearest row.
 */
class PartBoundsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int CLUSTER_COUNT = 12;

  private final SplittableRandom random = new SplittableRandom(SEED);

  /** The scales reach both limits of the support table, and both ends of float32. */
  static Stream<Arguments> listDimensionsScalesAndOffsets() {
    return Stream.of(1, 2, 19, 64)
        .flatMap(
            dimension ->
                Stream.of(-140, -75, -62, -52, -48, 0, 46, 50, 60, 64, 105)
                    .flatMap(
                        exponent ->
                            Stream.of(0, 50_000)
                                .map(offset -> Arguments.of(dimension, exponent, offset))));
  }

  @ParameterizedTest
  @MethodSource("listDimensionsScalesAndOffsets")
  void noBoundExcludesRowOnTheBoundary(int dimension, int exponent, int offset) {
    Supplier<float[]> sampler =
        transformVectors(createClusters(dimension), (float) offset, exponent);
    checkQueries(buildSegment(dimension, sampler, 1500), sampler);
  }

  /** So many parts that the bounds come from the byte codes of their centroids. */
  @ParameterizedTest
  @ValueSource(ints = {-62, -30, 0, 45, 57, 100})
  void noBoundOfManyPartsExcludesRowOnTheBoundary(int exponent) {
    Supplier<float[]> sampler =
        transformVectors(VectorFamily.BLOBS.createSampler(24, 100, SEED), 1000, exponent);
    Segment segment = buildSegment(24, sampler, 8000);

    checkQueries(segment, sampler);
    assertThat(exponent != 0 || segment.getPartCount() > 64).isTrue();
  }

  @Test
  void halfSpacesExcludeClustersWhoseBallsOverlap() {
    Supplier<float[]> sampler = VectorFamily.SHEETS.createSampler(64, 20, SEED);
    Segment segment = buildSegment(64, sampler, 20_000);

    int ballCount = 0;
    int halfSpaceCount = 0;
    for (int index = 0; index < 50; index++) {
      float[] query = sampler.get();
      float[] bounds = computeBounds(segment, query);
      for (int part = 0; part < segment.getPartCount(); part++) {
        double centroidDistance =
            Math.sqrt(Distance.computeSquaredDistance(query, getCentroid(segment, part)));
        ballCount += centroidDistance - segment.getPart(part).model().radius() <= 2 ? 1 : 0;
        halfSpaceCount += bounds[part] <= 2 ? 1 : 0;
      }
    }

    assertThat(segment.getPartCount()).isGreaterThanOrEqualTo(20);
    assertThat(halfSpaceCount).isLessThan(ballCount / 2);
  }

  /** An empty ball is tight for a query between the pivot and the nearest outlier. */
  @ParameterizedTest
  @ValueSource(ints = {-48, 0, 40})
  void emptyBallsExcludeOutliersAroundPivots(int exponent) {
    Supplier<float[]> sampler = transformVectors(this::sampleClusterOrOutlier, 1000, exponent);
    Segment segment = buildSegment(16, sampler, 4000);
    int widestPart =
        IntStream.range(0, segment.getPartCount())
            .boxed()
            .max(Comparator.comparingDouble(part -> segment.getPart(part).model().radius()))
            .orElseThrow();

    int excludedCount = 0;
    for (int pivot = 0; pivot < CLUSTER_COUNT; pivot++) {
      float[] centroid = getCentroid(segment, pivot);
      excludedCount += computeBounds(segment, centroid)[widestPart] > 0 ? 1 : 0;
      float[] row =
          Collections.min(
              listRows(segment, widestPart),
              Comparator.comparingDouble(
                  vector -> Distance.computeSquaredDistance(vector, centroid)));
      for (double step : new double[] {0, 0.1, 0.5, 0.99, 1}) {
        float[] query = new float[row.length];
        for (int index = 0; index < row.length; index++) {
          query[index] = (float) (centroid[index] + step * (row[index] - centroid[index]));
        }
        checkBounds(segment, query);
      }
    }

    assertThat(excludedCount).isEqualTo(CLUSTER_COUNT);
  }

  private float[] sampleClusterOrOutlier() {
    var centerRandom = new SplittableRandom(random.nextInt(CLUSTER_COUNT));
    double deviation = random.nextInt(50) == 0 ? 1 : 0.02;
    float[] vector = new float[16];
    for (int index = 0; index < vector.length; index++) {
      vector[index] = (float) random.nextGaussian(centerRandom.nextGaussian(), deviation);
    }
    return vector;
  }

  private static Supplier<float[]> transformVectors(
      Supplier<float[]> sampler, float offset, int exponent) {
    return () -> {
      float[] vector = sampler.get();
      for (int index = 0; index < vector.length; index++) {
        vector[index] = Math.scalb(vector[index] + offset, exponent);
      }
      return vector;
    };
  }

  private void checkQueries(Segment segment, Supplier<float[]> sampler) {
    List<float[]> queries = new ArrayList<>();
    for (int part = 0; part < segment.getPartCount(); part++) {
      queries.add(sampler.get());
      queries.add(getCentroid(segment, part));
      queries.addAll(createNormalQueries(segment, part, random.nextInt(segment.getPartCount())));
    }
    for (VectorFamily family : VectorFamily.values()) {
      queries.add(family.createSampler(segment.getDimension(), 1, SEED).get());
    }
    queries.forEach(query -> checkBounds(segment, query));
  }

  /** Separate clusters of integers, so that distances tie. The first consists of one vector. */
  private Supplier<float[]> createClusters(int dimension) {
    List<float[]> centers = new ArrayList<>();
    for (int cluster = 0; cluster < CLUSTER_COUNT; cluster++) {
      float[] center = new float[dimension];
      for (int index = 0; index < dimension; index++) {
        center[index] = (float) (index == 0 ? cluster : random.nextInt(4));
      }
      centers.add(center);
    }
    return () -> {
      int cluster = random.nextInt(CLUSTER_COUNT);
      float[] vector = centers.get(cluster).clone();
      for (int index = 0; cluster > 0 && index < dimension; index++) {
        vector[index] += (float) random.nextInt(-4, 5) / 128;
      }
      return vector;
    };
  }

  /**
   * Returns queries for which a half-space is tight: they start at the row of a part that is
   * nearest to a pivot's side, and move along the normal.
   */
  private static List<float[]> createNormalQueries(Segment segment, int part, int pivot) {
    float[] centroid = getCentroid(segment, part);
    float[] pivotCentroid = getCentroid(segment, pivot);
    float[] row =
        Collections.min(
            listRows(segment, part),
            Comparator.comparingDouble(
                vector ->
                    Distance.computeSquaredDistance(vector, pivotCentroid)
                        - Distance.computeSquaredDistance(vector, centroid)));
    List<float[]> queries = new ArrayList<>();
    for (double step : new double[] {0, 1e-6, 0.5, 0.9, 1, 1e3, 1e7}) {
      float[] query = new float[row.length];
      for (int index = 0; index < row.length; index++) {
        double value = row[index] + step * ((double) pivotCentroid[index] - centroid[index]);
        query[index] = (float) Math.clamp(value, -Float.MAX_VALUE, Float.MAX_VALUE);
      }
      queries.add(query);
    }
    return queries;
  }

  private static void checkBounds(Segment segment, float[] query) {
    float[] bounds = computeBounds(segment, query);
    float[] vector = new float[query.length];
    for (int part = 0; part < segment.getPartCount(); part++) {
      Part rows = segment.getPart(part);
      for (int row = rows.firstRow(); row < rows.firstRow() + rows.model().rowCount(); row++) {
        segment.copyVector(row, vector, 0);
        float maxBound = PartBounds.getMaxBound(Distance.computeSquaredDistance(query, vector));
        if (!(bounds[part] <= maxBound)) {
          fail(
              "part %d has bound=%s, but row %d has maxBound=%s",
              part, bounds[part], row, maxBound);
        }
      }
    }
  }

  private static float[] computeBounds(Segment segment, float[] query) {
    float[] bounds = new float[CenterCodes.padCount(segment.getPartCount())];
    segment
        .getPartBounds()
        .computeBounds(query, new CenterCodes.Scratch(), new float[bounds.length], bounds, 0);
    return bounds;
  }

  private static Segment buildSegment(int dimension, Supplier<float[]> sampler, int rowCount) {
    var store = new PointStore(dimension, true, new SegmentCatalog(new InMemorySegmentStorage()));
    StoreFixtures.insertRows(store, sampler, 0, rowCount);
    StoreFixtures.runMaintenance(store, true);
    return (Segment) store.acquireSnapshot().getViews().getFirst().source();
  }

  private static float[] getCentroid(Segment segment, int part) {
    return segment.getPart(part).model().featureMap().centroid();
  }

  private static List<float[]> listRows(Segment segment, int partIndex) {
    Part part = segment.getPart(partIndex);
    return IntStream.range(part.firstRow(), part.firstRow() + part.model().rowCount())
        .mapToObj(
            row -> {
              float[] vector = new float[segment.getDimension()];
              segment.copyVector(row, vector, 0);
              return vector;
            })
        .toList();
  }
}
