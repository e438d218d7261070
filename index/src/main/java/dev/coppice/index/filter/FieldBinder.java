package dev.coppice.index.filter;

import dev.coppice.index.column.BufferColumn;
import dev.coppice.index.column.BufferCondition;
import dev.coppice.index.column.GeoColumn;
import dev.coppice.index.column.SortedColumn;
import dev.coppice.index.column.SortedColumn.Keyword;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.filter.Matcher.Constant;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.SegmentColumns;
import dev.coppice.index.segment.WriteBuffer;
import dev.coppice.payload.Condition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the matcher of a condition on one field. What it derives from the condition is kept. */
final class FieldBinder implements FilterPlan.Binder {
  private static final int LOOKUP_NANOS = 300;
  private static final int SUMMARY_NANOS = 3;

  /** More are encoded again for each segment, because no budget would count them. */
  private static final int MAX_RETAINED_KEYWORD_COUNT = 1024;

  private final Condition.OnField condition;
  private @Nullable BufferCondition bufferCondition;
  private @Nullable List<Keyword> keywords;
  private @Nullable Region region;
  private @Nullable PayloadFilter payloadFilter;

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
          context.buffers().meter.charge((long) SUMMARY_NANOS * countValues());
          bufferCondition = BufferCondition.compile(condition);
        }
        yield new BufferMatcher(
            buffer.getColumn(condition.field()),
            bufferCondition,
            context.view().rowCount(),
            context.buffers().meter);
      }
      case Segment segment -> bindColumn(context, segment.getColumns());
    };
  }

  private Matcher bindColumn(MatchContext context, SegmentColumns columns) {
    return switch (columns.getColumn(condition.field())) {
      case GeoColumn locations -> {
        context.buffers().meter.charge(LOOKUP_NANOS + locations.getLeafCount());
        yield negateIfEmptyTest(
            context,
            RegionMatcher.create(
                context,
                locations,
                getRegion(),
                getPayloadFilter().createPredicate(context, columns)));
      }
      case SortedColumn sorted -> negateIfEmptyTest(context, bindRanges(context, sorted));
      case null, default ->
          throw new IllegalStateException("field=%s has no column".formatted(condition.field()));
    };
  }

  /** For {@code IsEmpty}, a column gives the rows that have any value. */
  private Matcher negateIfEmptyTest(MatchContext context, Matcher matcher) {
    return condition instanceof Condition.IsEmpty
        ? Matchers.negate(matcher, context.buffers())
        : matcher;
  }

  private Matcher bindRanges(MatchContext context, SortedColumn column) {
    context.buffers().meter.charge(estimateLookupNanos());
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
    if (keywords == null && set.keywords().size() <= MAX_RETAINED_KEYWORD_COUNT) {
      keywords = set.keywords().stream().map(Keyword::encode).toList();
    }
    var keys = new LongArrayList();
    for (int index = 0; index < set.keywords().size(); index++) {
      Keyword keyword =
          keywords == null ? Keyword.encode(set.keywords().get(index)) : keywords.get(index);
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

  private PayloadFilter getPayloadFilter() {
    if (payloadFilter == null) {
      payloadFilter = new PayloadFilter(condition, 1);
    }
    return payloadFilter;
  }

  /** Returns the time to find the values of the condition in one column. */
  long estimateLookupNanos() {
    return (long) LOOKUP_NANOS * countValues();
  }

  private int countValues() {
    return switch (condition) {
      case Condition.InKeys set -> set.keys().length;
      case Condition.InKeywords set -> set.keywords().size();
      default -> 1;
    };
  }

  private record BufferMatcher(
      BufferColumn column, BufferCondition test, int rowCount, WorkMeter meter) implements Matcher {
    @Override
    public long getMaxCount() {
      return rowCount;
    }

    @Override
    public void retainMatches(long[] words, int from, int to, Accuracy accuracy) {
      for (int word = from; word < to; word++) {
        words[word] = column.findMatches(test, word, words[word], meter);
      }
    }

    @Override
    public long testRows(int[] rows, int offset, long candidates) {
      return new RowMatcher(row -> column.findMatches(test, row >>> 6, 1L << row, meter) != 0)
          .testRows(rows, offset, candidates);
    }
  }
}
