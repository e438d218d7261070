package dev.coppice.payload;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Generates payloads and filters as JSON, each with its meaning. The meaning is computed from the
 * values before they become text, so it shares no code with the product. Values repeat and lie on
 * the bounds of filters often.
 */
public final class RandomFilters {
  /** A payload, and the values of each key; none for an absent one. */
  public record Payload(String json, Map<String, List<Object>> valuesByKey) {
    public byte[] toBytes() {
      return Payloads.normalize(json);
    }
  }

  /** A filter, and the test of an id and a payload that it stands for. */
  public record Case(String json, BiPredicate<Long, Payload> oracle) {
    public Filter toFilter() {
      return Filter.parse(json);
    }
  }

  /** One field of each type, named after it. */
  public static final Fields FIELDS =
      new Fields(
          Stream.of(FieldType.values()).map(type -> new Field(type.toString(), type)).toList());

  private record Site(double lat, double lon) {}

  private static final double EARTH_RADIUS_METERS = 6_371_008.8;
  private static final List<Site> CITIES =
      List.of(
          new Site(48.14, 11.58),
          new Site(-17, 180),
          new Site(0, 0),
          new Site(90, 30),
          new Site(-48.14, -168.42));
  private static final List<Instant> EPOCHS =
      Stream.of(
              "2026-03-01T00:00:00Z",
              "1970-01-01T00:00:00Z",
              "1600-01-01T00:00:00Z",
              "9999-12-01T00:00:00Z")
          .map(Instant::parse)
          .toList();

  /** They have the same CRC32C, by which columns find keywords. */
  private static final List<String> COLLIDING_KEYWORDS = List.of("zkzqmln", "gchzlqq");

  private final RandomGenerator random;
  private final List<Long> ids;
  private final Map<FieldType, List<Object>> commonValues = new HashMap<>();
  private final Map<FieldType, Double> emptyShares = new HashMap<>();
  private final Map<FieldType, Double> arrayShares = new HashMap<>();

  /** {@code ids} are those that {@code has_id} chooses from. */
  public RandomFilters(RandomGenerator random, List<Long> ids) {
    this.random = random;
    this.ids = ids;
    for (FieldType type : FieldType.values()) {
      commonValues.put(
          type,
          Stream.generate(() -> createValue(type)).limit(choose(List.of(2, 12, 200))).toList());
      emptyShares.put(type, choose(List.of(0.0, 0.0, 0.2, 0.99)));
      arrayShares.put(type, choose(List.of(0.0, 0.0, 0.3)));
    }
  }

  public Payload createPayload() {
    var valuesByKey = new HashMap<String, List<Object>>();
    var members = new ArrayList<>(List.of("\"other\":{\"integer\":[" + random.nextInt() + "]}"));
    for (FieldType type : FieldType.values()) {
      boolean isArray = random.nextDouble() < arrayShares.get(type);
      int count =
          random.nextDouble() < emptyShares.get(type) ? 0 : isArray ? random.nextInt(1, 4) : 1;
      List<Object> values = Stream.generate(() -> chooseValue(type)).limit(count).toList();
      valuesByKey.put(type.toString(), values);
      String json = isArray ? formatList(values) : count == 0 ? "null" : format(values.getFirst());
      if (count > 0 || random.nextBoolean()) {
        members.add(random.nextInt(members.size() + 1), "\"%s\":%s".formatted(type, json));
      }
    }
    return new Payload("{" + String.join(",", members) + "}", valuesByKey);
  }

  public Case createFilter() {
    return random.nextInt(3) == 0 ? createCondition() : createFilter(choose(List.of(0, 0, 1, 3)));
  }

  private Case createFilter(int depth) {
    List<Case> must = createEntries(depth, random.nextInt(3));
    List<Case> should = random.nextBoolean() ? null : createEntries(depth, random.nextInt(5));
    List<Case> mustNot = createEntries(depth, random.nextInt(2));
    return new Case(
        "{\"must\":%s,\"must_not\":%s%s}"
            .formatted(
                formatCases(must),
                formatCases(mustNot),
                should == null ? "" : ",\"should\":" + formatCases(should)),
        (id, payload) -> {
          Predicate<Case> holds = entry -> entry.oracle().test(id, payload);
          return must.stream().allMatch(holds)
              && (should == null || should.stream().anyMatch(holds))
              && mustNot.stream().noneMatch(holds);
        });
  }

