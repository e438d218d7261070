package dev.coppice.payload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/**
 * An immutable filter on ids and payloads, as a user writes it.
 *
 * <pre>{@code
 * Filter.allOf(
 *     Filter.withinRadius("location", 48.14, 11.58, 2000),
 *     Filter.atLeast("captured_at", oneYearAgo),
 *     Filter.not(Filter.equalTo("drive_id", 7)));
 * }</pre>
 *
 * <p>A value is a {@link Number}, {@link Boolean}, {@link String}, {@link Instant}, {@link
 * OffsetDateTime} or {@link ZonedDateTime}. Bad input throws an {@link IllegalArgumentException},
 * at the latest when the filter is bound.
 */
public final class Filter {
  /** The limit on nested filters, including the outermost. */
  public static final int MAX_DEPTH = 32;

  /** The limit on conditions and nested filters together. */
  public static final int MAX_CONDITIONS = 4096;

  /** The limit on the entries of all {@code any} and {@code has_id} lists together. */
  public static final int MAX_VALUES = 100_000;

  /** The limit on the characters of all strings together. */
  public static final int MAX_TEXT_LENGTH = 4_000_000;

  private record Binding(Fields fields, Condition condition) {}

  private final Map<?, ?> json;

  /** All requests with this filter share its condition, which can take megabytes. */
  private volatile @Nullable Binding lastBinding;

  private Filter(Map<?, ?> json) {
    this.json = json;
  }

  public static Filter parse(String json) {
    return parse(Json.checkText(json).getBytes(UTF_8));
  }

  public static Filter parse(byte[] json) {
    return Json.parse(json, "filter", Filter::read);
  }

  /** Reads the parser's current value, and leaves the parser on its last token. */
  public static Filter read(JsonParser parser) {
    return new Filter(FilterJson.read(parser));
  }

  public static Filter allOf(Filter... filters) {
    return combine("must", filters);
  }

  /** Matches nothing if there are no {@code filters}. */
  public static Filter anyOf(Filter... filters) {
    return combine("should", filters);
  }

  /** Also matches the points that lack the field of a condition. */
  public static Filter not(Filter filter) {
    return combine("must_not", filter);
  }

  public static Filter equalTo(String key, Object value) {
    return createCondition(key, "match", Map.of("value", toJsonValue(value)));
  }

  public static Filter in(String key, Collection<?> values) {
    return createCondition(
        key, "match", Map.of("any", values.stream().map(Filter::toJsonValue).toList()));
  }

  public static Filter greaterThan(String key, Object bound) {
    return createCondition(key, "range", Map.of("gt", toJsonValue(bound)));
  }

  public static Filter atLeast(String key, Object bound) {
    return createCondition(key, "range", Map.of("gte", toJsonValue(bound)));
  }

  public static Filter lessThan(String key, Object bound) {
    return createCondition(key, "range", Map.of("lt", toJsonValue(bound)));
  }

  public static Filter atMost(String key, Object bound) {
    return createCondition(key, "range", Map.of("lte", toJsonValue(bound)));
  }

  /** Includes both bounds. In an array, one element must satisfy both. */
  public static Filter between(String key, Object min, Object max) {
    return createCondition(key, "range", Map.of("gte", toJsonValue(min), "lte", toJsonValue(max)));
  }

  public static Filter withinRadius(
      String key, double latitude, double longitude, double radiusMeters) {
    return createCondition(
        key,
        "geo_radius",
        Map.of("center", toJsonLocation(latitude, longitude), "radius", toJsonValue(radiusMeters)));
  }

  /** The box crosses the antimeridian if {@code west > east}. */
  public static Filter withinBox(String key, double north, double west, double south, double east) {
    return createCondition(
        key,
        "geo_bounding_box",
        Map.of(
            "top_left", toJsonLocation(north, west), "bottom_right", toJsonLocation(south, east)));
  }

  /** Matches the points whose field is absent, null or an empty array. */
  public static Filter isEmpty(String key) {
    return new Filter(Map.of("is_empty", Map.of("key", key)));
  }

  public static Filter hasId(long... ids) {
    return new Filter(
        Map.of("has_id", Arrays.stream(ids).mapToObj(Long::toUnsignedString).toList()));
  }

  /**
   * Checks this filter against the declared {@code fields}.
   *
   * @throws UndeclaredFieldException if it names another key
   */
  public Condition bind(Fields fields) {
    Binding binding = lastBinding;
    if (binding == null || !binding.fields().equals(fields)) {
      binding = new Binding(fields, new FilterBinder(fields).bind(json));
      lastBinding = binding;
    }
    return binding.condition();
  }

  /** Returns about the heap of the last result of {@link #bind}, or 0 if there was none. */
  public long estimateBoundBytes() {
    Binding binding = lastBinding;
    return binding == null ? 0 : binding.condition().estimateBytes();
  }

  /**
   * Returns false for a filter that consists only of empty lists, nested filters and ranges without
   * a bound.
   */
  public boolean hasCondition() {
    return FilterBinder.hasCondition(json);
  }

  /** Returns whether a range has null as a bound, which counts as no bound. */
  public boolean hasNullBound() {
    return FilterBinder.hasNullBound(json);
  }

  public String toJson() {
    return new String(Json.write(generator -> FilterJson.write(json, generator)), UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Filter filter && json.equals(filter.json);
  }

  @Override
  public int hashCode() {
    return json.hashCode();
  }

  @Override
  public String toString() {
    return toJson();
  }

  private static Filter combine(String clause, Filter... filters) {
    List<Map<?, ?>> entries = Arrays.stream(filters).<Map<?, ?>>map(f -> f.json).toList();
    return new Filter(Map.of(clause, entries));
  }

  private static Filter createCondition(String key, String operator, Map<String, ?> operand) {
    return new Filter(Map.of("key", key, operator, operand));
  }

  private static Map<String, Object> toJsonLocation(double latitude, double longitude) {
    return Map.of("lat", toJsonValue(latitude), "lon", toJsonValue(longitude));
  }

  private static Object toJsonValue(Object value) {
    return switch (value) {
      case Boolean _, String _, BigDecimal _ -> value;
      case Instant instant -> instant.toString();
      case OffsetDateTime time -> time.toInstant().toString();
      case ZonedDateTime time -> time.toInstant().toString();
      case BigInteger integer -> new BigDecimal(integer);
      case Long _, Integer _, Short _, Byte _ -> BigDecimal.valueOf(((Number) value).longValue());
      case Number number when Double.isFinite(number.doubleValue()) ->
          new BigDecimal(number.toString());
      default ->
          throw new IllegalArgumentException(
              "filter value=%s: expected a finite number, a Boolean, a String or a time with a zone"
                  .formatted(value));
    };
  }
}
