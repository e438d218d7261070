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
  record InRange(Field field, long minKey, long maxKey) implements OnField {
    public InRange {
      checkType(field, field.type().hasSingleKey());
    }
  }

  /** One of the sorted {@link SortKey}s. */
  record InKeys(Field field, long[] keys) implements OnField {
    public InKeys {
      checkType(field, field.type().hasSingleKey());
      keys = sort(keys);
    }
  }

  /** One of the sorted {@code keywords}. */
  record InKeywords(Field field, List<String> keywords) implements OnField {
    public InKeywords {
      checkType(field, field.type() == FieldType.KEYWORD);
      keywords = PackedStrings.packIfLarge(keywords.stream().sorted().toList());
    }
  }

  record InCircle(Field field, Location center, double radiusMeters) implements OnField {
    public InCircle {
      checkType(field, field.type() == FieldType.GEO);
      if (!(radiusMeters >= 0)) {
        throw new IllegalArgumentException("filter: radius=%s is negative".formatted(radiusMeters));
      }
    }
  }

  record InBox(Field field, GeoBox box) implements OnField {
    public InBox {
      checkType(field, field.type() == FieldType.GEO);
    }
  }

  /** Returns the distinct fields that this condition reads. */
  default List<Field> listFields() {
    var fields = new LinkedHashSet<Field>();
    collectFields(this, fields);
    return List.copyOf(fields);
  }

  /** Returns the number of conditions on fields and ids in this one. */
  default int countLeaves() {
    return switch (this) {
      case All all -> all.conditions().stream().mapToInt(Condition::countLeaves).sum();
      case Any any -> any.conditions().stream().mapToInt(Condition::countLeaves).sum();
      case Not not -> not.condition().countLeaves();
      case HasId _, OnField _ -> 1;
    };
  }

  /** Returns about the heap that this condition takes. */
  default long estimateBytes() {
    return 64
        + switch (this) {
          case All all -> all.conditions().stream().mapToLong(Condition::estimateBytes).sum();
          case Any any -> any.conditions().stream().mapToLong(Condition::estimateBytes).sum();
          case Not not -> not.condition().estimateBytes();
          case HasId hasId -> (long) Long.BYTES * hasId.ids().length;
          case InKeys set -> (long) Long.BYTES * set.keys().length;
          case InKeywords set -> PackedStrings.estimateBytes(set.keywords());
          case IsEmpty _, InRange _, InCircle _, InBox _ -> 0;
        };
  }

  private static void checkType(Field field, boolean applies) {
    if (!applies) {
      throw new IllegalArgumentException("the condition does not apply to field=" + field);
    }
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