  private List<Case> createEntries(int depth, int count) {
    return Stream.generate(
            () -> depth > 0 && random.nextBoolean() ? createFilter(depth - 1) : createCondition())
        .limit(count)
        .toList();
  }

  private Case createCondition() {
    FieldType type = choose(List.of(FieldType.values()));
    int kind = random.nextInt(12);
    if (kind == 0) {
      List<Long> chosen =
          Stream.generate(() -> choose(ids)).limit(choose(List.of(0, 3, 300))).toList();
      String list =
          chosen.stream()
              .map(id -> choose(List.of("%s", "\"%s\"")).formatted(Long.toUnsignedString(id)))
              .collect(joining(","));
      return new Case("{\"has_id\":[" + list + "]}", (id, _) -> chosen.contains(id));
    }
    if (kind == 1) {
      return new Case(
          "{\"is_empty\":{\"key\":\"%s\"}}".formatted(type),
          (_, payload) -> payload.valuesByKey().getOrDefault(type.toString(), List.of()).isEmpty());
    }
    return switch (type) {
      case GEO -> kind < 7 ? createCircle() : createBox();
      case KEYWORD, BOOLEAN -> createMatch(type);
      case INTEGER, FLOAT, DATETIME -> kind < 5 ? createMatch(type) : createRange(type);
    };
  }

  private Case createMatch(FieldType type) {
    List<Object> values =
        Stream.generate(() -> chooseValue(type)).limit(choose(List.of(0, 1, 1, 1, 3, 40))).toList();
    String operand =
        values.size() == 1
            ? "\"value\":" + format(values.getFirst())
            : "\"any\":" + formatList(values);
    return createCase(
        type,
        "match",
        operand,
        value -> values.stream().anyMatch(other -> compare(value, other) == 0));
  }

  private Case createRange(FieldType type) {
    Map<String, IntPredicate> tests =
        Map.of(
            "gt",
            sign -> sign > 0,
            "gte",
            sign -> sign >= 0,
            "lt",
            sign -> sign < 0,
            "lte",
            sign -> sign <= 0);
    var members = new ArrayList<String>();
    Predicate<Object> predicate = _ -> true;
    for (String name : List.of("gt", "gte", "lt", "lte")) {
      if (random.nextInt(3) == 0) {
        Object base = chooseValue(type);
        Object bound =
            base instanceof BigDecimal integer
                ? integer.add(new BigDecimal(choose(List.of("0", "0", "0.5", "-1e-30", "1e19"))))
                : base;
        members.add("\"%s\":%s".formatted(name, format(bound)));
        predicate = predicate.and(value -> tests.get(name).test(compare(value, bound)));
      }
    }
    return createCase(type, "range", String.join(",", members), predicate);
  }

  private Case createCircle() {
    var center = (Site) chooseValue(FieldType.GEO);
    double distance = measureDistance(center, (Site) chooseValue(FieldType.GEO));
    // Within 10 km of the antipode, a haversine in float64 resolves less than a millimeter.
    double radius =
        distance > 2e7 ? 2.1e7 : Math.max(0, distance + choose(List.of(-1e-3, 0.0, 1e-3, 0.3)));
    // The tolerance for the rounding of the distance itself is 0.1 micrometers.
    double statedRadius = radius > 1.5e7 ? radius + 1e-4 : radius;
    return createCase(
        FieldType.GEO,
        "geo_radius",
        "\"center\":%s,\"radius\":%s".formatted(format(center), statedRadius),
        value -> measureDistance(center, (Site) value) <= statedRadius + 1e-7);
  }

  private Case createBox() {
    var first = (Site) chooseValue(FieldType.GEO);
    var second = (Site) chooseValue(FieldType.GEO);
    var topLeft = new Site(Math.max(first.lat(), second.lat()), first.lon());
    var bottomRight = new Site(Math.min(first.lat(), second.lat()), second.lon());
    Predicate<Double> hasLongitude =
        lon ->
            first.lon() <= second.lon()
                ? lon >= first.lon() && lon <= second.lon()
                : lon >= first.lon() || lon <= second.lon();
    return createCase(
        FieldType.GEO,
        "geo_bounding_box",
        "\"top_left\":%s,\"bottom_right\":%s".formatted(format(topLeft), format(bottomRight)),
        value ->
            value instanceof Site(double lat, double lon)
                && lat >= bottomRight.lat()
                && lat <= topLeft.lat()
                && (Math.abs(lon) == 180 ? Stream.of(-180.0, 180.0) : Stream.of(lon))
                    .anyMatch(hasLongitude));
  }

