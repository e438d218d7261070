package dev.coppice.payload;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;

/** Evaluates a condition on one point at a time, by parsing its payload. For one thread. */
public final class ConditionEvaluator {
  /** With more conditions, and more values in a field, their product would dominate the time. */
  private static final int MAX_UNSORTED_COUNT = 16;

  private final FieldReader reader;
  private final List<FieldValues> sortableValues;
  private final LongPredicate predicate;

  public ConditionEvaluator(Condition condition) {
    List<Field> fields = condition.listFields();
    reader = new FieldReader(fields);
    sortableValues =
        condition.countLeaves() <= MAX_UNSORTED_COUNT
            ? List.of()
            : fields.stream()
                .filter(field -> field.type() != FieldType.GEO)
                .map(reader::getValues)
                .toList();
    predicate = compile(condition);
  }

  public boolean matches(long id, byte[] payload) {
    reader.read(payload);
    for (FieldValues values : sortableValues) {
      if (values.getEntryCount() > MAX_UNSORTED_COUNT) {
        values.sortEntries();
      }
    }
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
    return _ ->
        (values.isSorted() && isSearchFaster(condition, values))
            ? searchValues(condition, values)
            : test.matches(values, 0, values.getEntryCount());
  }

  private static boolean isSearchFaster(Condition.OnField condition, FieldValues values) {
    return switch (condition) {
      case Condition.InRange _ -> true;
      case Condition.InKeys set -> set.keys().length < values.getEntryCount();
      case Condition.InKeywords set -> set.keywords().size() < values.getEntryCount();
      default -> false;
    };
  }

  private static boolean searchValues(Condition.OnField condition, FieldValues values) {
    return switch (condition) {
      case Condition.InRange range -> values.hasKeyInRange(range.minKey(), range.maxKey());
      case Condition.InKeys set ->
          Arrays.stream(set.keys()).anyMatch(key -> values.hasKeyInRange(key, key));
      case Condition.InKeywords set ->
          set.keywords().stream()
              .anyMatch(keyword -> Collections.binarySearch(values.getKeywords(), keyword) >= 0);
      default ->
          throw new IllegalArgumentException("condition=%s has no keys".formatted(condition));
    };
  }
}
