package dev.coppice.index.filter;

import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.filter.Matcher.Constant;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.index.segment.SegmentColumns;
import dev.coppice.payload.Condition;
import dev.coppice.payload.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A condition, prepared once for all views of a scan. For one thread. */
public final class FilterPlan {
  /** Each condition may keep a bitmap, so a larger filter keeps only its result. */
  private static final int MAX_LAZY_CONDITION_COUNT = 8;

  // Listing so few candidates costs less than testing the rows that a scan usually reaches.
  private static final int MIN_LISTED_ROW_COUNT = 192;
  private static final int ROWS_PER_LISTED_ROW = 32;

  private static final int CONDITION_NANOS = 200;
  private static final int ID_TEST_NANOS = 20;
  private static final int MIN_AVOIDED_LOOKUP_NANOS = 1_000_000;

  /** Creates the matcher of a condition for one view. */
  interface Binder {
    Matcher bind(MatchContext context);
  }

  /** One of the conditions that must all hold. */
  private record Conjunct(
      Condition condition,
      Binder binder,
      List<Field> fields,
      int conditionCount,
      long lookupNanos) {}

  private final List<Conjunct> conjuncts = new ArrayList<>();
  private int conditionCount;
  private long lookupNanos;

  // The conjuncts that lacked a column in the latest such segment. Most segments lack the same.
  private BitSet parsedIndexes = new BitSet(0);
  private @Nullable PayloadFilter payloadFilter;

  public FilterPlan(Condition condition) {
    addConjuncts(condition);
  }

  private void addConjuncts(Condition condition) {
    if (condition instanceof Condition.All all) {
      all.conditions().forEach(this::addConjuncts);
      return;
    }
    int earlierCount = conditionCount;
    long earlierNanos = lookupNanos;
    Binder binder = compile(condition);
    List<Field> fields =
        condition instanceof Condition.OnField onField
            ? List.of(onField.field())
            : condition.listFields();
    conjuncts.add(
        new Conjunct(
            condition, binder, fields, conditionCount - earlierCount, lookupNanos - earlierNanos));
  }

  /**
   * Returns the matcher of a view that has rows. Bounds and a few lookups often decide it, and it
   * is then a {@link Constant}. If few rows of a segment match, it is the {@link RowListMatcher} of
   * the live ones.
   */
  public Matcher bind(RowView view, FilterBuffers buffers) {
    buffers.meter.charge((long) CONDITION_NANOS * conditionCount);
    var context = new MatchContext(view, buffers, conditionCount > MAX_LAZY_CONDITION_COUNT);
    Matcher matcher = bindConjuncts(context);
    boolean isListed =
        !(matcher instanceof Constant)
            && view.source() instanceof Segment
            && matcher.getMaxCount()
                <= Math.max(MIN_LISTED_ROW_COUNT, view.rowCount() / ROWS_PER_LISTED_ROW);
    return isListed ? RowListMatcher.listLiveRows(matcher, context) : matcher;
  }

  /** All conjuncts that lack a column share one matcher, which parses each payload once. */
  private Matcher bindConjuncts(MatchContext context) {
    var matchers = new ArrayList<Matcher>(conjuncts.size());
    BitSet indexesWithoutColumn = null;
    for (int index = 0; index < conjuncts.size(); index++) {
      Conjunct conjunct = conjuncts.get(index);
      if (prepareColumns(conjunct, context)) {
        matchers.add(conjunct.binder().bind(context));
        if (matchers.getLast() == Constant.NONE) {
          return Constant.NONE;
        }
      } else {
        indexesWithoutColumn = indexesWithoutColumn == null ? new BitSet() : indexesWithoutColumn;
        indexesWithoutColumn.set(index);
      }
    }
    Matcher matcher = Matchers.intersect(matchers);
    if (context.isSinglePass()) {
      matcher = Matchers.cache(matcher, context);
    }
    if (indexesWithoutColumn == null) {
      return matcher;
    }
    SegmentColumns columns = ((Segment) context.view().source()).getColumns();
    var payloadMatcher =
        new RowMatcher(getPayloadFilter(indexesWithoutColumn).createPredicate(context, columns));
    return Matchers.intersect(new ArrayList<>(List.of(matcher, payloadMatcher)));
  }

  /**
   * Returns false if {@code conjunct} lacks a column, or has far more values than the segment rows.
   */
  private static boolean prepareColumns(Conjunct conjunct, MatchContext context) {
    if (context.view().source() instanceof Segment segment && segment.getPayloadBytes() > 0) {
      long parseNanos =
          WorkMeter.estimateEvaluationNanos(
              conjunct.conditionCount(), segment.getRowCount(), segment.getPayloadBytes());
      if (conjunct.lookupNanos() > Math.max(MIN_AVOIDED_LOOKUP_NANOS, parseNanos)) {
        return false;
      }
      for (Field field : conjunct.fields()) {
        if (!segment
            .getColumns()
            .prepareColumn(field, segment.getPayloadBytes(), context.buffers().meter)) {
          return false;
        }
      }
    }
    return true;
  }

  private PayloadFilter getPayloadFilter(BitSet indexes) {
    if (payloadFilter == null || !indexes.equals(parsedIndexes)) {
      List<Conjunct> parsed = indexes.stream().mapToObj(conjuncts::get).toList();
      parsedIndexes = indexes;
      payloadFilter =
          new PayloadFilter(
              new Condition.All(parsed.stream().map(Conjunct::condition).toList()),
              parsed.stream().mapToInt(Conjunct::conditionCount).sum());
    }
    return payloadFilter;
  }

  private Binder compile(Condition condition) {
    return switch (condition) {
      case Condition.All(List<Condition> conditions) -> {
        List<Binder> children = compileAll(conditions);
        yield context -> Matchers.intersect(bindUntil(Constant.NONE, children, context));
      }
      case Condition.Any(List<Condition> conditions) -> {
        List<Binder> children = compileAll(conditions);
        yield context ->
            Matchers.unite(bindUntil(Constant.ALL, children, context), context.buffers());
      }
      case Condition.Not(Condition negated) -> {
        Binder child = compile(negated);
        yield context -> Matchers.negate(child.bind(context), context.buffers());
      }
      case Condition.HasId(long[] ids) -> {
        conditionCount++;
        yield context -> bindIds(context, ids);
      }
      case Condition.OnField onField -> {
        conditionCount++;
        var binder = new FieldBinder(onField);
        lookupNanos += binder.estimateLookupNanos();
        yield binder;
      }
    };
  }

  private static Matcher bindIds(MatchContext context, long[] ids) {
    RowSource source = context.view().source();
    if (source instanceof Segment segment) {
      return RowListMatcher.findIds(context, segment, ids);
    }
    // Only the owner thread may use the id index of a write buffer.
    return new RowMatcher(
        row -> {
          context.buffers().meter.charge(ID_TEST_NANOS);
          return Arrays.binarySearch(ids, source.getId(row)) >= 0;
        });
  }

  private List<Binder> compileAll(List<Condition> conditions) {
    var binders = new ArrayList<Binder>(conditions.size());
    conditions.forEach(condition -> binders.add(compile(condition)));
    return binders;
  }

  /** Returns the matchers of {@code children}, or only {@code decisive} if it is among them. */
  private static List<Matcher> bindUntil(
      Constant decisive, List<Binder> children, MatchContext context) {
    var matchers = new ArrayList<Matcher>(children.size());
    for (Binder child : children) {
      matchers.add(child.bind(context));
      if (matchers.getLast() == decisive) {
        matchers.subList(0, matchers.size() - 1).clear();
        break;
      }
    }
    return matchers;
  }
}
