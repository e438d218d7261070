package dev.coppice.index.filter;

import dev.coppice.index.filter.Matcher.Constant;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import dev.coppice.payload.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A condition, prepared once for all views of a scan. For one thread. */
public final class FilterPlan {
  /** Each condition on a column may keep a bitmap, so a larger filter keeps only its result. */
  private static final int MAX_LAZY_CONDITION_COUNT = 8;

  // Listing so few candidates costs less than testing the rows that a scan usually reaches.
  private static final int MIN_LISTED_ROW_COUNT = 192;
  private static final int ROWS_PER_LISTED_ROW = 32;

  /** Creates the matcher of a condition for one view. */
  interface Binder {
    Matcher bind(MatchContext context);
  }

  private final Binder root;
  private int conditionCount;

  public FilterPlan(Condition condition) {
    root = compile(condition);
  }

  /**
   * Returns the matcher of a view that has rows. Bounds and a few lookups often decide it, and it
   * is then a {@link Constant}. If few rows of a segment match, it is the {@link RowListMatcher} of
   * the live ones.
   */
  public Matcher bind(RowView view, FilterBuffers buffers) {
    var context = new MatchContext(view, buffers, conditionCount > MAX_LAZY_CONDITION_COUNT);
    Matcher matcher = root.bind(context);
    if (context.isSinglePass()) {
      matcher = Matchers.cache(matcher, context);
    }
    boolean isListed =
        !(matcher instanceof Constant)
            && view.source() instanceof Segment
            && matcher.getMaxCount()
                <= Math.max(MIN_LISTED_ROW_COUNT, view.rowCount() / ROWS_PER_LISTED_ROW);
    return isListed ? RowListMatcher.listLiveRows(matcher, context) : matcher;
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
      // Only the owner thread may use the id index of a write buffer.
      case Condition.HasId(long[] ids) ->
          context ->
              context.view().source() instanceof Segment segment
                  ? RowListMatcher.findIds(context, segment, ids)
                  : new RowMatcher(
                      row -> Arrays.binarySearch(ids, context.view().source().getId(row)) >= 0);
      case Condition.OnField onField -> {
        conditionCount++;
        yield new FieldBinder(onField);
      }
    };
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
