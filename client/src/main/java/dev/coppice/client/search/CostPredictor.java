package dev.coppice.client.search;

import dev.coppice.client.Query;
import dev.coppice.protocol.runtime.MovingAverage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * Predicts a query's cost class from the answers to earlier queries with a similar {@code k} and
 * norm. Each class has its own credits, so large results and far vectors do not delay the client's
 * other queries.
 */
final class CostPredictor {
  private static final double SMOOTHING_ANSWER_COUNT = 64;

  /** Each change of a prediction divides the waiting queries in two. */
  private static final double HYSTERESIS = 0.65;

  /**
   * In a congestion a prediction rises when this share of the answers is more expensive. Those take
   * most of the CPU time, and a flood of such queries would use up the credits of the cheap ones.
   */
  private static final double MIN_CONGESTED_EXCESS = 0.4;

  private static final class Prediction {
    final MovingAverage classes = new MovingAverage(0, SMOOTHING_ANSWER_COUNT);
    long answerCount;
    int costClass;
  }

  private final Int2ObjectMap<Prediction> predictionsByKey = new Int2ObjectOpenHashMap<>();

  /** Combines the binary exponents of {@code k} and of the norm, and whether there is a filter. */
  static int computeKey(Query query) {
    double squaredNorm = 0;
    for (float component : query.vector()) {
      squaredNorm += (double) component * component;
    }
    int key =
        (Math.getExponent(squaredNorm) >> 1) * Integer.SIZE
            + Integer.numberOfLeadingZeros(query.k());
    return 2 * key + (query.options().filter() == null ? 0 : 1);
  }

  int predictClass(int key) {
    Prediction prediction = predictionsByKey.get(key);
    return prediction == null ? 0 : prediction.costClass;
  }

  /** The batches of a congested node lower the cost, so its answers can only raise a prediction. */
  void recordClass(int key, int costClass, boolean isCongested) {
    Prediction prediction = predictionsByKey.computeIfAbsent(key, _ -> new Prediction());
    // The first answers get the weights of a plain mean.
    double weight = Math.max(1, SMOOTHING_ANSWER_COUNT / ++prediction.answerCount);
    prediction.classes.addSample(
        isCongested ? Math.max(costClass, prediction.costClass) : costClass, weight);
    double excess = prediction.classes.getMean() - prediction.costClass;
    if (Math.abs(excess) > HYSTERESIS) {
      prediction.costClass = (int) Math.round(prediction.classes.getMean());
    } else if (isCongested && excess > MIN_CONGESTED_EXCESS) {
      prediction.costClass++;
    }
  }
}
