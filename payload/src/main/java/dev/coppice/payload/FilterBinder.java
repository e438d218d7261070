package dev.coppice.payload;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Checks the JSON of one filter against its limits and the fields, and builds its condition. */
final class FilterBinder {
  private static final List<String> CLAUSES = List.of("must", "should", "must_not");
  private static final List<String> OPERATORS =
      List.of("match", "range", "geo_radius", "geo_bounding_box");
  private static final BigInteger MIN_KEY = BigInteger.valueOf(Long.MIN_VALUE);
  private static final BigInteger MAX_KEY = BigInteger.valueOf(Long.MAX_VALUE);
  private static final BigDecimal ID_COUNT = new BigDecimal(BigInteger.ONE.shiftLeft(64));
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private final Fields fields;
  private int conditionCount;
  private long valueCount;
  private long textLength;

  FilterBinder(Fields fields) {
    this.fields = fields;
  }

  static boolean hasNullBound(@Nullable Object json) {
    return switch (json) {
      case Map<?, ?> map when map.get("range") instanceof Map<?, ?> range ->
          range.values().stream().anyMatch(Objects::isNull);
      case Map<?, ?> map -> map.values().stream().anyMatch(FilterBinder::hasNullBound);
      case List<?> list -> list.stream().anyMatch(FilterBinder::hasNullBound);
      case null, default -> false;
    };
  }

  static boolean hasCondition(@Nullable Object json) {
    return switch (json) {
      case Map<?, ?> map when map.get("range") instanceof Map<?, ?> range -> hasCondition(range);
      case Map<?, ?> map ->
          map.entrySet().stream()
              .anyMatch(
                  member ->
                      CLAUSES.contains(member.getKey())
                          ? hasCondition(member.getValue())
                          : member.getValue() != null);
      case List<?> list -> list.stream().anyMatch(FilterBinder::hasCondition);
      case null, default -> false;
    };
  }

  static IllegalArgumentException createDepthError() {
    return createError("it is nested deeper than the limit of %d levels", Filter.MAX_DEPTH);
  }

  Condition bind(Map<?, ?> json) {
    return bindEntry(json, 1);
  }

  private Condition bindEntry(@Nullable Object json, int depth) {
    if (!(json instanceof Map<?, ?> entry)) {
      throw createError("each entry of must, should and must_not must be an object");
    }
    if (depth > 1) {
      checkLimit(++conditionCount, Filter.MAX_CONDITIONS, "conditions");
    }
    if (entry.get("key") != null) {
      return bindOperator(entry);
    }
    if (entry.get("is_empty") != null) {
      Object operand = toObject(entry, "a condition", List.of("is_empty")).get("is_empty");
      return new Condition.IsEmpty(findField(toObject(operand, "is_empty", List.of("key"))));
    }
    if (entry.get("has_id") != null) {
      Object operand = toObject(entry, "a condition", List.of("has_id")).get("has_id");
      return new Condition.HasId(
          toValues(operand, "has_id").stream().mapToLong(FilterBinder::toId).toArray());
    }
    if (depth > Filter.MAX_DEPTH) {
      throw createDepthError();
    }
    toObject(entry, "an object without key, is_empty or has_id", CLAUSES);
    List<Condition> conditions = bindClause(entry, "must", depth);
    if (entry.get("should") != null) {
      conditions.add(createAny(bindClause(entry, "should", depth)));
    }
    List<Condition> excluded = bindClause(entry, "must_not", depth);
    if (!excluded.isEmpty()) {
      conditions.add(new Condition.Not(createAny(excluded)));
    }
    return conditions.size() == 1
        ? conditions.getFirst()
        : new Condition.All(List.copyOf(conditions));
  }

  private List<Condition> bindClause(Map<?, ?> filter, String clause, int depth) {
    var conditions = new ArrayList<Condition>();
    if (filter.get(clause) != null) {
      for (Object entry : toList(filter.get(clause), clause)) {
        conditions.add(bindEntry(entry, depth + 1));
      }
    }
    return conditions;
  }

