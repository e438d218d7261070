package dev.coppice.index;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.scoring.BlockVerifier;
import dev.coppice.index.part.scoring.PartQuery;
import dev.coppice.index.part.scoring.RowScorer;
import dev.coppice.index.part.scoring.ScoreBound;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.Segment;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the proof directly: every row passes filters 2 to 4 at a radius of its own distance. */
class LowerBoundTest {
  private static final long SEED = Long.getLong("seed", 1);

  static Stream<Arguments> listFamiliesAndDimensions() {
    return Stream.of(VectorFamily.values())
        .flatMap(
            family -> Stream.of(2, 9, 64, 200).map(dimension -> Arguments.of(family, dimension)));
  }

  @ParameterizedTest
  @MethodSource("listFamiliesAndDimensions")
  void noFilterExcludesRowOnTheBoundary(VectorFamily family, int dimension) {
    var store = new PointStore(dimension, true, new SegmentCatalog(new InMemorySegmentStorage()));
    Supplier<float[]> sampler = family.createSampler(dimension, 1, SEED);
    float[] stored =
        StoreFixtures.insertRows(store, sampler, 0, family == VectorFamily.DECAYING ? 3000 : 700)
            .getFirst()
            .vector();
    StoreFixtures.runMaintenance(store, true);
    var segment = (Segment) store.acquireSnapshot().getViews().getFirst().source();

    for (int index = 0; index < segment.getPartCount(); index++) {
      Part part = segment.getPart(index);
      checkPart(segment, part, stored);
      checkPart(segment, part, sampler.get());
      checkPart(segment, part, part.model().featureMap().centroid());
      checkPart(segment, part, family.createSampler(dimension, 1, ~SEED).get());
      for (float distance : new float[] {1e2f, 1e4f, 1e6f, 1e12f, Float.MAX_VALUE}) {
        float[] distantQuery = sampler.get();
        distantQuery[index % dimension] = distance;
        checkPart(segment, part, distantQuery);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(floats = {1e3f, 1e6f, -1e8f})
  void codesExcludeMostBlocksForDistantQuery(float component) {
    var store = new PointStore(64, true, new SegmentCatalog(new InMemorySegmentStorage()));
    Supplier<float[]> sampler = VectorFamily.BLOBS.createSampler(64, 1, SEED);
    StoreFixtures.insertRows(store, sampler, 0, 8000);
    StoreFixtures.runMaintenance(store, true);
    var segment = (Segment) store.acquireSnapshot().getViews().getFirst().source();
    Part part = segment.getPart(0);
    PartModel model = part.model();
    float[] query = sampler.get();
    query[0] = component;
    float[] vector = new float[query.length];
    double squaredRadius = Double.POSITIVE_INFINITY;
    for (int row = 0; row < model.rowCount(); row++) {
      segment.copyVector(row, vector, 0);
      squaredRadius = Math.min(squaredRadius, Distance.computeSquaredDistance(query, vector));
    }
    var partQuery = new PartQuery(query.length);
    var blockVerifier = new BlockVerifier();
    var scorer = new RowScorer(query.length, partQuery, blockVerifier);
    blockVerifier.startPart(model);
    partQuery.project(model, query);
    scorer.startPart(model, part.heapCodes());
    int[] blocks = IntStream.range(0, model.getBlockCount()).toArray();
    short[] scores = new short[blocks.length * BLOCK_SIZE];

    assertThat(
            scorer.scoreBlocks(model, part.codes(), squaredRadius, blocks, blocks.length, scores))
        .isBetween(1, blocks.length / 3);
  }

  private static void checkPart(Segment segment, Part part, float[] query) {
    PartModel model = part.model();
    var partQuery = new PartQuery(query.length);
    partQuery.project(model, query);
    var blockVerifier = new BlockVerifier();
    blockVerifier.startPart(model);
    var scorer = new RowScorer(query.length, partQuery, blockVerifier);
    var boxBound = new ScoreBound();
    short[] rowScores = new short[BLOCK_SIZE];
    short[] boxScores = new short[model.getBlockCount() + BLOCK_SIZE];
    int[] blocks = new int[1];
    scorer.startPart(model, part.heapCodes());

    float[] vector = new float[query.length];
    for (int row = 0; row < model.rowCount(); row++) {
      segment.copyVector(part.firstRow() + row, vector, 0);
      double squaredDistance = Distance.computeSquaredDistance(query, vector);
      assertThat(Distance.computeSquaredDistance(model.featureMap().centroid(), vector))
          .isLessThanOrEqualTo(model.radius() * model.radius());
      partQuery.project(model, query);
      assertThat(partQuery.isPartExcluded(model, squaredDistance)).isFalse();
      partQuery.scoreBoxes(model, part.boxes(), boxScores, boxBound);
      assertThat(boxBound.getThreshold(squaredDistance))
          .isGreaterThanOrEqualTo(boxScores[row / BLOCK_SIZE]);
      blocks[0] = row / BLOCK_SIZE;
      assertThat(scorer.scoreBlocks(model, part.codes(), squaredDistance, blocks, 1, rowScores))
          .isOne();
      assertThat(scorer.getBound(model).getThreshold(squaredDistance))
          .isGreaterThanOrEqualTo(rowScores[row % BLOCK_SIZE]);
    }
  }
}
