package dev.coppice.payload;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A {@link Filter} that is bound to the types of its fields. Messages carry it in this form. A
 * condition on a field holds if one of the field's values satisfies it.
 */
public sealed interface Condition {
  /** Without {@code conditions}, it holds for every point. */
  record All(List<Condition> conditions) implements Condition {}

  /** Without {@code conditions}, it holds for no point. */
  record Any(List<Condition> conditions) implements Condition {}

  record Not(Condition condition) implements Condition {}

  /** The {@code ids} are sorted as signed numbers. */
  record HasId(long[] ids) implements Condition {
    public HasId {
      ids = sort(ids);
    }
  }

  /** A condition on the values of one field. */
  sealed interface OnField extends Condition {
    Field field();
  }

  record IsEmpty(Field field) implements OnField {}

  /** A {@link SortKey} from {@code minKey} to {@code maxKey}, both included. */
  record InRange(Field field, long minKey, long maxKey) implements OnField {}

  /** One of the sorted {@link SortKey}s. */
  record InKeys(Field field, long[] keys) implements OnField {
    public InKeys {
      keys = sort(keys);
    }
  }

  /** One of the sorted {@code keywords}. */
  record InKeywords(Field field, List<String> keywords) implements OnField {
    public InKeywords {
      keywords = keywords.stream().sorted().toList();
    }
  }

  record InCircle(Field field, Location center, double radiusMeters) implements OnField {}

  record InBox(Field field, GeoBox box) implements OnField {}

  /** Returns the distinct fields that this condition reads. */
  default List<Field> listFields() {
    var fields = new LinkedHashSet<Field>();
    collectFields(this, fields);
    return List.copyOf(fields);
  }

  private static void collectFields(Condition condition, Set<Field> fields) {
    switch (condition) {
      case All all -> all.conditions().forEach(child -> collectFields(child, fields));
      case Any any -> any.conditions().forEach(child -> collectFields(child, fields));
      case Not not -> collectFields(not.condition(), fields);
      case OnField onField -> fields.add(onField.field());
      case HasId _ -> {}
    }
  }

  private static long[] sort(long[] values) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted;
  }
}
