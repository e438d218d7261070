package dev.coppice.index.filter;

import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.segment.SegmentColumns;
import dev.coppice.payload.Condition;
import dev.coppice.payload.ConditionEvaluator;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tests a condition on the rows of segments by parsing their payloads. For one thread. */
final class PayloadFilter {

  private final Condition condition;
  private final int conditionCount;
  private @Nullable ConditionEvaluator evaluator;

  PayloadFilter(Condition condition, int conditionCount) {
    this.condition = condition;
    this.conditionCount = conditionCount;
  }

  IntPredicate createPredicate(MatchContext context, SegmentColumns columns) {
    WorkMeter meter = context.buffers().meter;
    return row -> {
      // Reading a payload verifies the id of its row too.
      byte[] payload = columns.readPayload(row);
      meter.charge(WorkMeter.estimateEvaluationNanos(conditionCount, 1, payload.length));
      if (evaluator == null) {
        evaluator = new ConditionEvaluator(condition);
      }
      return evaluator.matches(context.view().source().getId(row), payload);
    };
  }
}
