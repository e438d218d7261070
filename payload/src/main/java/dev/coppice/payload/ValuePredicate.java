package dev.coppice.payload;

import java.util.Arrays;
import java.util.Collections;
import java.util.function.IntPredicate;

/** The meaning of a condition on one field. Instances are thread-safe. */
public interface ValuePredicate {
  /** Returns whether the condition holds for a field that has the entries in {@code [from, to)}. */
  boolean matches(FieldValues values, int from, int to);

  static ValuePredicate compile(Condition.OnField condition) {
    return switch (condition) {
      case Condition.IsEmpty _ -> (_, from, to) -> from == to;
      case Condition.InRange(Field _, long minKey, long maxKey) ->
          (values, from, to) ->
              hasMatch(from, to, 1, i -> values.getKey(i) >= minKey && values.getKey(i) <= maxKey);
      case Condition.InKeys set ->
          (values, from, to) ->
              hasMatch(from, to, 1, i -> Arrays.binarySearch(set.keys(), values.getKey(i)) >= 0);
      case Condition.InKeywords set ->
          (values, from, to) ->
              hasMatch(
                  from,
                  to,
                  1,
                  i -> Collections.binarySearch(set.keywords(), values.getKeywords().get(i)) >= 0);
      case Condition.InCircle inCircle -> {
        var circle = new GeoCircle(inCircle.center(), inCircle.radiusMeters());
        yield (values, from, to) ->
            hasMatch(
                from, to, 2, i -> circle.contains(values.getDouble(i), values.getDouble(i + 1)));
      }
      case Condition.InBox(Field _, GeoBox box) ->
          (values, from, to) ->
              hasMatch(
                  from, to, 2, i -> box.contains(values.getDouble(i), values.getDouble(i + 1)));
    };
  }

  private static boolean hasMatch(int from, int to, int step, IntPredicate matchesEntry) {
    for (int index = from; index < to; index += step) {
      if (matchesEntry.test(index)) {
        return true;
      }
    }
    return false;
  }
}
