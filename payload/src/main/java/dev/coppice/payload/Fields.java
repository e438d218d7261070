package dev.coppice.payload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The declared fields of a collection, sorted by key. */
public record Fields(List<Field> list) {
  public static final int MAX_COUNT = 256;
  public static final Fields NONE = new Fields(List.of());

  public Fields {
    list = list.stream().distinct().sorted(Comparator.comparing(Field::key)).toList();
    if (list.size() > MAX_COUNT) {
      throw new IllegalArgumentException(
          "%d fields are declared; the limit is %d".formatted(list.size(), MAX_COUNT));
    }
    for (int i = 1; i < list.size(); i++) {
      Field field = list.get(i);
      if (field.key().equals(list.get(i - 1).key())) {
        throw new IllegalArgumentException(
            "field %s cannot have both type %s and type %s"
                .formatted(Json.quote(field.key()), list.get(i - 1).type(), field.type()));
      }
    }
  }

  public static Fields of(Field... fields) {
    return new Fields(List.of(fields));
  }

  public @Nullable Field find(String key) {
    for (Field field : list) {
      if (field.key().equals(key)) {
        return field;
      }
    }
    return null;
  }

  /** Returns these fields and {@code field}. Throws if its key already has another type. */
  public Fields with(Field field) {
    var extended = new ArrayList<>(list);
    extended.add(field);
    return new Fields(extended);
  }

  /**
   * Throws an {@link IllegalArgumentException} if a value in the normalized {@code payload} lacks
   * the type of its field. {@link FieldReader#check} is faster for many payloads.
   */
  public void check(byte[] payload) {
    if (payload.length > 0 && !list.isEmpty()) {
      new FieldReader(list).check(payload);
    }
  }
}
