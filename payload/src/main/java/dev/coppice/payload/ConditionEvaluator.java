package dev.coppice.payload;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Evaluates a condition on one point at a time, by parsing its payload. For one thread. */
public final class ConditionEvaluator {
  private final FieldReader reader;
  private final LongPredicate predicate;

  public ConditionEvaluator(Condition condition) {
    reader = new FieldReader(condition.listFields());
    predicate = compile(condition);
  }

  public boolean matches(long id, byte[] payload) {
    reader.read(payload);
    return predicate.test(id);
  }

  /** Returns a test of an id together with the values that {@link #reader} holds. */
  private LongPredicate compile(Condition condition) {
    return switch (condition) {
      case Condition.All all -> compileFirstMatch(all.conditions(), false).negate();
      case Condition.Any any -> compileFirstMatch(any.conditions(), true);
      case Condition.Not not -> compile(not.condition()).negate();
      case Condition.HasId hasId -> id -> Arrays.binarySearch(hasId.ids(), id) >= 0;
      case Condition.OnField onField -> compileField(onField, reader.getValues(onField.field()));
    };
  }

  /** Returns a test of whether one of {@code conditions} evaluates to {@code expected}. */
  private LongPredicate compileFirstMatch(List<Condition> conditions, boolean expected) {
    LongPredicate[] children = conditions.stream().map(this::compile).toArray(LongPredicate[]::new);
    return id -> {
      for (LongPredicate child : children) {
        if (child.test(id) == expected) {
          return true;
        }
      }
      return false;
    };
  }

  private static LongPredicate compileField(Condition.OnField condition, FieldValues values) {
    ValuePredicate test = ValuePredicate.compile(condition);
    return _ -> test.matches(values, 0, values.getEntryCount());
  }
}
