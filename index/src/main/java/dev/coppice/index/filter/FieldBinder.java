package dev.coppice.index.filter;

import dev.coppice.index.column.BufferColumn;
import dev.coppice.index.column.BufferCondition;
import dev.coppice.index.column.GeoColumn;
import dev.coppice.index.column.OmittedColumn;
import dev.coppice.index.column.SortedColumn;
import dev.coppice.index.column.SortedColumn.Keyword;
import dev.coppice.index.filter.Matcher.Constant;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.SegmentColumns;
import dev.coppice.index.segment.WriteBuffer;
import dev.coppice.payload.Condition;
import dev.coppice.payload.ConditionEvaluator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the matcher of a condition on one field. What it derives from the condition is kept. */
final class FieldBinder implements FilterPlan.Binder {
  private final Condition.OnField condition;
  private @Nullable BufferCondition bufferCondition;
  private @Nullable List<Keyword> keywords;
  private @Nullable Region region;
  private @Nullable ConditionEvaluator evaluator;

  FieldBinder(Condition.OnField condition) {
    this.condition = condition;
  }

  @Override
  public Matcher bind(MatchContext context) {
    RowSource source = context.view().source();
    boolean isEmptyTest = condition instanceof Condition.IsEmpty;
    if (source.getPayloadBytes() == 0) {
      return isEmptyTest ? Constant.ALL : Constant.NONE;
    }
    return switch (source) {
      case WriteBuffer buffer -> {
        if (bufferCondition == null) {
          bufferCondition = BufferCondition.compile(condition);
        }
        yield new BufferMatcher(
            buffer.getColumn(condition.field()), bufferCondition, context.view().rowCount());
      }
      case Segment segment -> bindColumn(context, segment.getColumns());
    };
  }

  private Matcher bindColumn(MatchContext context, SegmentColumns columns) {
    IntPredicate matchesRow = row -> matchesPayload(columns.readPayload(row));
    return switch (columns.getColumn(condition.field())) {
      case GeoColumn locations ->
          negateIfEmptyTest(
              context, RegionMatcher.create(context, locations, getRegion(), matchesRow));
      case SortedColumn sorted -> negateIfEmptyTest(context, bindRanges(context, sorted));
      case OmittedColumn _ -> new RowMatcher(matchesRow);
    };
  }

  /** For {@code IsEmpty}, a column gives the rows that have any value. */
  private Matcher negateIfEmptyTest(MatchContext context, Matcher matcher) {
    return condition instanceof Condition.IsEmpty
        ? Matchers.negate(matcher, context.buffers())
        : matcher;
  }

  private Matcher bindRanges(MatchContext context, SortedColumn column) {
    var builder = new RangeMatcher.Builder(context, column);
    switch (condition) {
      case Condition.InRange range -> builder.addKeys(range.minKey(), range.maxKey());
      case Condition.InKeys set -> addEachKey(builder, set.keys());
      case Condition.InKeywords set ->
          addEachKey(builder, findKeys(set, column, context.buffers()));
      case Condition.IsEmpty _ -> builder.addKeys(Long.MIN_VALUE, Long.MAX_VALUE);
      case Condition.InBox _, Condition.InCircle _ -> {}
    }
    return builder.build();
  }

  private static void addEachKey(RangeMatcher.Builder builder, long[] sortedKeys) {
    for (long key : sortedKeys) {
      builder.addKeys(key, key);
    }
  }

  private long[] findKeys(Condition.InKeywords set, SortedColumn column, FilterBuffers buffers) {
    if (keywords == null) {
      keywords = set.keywords().stream().map(Keyword::encode).toList();
    }
    var keys = new LongArrayList();
    for (Keyword keyword : keywords) {
      column.findKey(keyword, buffers.highWords, buffers.lowWords).ifPresent(keys::add);
    }
    keys.unstableSort(null);
    return keys.toLongArray();
  }

  private Region getRegion() {
    if (region == null) {
      region =
          switch (condition) {
            case Condition.InBox box -> Region.ofBox(box.box());
            case Condition.InCircle circle ->
                CircleBounds.createRegion(circle.center(), circle.radiusMeters());
            default -> Region.EVERYWHERE;
          };
    }
    return region;
  }

  private boolean matchesPayload(byte[] payload) {
    if (evaluator == null) {
      evaluator = new ConditionEvaluator(condition);
    }
    return evaluator.matches(0, payload);
  }

  private record BufferMatcher(BufferColumn column, BufferCondition test, int rowCount)
      implements Matcher {
    @Override
    public long getMaxCount() {
      return rowCount;
    }

    @Override
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      column.retainMatches(test, words, from, to);
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      return new RowMatcher(row -> column.matchesRow(test, row)).testRows(rows, offset, candidates);
    }
  }
}
