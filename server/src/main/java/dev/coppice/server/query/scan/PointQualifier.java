package dev.coppice.server.query.scan;

import dev.coppice.geometry.Distance;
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
  private final float[] query;
  private final SearchOptions options;
  private @Nullable ConditionEvaluator evaluator;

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
    }
    return options.after().precedes(id, Distance.computeSquaredDistance(query, vector))
        && (evaluator == null || evaluator.matches(id, payload));
  }
}