  private Condition bindOperator(Map<?, ?> entry) {
    String operator =
        OPERATORS.stream()
            .filter(name -> entry.get(name) != null)
            .findFirst()
            .orElseThrow(() -> createError("a condition with a key needs one of %s", OPERATORS));
    Field field = findField(toObject(entry, "a condition", List.of("key", operator)));
    boolean applies =
        switch (field.type()) {
          case GEO -> operator.startsWith("geo_");
          case KEYWORD, BOOLEAN -> operator.equals("match");
          case INTEGER, FLOAT, DATETIME -> !operator.startsWith("geo_");
        };
    if (!applies) {
      throw createError(
          "%s does not apply to key=%s, whose type is %s",
          operator, Json.quote(field.key()), field.type());
    }
    Object operand = entry.get(operator);
    return switch (operator) {
      case "match" -> bindMatch(field, toObject(operand, operator, List.of("value", "any")));
      case "range" ->
          bindRange(field, toObject(operand, operator, List.of("gt", "gte", "lt", "lte")));
      case "geo_radius" ->
          bindCircle(field, toObject(operand, operator, List.of("center", "radius")));
      default -> bindBox(field, toObject(operand, operator, List.of("top_left", "bottom_right")));
    };
  }

  private Condition bindMatch(Field field, Map<?, ?> match) {
    Object single = match.get("value");
    if ((single == null) == (match.get("any") == null)) {
      throw createError("match needs either value or any; is_empty matches null");
    }
    List<?> values = single != null ? List.of(single) : toValues(match.get("any"), "any");
    if (field.type() == FieldType.KEYWORD) {
      return new Condition.InKeywords(
          field, values.stream().map(value -> toKeyword(field, value)).toList());
    }
    long[] keys = values.stream().flatMapToLong(value -> toKey(field, value).stream()).toArray();
    return keys.length == 1
        ? new Condition.InRange(field, keys[0], keys[0])
        : new Condition.InKeys(field, keys);
  }

  private static Condition bindRange(Field field, Map<?, ?> range) {
    BigInteger min = MIN_KEY;
    BigInteger max = MAX_KEY;
    for (Map.Entry<?, ?> bound : range.entrySet()) {
      if (bound.getValue() == null) {
        continue;
      }
      BigDecimal value = toBound(field, bound.getValue());
      BigInteger floor = value.setScale(0, RoundingMode.FLOOR).toBigInteger();
      BigInteger ceiling = value.setScale(0, RoundingMode.CEILING).toBigInteger();
      switch ((String) bound.getKey()) {
        case "gt" -> min = min.max(floor.add(BigInteger.ONE));
        case "gte" -> min = min.max(ceiling);
        case "lt" -> max = max.min(ceiling.subtract(BigInteger.ONE));
        default -> max = max.min(floor);
      }
    }
    return min.compareTo(max) > 0
        ? new Condition.Any(List.of())
        : new Condition.InRange(field, min.longValueExact(), max.longValueExact());
  }

  /** Returns a bound on the scale of sort keys, without an exponent that is slow to round. */
  private static BigDecimal toBound(Field field, Object value) {
    if (field.type() != FieldType.INTEGER || !(value instanceof BigDecimal number)) {
      return BigDecimal.valueOf(toKey(field, value).orElseThrow());
    }
    BigDecimal magnitude = number.abs();
    return (magnitude.compareTo(BigDecimal.ONE) < 0 ? HALF : magnitude.min(ID_COUNT))
        .multiply(BigDecimal.valueOf(number.signum()));
  }

  private static Condition bindCircle(Field field, Map<?, ?> circle) {
    return new Condition.InCircle(field, toLocation(circle, "center"), toDouble(circle, "radius"));
  }

  private static Condition bindBox(Field field, Map<?, ?> box) {
    Location topLeft = toLocation(box, "top_left");
    Location bottomRight = toLocation(box, "bottom_right");
    if (topLeft.latitude() < bottomRight.latitude()) {
      throw createError(
          "top_left.lat=%s is south of bottom_right.lat=%s",
          topLeft.latitude(), bottomRight.latitude());
    }
    return new Condition.InBox(
        field,
        new GeoBox(
            bottomRight.latitude(), topLeft.latitude(),
            topLeft.longitude(), bottomRight.longitude()));
  }

