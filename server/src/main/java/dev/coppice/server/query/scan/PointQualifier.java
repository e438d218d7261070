package dev.coppice.server.query.scan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.Distance;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.payload.ConditionEvaluator;
import dev.coppice.protocol.message.SearchOptions;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.PointChanges.Insertion;
import org.jspecify.annotations.Nullable;

/**
 * Applies a query's filter and cursor to the changes that its scans have missed. The ball of a
 * selective query can hold every point, so that it would otherwise follow moving points forever.
 */
final class PointQualifier {
  /**
   * This runs on an event loop. Beyond this work a change qualifies, which only costs the query
   * time.
   */
  private static final long MAX_FILTER_NANOS = MILLISECONDS.toNanos(30);

  private final float[] query;
  private final SearchOptions options;
  private @Nullable ConditionEvaluator evaluator;
  private int conditionCount;
  private long filterNanos;

  PointQualifier(float[] query, SearchOptions options) {
    this.query = query;
    this.options = options;
  }

  /** A point whose new version does not qualify may be missing, as it is after the move. */
  boolean qualifies(Departure departure) {
    return qualifies(departure.id(), departure.newVector(), departure.newPayload());
  }

  boolean qualifies(Insertion insertion) {
    return qualifies(insertion.id(), insertion.vector(), insertion.payload());
  }

  private boolean qualifies(long id, float[] vector, byte[] payload) {
    if (evaluator == null && options.filter() != null) {
      evaluator = new ConditionEvaluator(options.filter());
      conditionCount = options.filter().countLeaves();
    }
    return options.after().precedes(id, Distance.computeSquaredDistance(query, vector))
        && (evaluator == null || !tryChargeFilter(payload) || evaluator.matches(id, payload));
  }

  private boolean tryChargeFilter(byte[] payload) {
    filterNanos += WorkMeter.estimateEvaluationNanos(conditionCount, 1, payload.length);
    return filterNanos <= MAX_FILTER_NANOS;
  }
}