  private static Case createCase(
      FieldType type, String operator, String operand, Predicate<Object> predicate) {
    return new Case(
        "{\"key\":\"%s\",\"%s\":{%s}}".formatted(type, operator, operand),
        (_, payload) ->
            payload.valuesByKey().getOrDefault(type.toString(), List.of()).stream()
                .anyMatch(predicate));
  }

  private Object chooseValue(FieldType type) {
    return random.nextInt(4) == 0 ? createValue(type) : choose(commonValues.get(type));
  }

  private Object createValue(FieldType type) {
    long near = random.nextLong(0, 50);
    return switch (type) {
      case INTEGER ->
          BigDecimal.valueOf(
              choose(
                  List.of(
                      near - 25,
                      1_800_000_000_000_000_000L + near,
                      Long.MIN_VALUE + near / 20,
                      Long.MAX_VALUE - near / 20)));
      case FLOAT ->
          choose(
              List.of(
                  random.nextGaussian(),
                  near / 10.0 - 2,
                  -0.0,
                  Double.MIN_VALUE,
                  -Double.MAX_VALUE));
      case BOOLEAN -> random.nextBoolean();
      case KEYWORD ->
          choose(
              List.of(
                  COLLIDING_KEYWORDS.get((int) near % 2),
                  "",
                  "a".repeat(8 * (int) near),
                  "é😀" + near,
                  "k" + random.nextInt(5000)));
      case DATETIME ->
          choose(EPOCHS).plusNanos(choose(List.of(500 * (near - 25), random.nextLong(1L << 50))));
      case GEO -> createSite();
    };
  }

  private Site createSite() {
    Site city = choose(CITIES);
    double spread = choose(List.of(0.0, 2e-7, 0.02, 0.02, 60.0));
    double lon = city.lon() + spread * random.nextDouble(-1, 1);
    return new Site(
        Math.clamp(city.lat() + spread * random.nextDouble(-1, 1), -90.0, 90.0),
        lon == 180 ? choose(List.of(180.0, -180.0)) : Math.IEEEremainder(lon, 360));
  }

  /** Returns the angle between two unit vectors, times the radius. */
  private static double measureDistance(Site first, Site second) {
    double[] a = toUnitVector(first);
    double[] b = toUnitVector(second);
    double difference = Math.hypot(Math.hypot(a[0] - b[0], a[1] - b[1]), a[2] - b[2]);
    double sum = Math.hypot(Math.hypot(a[0] + b[0], a[1] + b[1]), a[2] + b[2]);
    return 2 * Math.atan2(difference, sum) * EARTH_RADIUS_METERS;
  }

  private static double[] toUnitVector(Site site) {
    double lat = Math.toRadians(site.lat());
    double lon = Math.toRadians(site.lon());
    return new double[] {
      Math.cos(lat) * Math.cos(lon), Math.cos(lat) * Math.sin(lon), Math.sin(lat)
    };
  }

  private static int compare(Object value, Object other) {
    return switch (value) {
      case BigDecimal integer -> integer.compareTo((BigDecimal) other);
      case Double number -> number < (Double) other ? -1 : number > (Double) other ? 1 : 0;
      case Instant time ->
          time.truncatedTo(ChronoUnit.MICROS)
              .compareTo(((Instant) other).truncatedTo(ChronoUnit.MICROS));
      default -> value.equals(other) ? 0 : 1;
    };
  }

  private String format(Object value) {
    return switch (value) {
      case String keyword -> '"' + keyword + '"';
      case Instant time ->
          '"'
              + DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                  time.atOffset(ZoneOffset.ofTotalSeconds(1800 * random.nextInt(-4, 5))))
              + '"';
      case Site site -> "{\"lat\":%s,\"lon\":%s}".formatted(site.lat(), site.lon());
      default -> value.toString();
    };
  }

  private String formatList(List<Object> values) {
    return values.stream().map(this::format).collect(joining(",", "[", "]"));
  }

  private static String formatCases(List<Case> cases) {
    return cases.stream().map(Case::json).collect(joining(",", "[", "]"));
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
