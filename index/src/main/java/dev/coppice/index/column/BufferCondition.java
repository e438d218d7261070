package dev.coppice.index.column;

import dev.coppice.payload.Condition;
import dev.coppice.payload.GeoBox;
import dev.coppice.payload.GeoCircle;
import dev.coppice.payload.SortKey;
import dev.coppice.payload.ValuePredicate;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/**
 * A condition as a {@link BufferColumn} tests it. A row with at most one value can match only if
 * its <em>summary</em> is within the bounds: its key, its keyword's hash or its latitude.
 */
public record BufferCondition(ValuePredicate predicate, long minSummary, long maxSummary) {
  /** The hashes of more keywords span nearly all values. */
  private static final int MAX_SUMMARIZED_KEYWORD_COUNT = 64;

  public static BufferCondition compile(Condition.OnField condition) {
    ValuePredicate predicate = ValuePredicate.compile(condition);
    return switch (condition) {
      case Condition.IsEmpty _ -> new BufferCondition(predicate, Long.MIN_VALUE, Long.MAX_VALUE);
      case Condition.InRange range ->
          new BufferCondition(predicate, range.minKey(), range.maxKey());
      case Condition.InKeys set -> create(predicate, Arrays.stream(set.keys()).summaryStatistics());
      case Condition.InKeywords set when set.keywords().size() > MAX_SUMMARIZED_KEYWORD_COUNT ->
          new BufferCondition(predicate, Long.MIN_VALUE, Long.MAX_VALUE);
      case Condition.InKeywords set ->
          create(
              predicate, set.keywords().stream().mapToLong(String::hashCode).summaryStatistics());
      case Condition.InBox box -> create(predicate, box.box());
      case Condition.InCircle circle ->
          create(predicate, new GeoCircle(circle.center(), circle.radiusMeters()).getBounds());
    };
  }

  private static BufferCondition create(ValuePredicate predicate, LongSummaryStatistics summaries) {
    return new BufferCondition(predicate, summaries.getMin(), summaries.getMax());
  }

  /** The neighboring values include both zeros. */
  private static BufferCondition create(ValuePredicate predicate, GeoBox box) {
    return new BufferCondition(
        predicate,
        SortKey.fromDouble(Math.nextDown(box.south())),
        SortKey.fromDouble(Math.nextUp(box.north())));
  }
}
