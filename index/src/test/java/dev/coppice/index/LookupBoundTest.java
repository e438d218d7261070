package dev.coppice.index;

import static dev.coppice.index.kernel.LookupKernels.MAX_SCORE;
import static dev.coppice.index.kernel.LookupKernels.SLOT_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.coppice.geometry.Distance;
import dev.coppice.index.kernel.LookupKernels;
import dev.coppice.index.part.LookupCodes;
import dev.coppice.index.part.scoring.LookupScorer;
import dev.coppice.index.part.scoring.PartQuery;
import dev.coppice.index.part.scoring.ScoreBound;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.Segment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the proof directly: a row passes the lookup codes at a radius of its own distance. */
class LookupBoundTest {
  private static final int ROUND_COUNT = 12;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final LookupScorer scorer = new LookupScorer();
  private final InMemorySegmentStorage storage = new InMemorySegmentStorage();

  @BeforeAll
  static void requireSupport() {
    assumeTrue(LookupKernels.IS_SUPPORTED, "this processor does not use lookup codes");
  }

  /** The bound is tight on a line, and on a lattice many rows lie on the edges of their levels. */
  @ParameterizedTest
  @CsvSource({
    "COLLINEAR, 20, 0, 0",
    "COLLINEAR, 20, -120, 0",
    "COLLINEAR, 20, 120, 0",
    "COLLINEAR, 20, 0, 1e6",
    "SHEETS, 64, 0, 0",
    "SHEETS, 64, -135, 0",
    "SHEETS, 64, 123, 0",
    "SHEETS, 64, 0, 1e5",
    "SHEETS, 200, 0, 0",
    "DECAYING, 64, 0, 0",
    "DECAYING, 200, 60, 1e21",
    "HEAVY_TAILS, 8, 0, 0",
    "HEAVY_TAILS, 14, -60, 0",
    "LATTICE, 4, 0, 0",
    "LATTICE, 4, 100, 1e33"
  })
  void noRowOnTheBoundaryIsExcluded(
      VectorFamily family, int dimension, int exponent, float offset) {
    Supplier<float[]> unscaled = family.createSampler(dimension, 1, random.nextLong());
    // With a repeated component and zeros appended, axes describe any family better.
    int paddedDimension = dimension + 16;
    Supplier<float[]> sampler =
        () -> {
          float[] vector = Arrays.copyOf(unscaled.get(), paddedDimension);
          vector[dimension] = vector[0];
          for (int index = 0; index < vector.length; index++) {
            vector[index] = Math.scalb(vector[index], exponent) + offset;
          }
          return vector;
        };
    Segment segment = createSegment(sampler, paddedDimension, 2000);

    int checkedPartCount = 0;
    for (int index = 0; index < segment.getPartCount(); index++) {
      Part part = segment.getPart(index);
      if (part.lookupCodes() != null) {
        checkedPartCount++;
        for (int round = 0; round < ROUND_COUNT; round++) {
          checkRound(segment, part, part.lookupCodes(), sampler);
        }
      }
    }

    assertThat(checkedPartCount).isPositive();
  }

  @Test
  void fewRowsBeyondTheRadiusPass() {
    Supplier<float[]> sampler = VectorFamily.SHEETS.createSampler(64, 1, 1);
    Segment segment = createSegment(sampler, 64, 4000);
    Part part = segment.getPart(0);
    float[] query = sampler.get();
    double[] squaredDistances =
        IntStream.range(0, part.rowCount())
            .mapToDouble(row -> Distance.computeSquaredDistance(query, readRow(segment, row)))
            .sorted()
            .toArray();

    selectBlocks(0, part, part.lookupCodes(), query, squaredDistances[19]);
    scorer.scoreBlocks(part.rowCount(), part.lookupCodes());

    scorer.selectRows(MAX_SCORE);
    assertThat(scorer.findRows(0, new int[5000], new short[5000])).isBetween(20, 70);
  }

  @Test
  void segmentLoadsNoCodesBeyondItsLimit() {
    Segment segment = createSegment(VectorFamily.SHEETS.createSampler(64, 1, 1), 64, 500);

    var limited = new Segment(1, segment.getFile(), segment.getLoadedCodeBytes() - 1);

    assertThat(segment.getPart(0).lookupCodes()).isNotNull();
    assertThat(limited.getPart(0).lookupCodes()).isNull();
    assertThat(limited.getLoadedCodeBytes()).isZero();
  }

  private Segment createSegment(Supplier<float[]> sampler, int dimension, int rowCount) {
    var store = new PointStore(dimension, true, new SegmentCatalog(storage));
    StoreFixtures.insertRows(store, sampler, 0, rowCount);
    StoreFixtures.runMaintenance(store, true);
    return (Segment) store.acquireSnapshot().getViews().getFirst().source();
  }

  /** Gives each slot its own query and row. The tables are for that row's distance, or for more. */
  private void checkRound(
      Segment segment, Part part, LookupCodes codes, Supplier<float[]> sampler) {
    int[] expectedRows = new int[SLOT_COUNT];
    double[] squaredDistances = new double[SLOT_COUNT];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      expectedRows[slot] = random.nextInt(part.rowCount());
      float[] vector = readRow(segment, part.firstRow() + expectedRows[slot]);
      float[] query = drawQuery(vector, part.model().featureMap().centroid(), sampler.get());
      squaredDistances[slot] = Distance.computeSquaredDistance(query, vector);
      selectBlocks(slot, part, codes, query, squaredDistances[slot] * Math.max(1, slot % 4));
    }
    scorer.scoreBlocks(part.rowCount(), codes);
    int[] rows = new int[part.rowCount() + 3];
    var bound = new ScoreBound();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      scorer.getQuery(slot).describeScores(part.model(), bound);
      scorer.selectRows(bound.getThreshold(squaredDistances[slot]));
      int count = scorer.findRows(slot, rows, new short[rows.length]);
      assertThat(Arrays.copyOf(rows, count)).contains(expectedRows[slot]);
      assertThat(Arrays.stream(rows, 0, count).max().orElseThrow()).isLessThan(part.rowCount());
    }
  }

  /** Returns another row, or a point near or far on the line from it or the centroid to the row. */
  private float[] drawQuery(float[] row, float[] centroid, float[] otherRow) {
    float[] start = random.nextBoolean() ? centroid : otherRow;
    double multiple =
        switch (random.nextInt(4)) {
          case 0 -> 0;
          case 1 -> -1;
          default -> Math.scalb(random.nextDouble(-1, 1), random.nextInt(-12, 24));
        };
    float[] query = new float[row.length];
    for (int index = 0; index < query.length; index++) {
      double component = row[index] + multiple * ((double) row[index] - start[index]);
      query[index] = (float) Math.clamp(component, -Float.MAX_VALUE, Float.MAX_VALUE);
    }
    return query;
  }

  private void selectBlocks(
      int slot, Part part, LookupCodes codes, float[] query, double squaredRadius) {
    var partQuery = new PartQuery(query.length);
    partQuery.project(part.model(), query);
    scorer.getQuery(slot).start(partQuery, part.model(), codes);
    scorer.getQuery(slot).setRadius(squaredRadius);
    scorer.selectBlocks(part.rowCount(), codes, slot, Integer.MAX_VALUE);
  }

  private static float[] readRow(Segment segment, int row) {
    float[] vector = new float[segment.getDimension()];
    segment.copyVector(row, vector, 0);
    return vector;
  }
}