  private Field findField(Map<?, ?> json) {
    if (!(json.get("key") instanceof String key)) {
      throw createError("key must be a string");
    }
    Field field = fields.find(key);
    if (field == null) {
      throw new UndeclaredFieldException(key, fields);
    }
    return field;
  }

  private String toKeyword(Field field, @Nullable Object value) {
    if (!(value instanceof String keyword)) {
      throw createTypeError(field);
    }
    textLength += keyword.length();
    checkLimit(textLength, Filter.MAX_TEXT_LENGTH, "characters in its keywords");
    return Json.checkText(keyword);
  }

  /** Returns no key for a number that no integer equals. */
  private static OptionalLong toKey(Field field, @Nullable Object value) {
    FieldType type = field.type();
    if (type == FieldType.INTEGER && value instanceof BigDecimal number) {
      return SortKey.fromInteger(number);
    }
    OptionalLong key =
        switch (value) {
          case BigDecimal number when type == FieldType.FLOAT ->
              OptionalLong.of(SortKey.fromDouble(number.doubleValue()));
          case Boolean flag when type == FieldType.BOOLEAN -> OptionalLong.of(flag ? 1 : 0);
          case String text when type == FieldType.DATETIME -> SortKey.fromDatetime(text);
          case null, default -> OptionalLong.empty();
        };
    if (key.isEmpty()) {
      throw createTypeError(field);
    }
    return key;
  }

  private static long toId(@Nullable Object value) {
    if (value instanceof BigDecimal number
        && number.scale() == 0
        && number.signum() >= 0
        && number.compareTo(ID_COUNT) < 0) {
      return number.longValue();
    }
    try {
      return Long.parseUnsignedLong(value instanceof String text ? text : "");
    } catch (NumberFormatException e) {
      throw createError(
          "has_id has %s; expected integers from 0 to 2^64-1, as numbers or strings",
          Json.quote(String.valueOf(value)));
    }
  }

  private static Location toLocation(Map<?, ?> parent, String name) {
    Map<?, ?> location = toObject(parent.get(name), name, List.of("lat", "lon"));
    return new Location(toDouble(location, "lat"), toDouble(location, "lon"));
  }

  private static double toDouble(Map<?, ?> parent, String name) {
    if (!(parent.get(name) instanceof BigDecimal number)) {
      throw createError("%s must be a number", name);
    }
    return number.doubleValue();
  }

  private List<?> toValues(@Nullable Object json, String name) {
    List<?> values = toList(json, name);
    valueCount += values.size();
    checkLimit(valueCount, Filter.MAX_VALUES, "values in any and has_id");
    return values;
  }

  private static List<?> toList(@Nullable Object json, String name) {
    if (!(json instanceof List<?> list)) {
      throw createError("%s must be an array", name);
    }
    return list;
  }

  private static Map<?, ?> toObject(@Nullable Object json, String name, List<String> memberNames) {
    if (!(json instanceof Map<?, ?> object)) {
      throw createError("%s must be an object with %s", name, memberNames);
    }
    for (Object memberName : object.keySet()) {
      if (!memberNames.contains(memberName)) {
        throw createError(
            "%s has the unknown name %s; expected %s",
            name, Json.quote(String.valueOf(memberName)), memberNames);
      }
    }
    return object;
  }

  private static Condition createAny(List<Condition> conditions) {
    return conditions.size() == 1
        ? conditions.getFirst()
        : new Condition.Any(List.copyOf(conditions));
  }

  private static void checkLimit(long count, int limit, String unit) {
    if (count > limit) {
      throw createError("it exceeds the limit of %d %s", limit, unit);
    }
  }

  private static IllegalArgumentException createTypeError(Field field) {
    return createError(
        "a value for key=%s, whose type is %s, must be %s",
        Json.quote(field.key()), field.type(), field.type().describeValue());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is no dependency.
  private static IllegalArgumentException createError(String format, Object... arguments) {
    return new IllegalArgumentException("filter: " + format.formatted(arguments));
  }
}
