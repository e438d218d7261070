package dev.coppice.index;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.PartQuery;
import dev.coppice.index.part.ScoreBound;
import dev.coppice.index.segment.Segment;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the proof directly: every row passes every filter at a radius of its own distance. */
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
    float[] stored = StoreFixtures.insertRows(store, sampler, 0, 700).getFirst().vector();
    StoreFixtures.runMaintenance(store, true);
    var segment = (Segment) store.acquireSnapshot().getViews().getFirst().source();

    for (int index = 0; index < segment.getPartCount(); index++) {
      Segment.Part part = segment.getPart(index);
      checkPart(segment, part, stored);
      checkPart(segment, part, sampler.get());
      checkPart(segment, part, part.model().featureMap().centroid());
      checkPart(segment, part, family.createSampler(dimension, 1, ~SEED).get());
    }
  }

  private static void checkPart(Segment segment, Segment.Part part, float[] query) {
    PartModel model = part.model();
    var partQuery = new PartQuery(query.length);
    if (!partQuery.project(model, query)) {
      return;
    }
    int blockCount = model.getBlockCount();
    var rowBound = new ScoreBound();
    var boxBound = new ScoreBound();
    short[] rowScores = new short[blockCount * BLOCK_SIZE];
    short[] boxScores = new short[blockCount + BLOCK_SIZE];
    partQuery.computeWeights(model, rowBound);
    int[] blocks = IntStream.range(0, blockCount).toArray();
    partQuery.scoreBlocks(model, part.codes(), blocks, 0, blockCount, rowScores);
    partQuery.scoreBoxes(model, part.boxes(), boxScores, boxBound);

    float[] vector = new float[query.length];
    for (int row = 0; row < model.rowCount(); row++) {
      segment.copyVector(part.firstRow() + row, vector, 0);
      double squaredDistance = Distance.computeSquaredDistance(query, vector);
      assertThat(Distance.computeSquaredDistance(model.featureMap().centroid(), vector))
          .isLessThanOrEqualTo(model.radius() * model.radius());
      assertThat(partQuery.isPartExcluded(model, squaredDistance)).isFalse();
      assertThat(boxBound.getThreshold(squaredDistance))
          .isGreaterThanOrEqualTo(boxScores[row / BLOCK_SIZE]);
      assertThat(rowBound.getThreshold(squaredDistance)).isGreaterThanOrEqualTo(rowScores[row]);
    }
  }
}
