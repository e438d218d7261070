package dev.coppice.client.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.Query;
import org.junit.jupiter.api.Test;

class CostPredictorTest {
  private final CostPredictor predictor = new CostPredictor();
  private final int cheapKey = CostPredictor.computeKey(Query.create(new float[] {3, 4}, 20));

  @Test
  void separatesFarVectorsAndLargeResultsFromOtherQueries() {
    int farKey = CostPredictor.computeKey(Query.create(new float[] {Float.MAX_VALUE, 4}, 20));
    int largeKey = CostPredictor.computeKey(Query.create(new float[] {3, 4}, 10_000));
    recordAnswers(farKey, /* costClass= */ 1, /* count= */ 5, /* isCongested= */ false);
    recordAnswers(largeKey, 2, 5, false);

    assertThat(predictor.predictClass(farKey)).isEqualTo(1);
    assertThat(predictor.predictClass(largeKey)).isEqualTo(2);
    assertThat(predictor.predictClass(cheapKey)).isZero();
  }

  @Test
  void keepsItsPredictionForAnEvenMixture() {
    for (int index = 0; index < 1000; index++) {
      predictor.recordClass(cheapKey, index % 2, /* isCongested= */ false);
      assertThat(predictor.predictClass(cheapKey)).isZero();
    }
  }

  @Test
  void raisesItsPredictionForAnEvenMixtureInACongestion() {
    for (int index = 0; index < 10; index++) {
      predictor.recordClass(cheapKey, index % 2, /* isCongested= */ true);
    }
    assertThat(predictor.predictClass(cheapKey)).isEqualTo(1);
  }

  @Test
  void lowersAPredictionOnlyForAnswersWithoutCongestion() {
    recordAnswers(cheapKey, /* costClass= */ 1, /* count= */ 5, /* isCongested= */ false);
    recordAnswers(cheapKey, 0, 200, true);
    assertThat(predictor.predictClass(cheapKey)).isEqualTo(1);
    recordAnswers(cheapKey, 0, 200, false);
    assertThat(predictor.predictClass(cheapKey)).isZero();
  }

  private void recordAnswers(int key, int costClass, int count, boolean isCongested) {
    for (int index = 0; index < count; index++) {
      predictor.recordClass(key, costClass, isCongested);
    }
  }
}
