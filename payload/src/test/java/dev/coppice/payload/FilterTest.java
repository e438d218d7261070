package dev.coppice.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.coppice.payload.RandomFilters.Case;
import dev.coppice.payload.RandomFilters.Payload;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilterTest {
  private static final Fields FIELDS = RandomFilters.FIELDS;

  @Test
  void evaluatorAgreesWithTheOracle() {
    List<Long> ids = LongStream.range(-30, 30).boxed().toList();
    for (int seed = 0; seed < 40; seed++) {
      var generator = new RandomFilters(new SplittableRandom(seed), ids);
      List<Payload> payloads = Stream.generate(generator::createPayload).limit(ids.size()).toList();
      List<byte[]> encoded = payloads.stream().map(Payload::toBytes).toList();
      encoded.forEach(FIELDS::check);
      for (int round = 0; round < 60; round++) {
        Case filter = generator.createFilter();
        var evaluator =
            new ConditionEvaluator(Filter.parse(filter.toFilter().toJson()).bind(FIELDS));
        for (int row = 0; row < ids.size(); row++) {
          assertThat(evaluator.matches(ids.get(row), encoded.get(row)))
              .as("seed=%d, filter=%s, payload=%s", seed, filter.json(), payloads.get(row).json())
              .isEqualTo(filter.oracle().test(ids.get(row), payloads.get(row)));
        }
      }
    }
  }

  @Test
  void requestsWithOneFilterShareItsConditionUntilTheFieldsChange() {
    Filter filter = Filter.equalTo("size", 7);
    var size = new Field("size", FieldType.INTEGER);
    Condition condition = filter.bind(Fields.of(size));

    assertThat(filter.bind(Fields.of(size))).isSameAs(condition);
    assertThat(filter.bind(Fields.of(new Field("size", FieldType.FLOAT)))).isNotEqualTo(condition);
  }

  @Test
  void manyConditionsOnLongArraysAgreeWithEachOfThem() {
    var random = new SplittableRandom(1);
    Fields fields =
        Fields.of(new Field("sizes", FieldType.INTEGER), new Field("tags", FieldType.KEYWORD));
    Filter[] absent =
        LongStream.range(1000, 1020)
            .mapToObj(size -> Filter.equalTo("sizes", size))
            .toArray(Filter[]::new);
    for (int round = 0; round < 500; round++) {
      List<Integer> values = random.ints(40, -50, 50).boxed().toList();
      byte[] payload =
          Payloads.normalize(
              "{\"sizes\":%s,\"tags\":%s}"
                  .formatted(values, values.stream().map(value -> "\"" + value + "\"").toList()));
      int value = random.nextInt(-55, 55);
      for (Filter filter :
          List.of(
              Filter.between("sizes", value, value + 1),
              Filter.in("sizes", List.of(value, value + 7)),
              Filter.in("tags", List.of("" + value, "x")),
              Filter.isEmpty("tags"))) {
        Filter padded = Filter.anyOf(Filter.anyOf(absent), filter);
        assertThat(new ConditionEvaluator(padded.bind(fields)).matches(0, payload))
            .isEqualTo(new ConditionEvaluator(filter.bind(fields)).matches(0, payload));
      }
    }
  }

  @Test
  void buildersMeanWhatTheirNamesSay() {
    byte[] payload =
        Payloads.normalize(
            "{\"integer\":[1,9],\"float\":0.1,\"keyword\":\"a\",\"datetime\":\"2026-03-01T02:00:00+02:00\",\"geo\":{\"lat\":10,\"lon\":-179}}");
    Instant time = Instant.parse("2026-03-01T00:00:00Z");
    assertThat(
            List.of(
                Filter.allOf(Filter.greaterThan("integer", 8), Filter.lessThan("integer", 1.5)),
                Filter.anyOf(Filter.isEmpty("float"), Filter.equalTo("float", 0.1)),
                Filter.not(Filter.between("integer", 2, 8)),
                Filter.not(Filter.equalTo("boolean", true)),
                Filter.not(Filter.anyOf()),
                Filter.allOf(Filter.atLeast("datetime", time), Filter.atMost("datetime", time)),
                Filter.in("keyword", List.of("b", "a")),
                Filter.withinRadius("geo", 10, 180, 110_000),
                Filter.not(Filter.withinRadius("geo", 10, 180, 109_000)),
                Filter.withinBox("geo", 10, 170, 0, -179),
                Filter.hasId(-1)))
        .allMatch(filter -> new ConditionEvaluator(filter.bind(FIELDS)).matches(-1, payload));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          []                                                     | must be a JSON object
          {"mustnt":[]}                                          | unknown name "mustnt"
          {"must":{}}                                            | must must be an array
          {"must":[null]}                                        | must be an object
          {"must":[],"must":[]}                                  | must
          {"key":"integer"}                                      | needs one of
          {"key":"integer","match":{"value":1},"range":{}}       | unknown name "range"
          {"key":"integer","match":{"value":null}}               | either value or any
          {"key":"integer","match":{"value":"1"}}                | whose type is integer
          {"key":"integer","range":{"ge":1}}                     | unknown name "ge"
          {"key":"keyword","range":{"gt":"a"}}                   | does not apply
          {"key":"keyword","match":{"any":["\\ud800"]}}          | unpaired surrogate
          {"key":"datetime","range":{"gt":"2026-03-01T00:00:00"}} | with an offset
          {"key":"geo","geo_radius":{"center":{"lat":91,"lon":0},"radius":1}} | lat=91.0
          {"key":"geo","geo_radius":{"center":{"lat":0,"lon":0},"radius":-1}} | negative
          {"key":"geo","geo_bounding_box":{"top_left":{"lat":0,"lon":0},"bottom_right":{"lat":1,"lon":1}}} | south of
          {"has_id":[-1]}                                        | from 0 to 2^64-1
          {"has_id":[1],"must":[]}                               | unknown name "must"
          {"key":"integer","range":{"gt":1e99999999999}}         | exceeds limits
          """)
  void invalidFilterIsRefused(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Filter.parse(json).bind(FIELDS))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void undeclaredKeyIsRefused() {
    assertThatExceptionOfType(UndeclaredFieldException.class)
        .isThrownBy(() -> Filter.isEmpty("other").bind(FIELDS));
  }

  @Test
  void aRangeNeedsABoundToCountAsACondition() {
    assertThat(List.of("{}", "{\"gt\":null}", "{\"gt\":null,\"lt\":0}"))
        .map(
            range ->
                Filter.parse("{\"must\":[{\"key\":\"i\",\"range\":%s}]}".formatted(range))
                    .hasCondition())
        .containsExactly(false, false, true);
  }

  @Test
  void onlyEmptyListsAndNestedFiltersHaveNoCondition() {
    assertThat(List.of("{}", "{\"must\":[{\"must_not\":[]}],\"should\":null}"))
        .noneMatch(json -> Filter.parse(json).hasCondition());
    assertThat(Filter.not(Filter.hasId()).hasCondition()).isTrue();
  }

  @Test
  @Timeout(20)
  void limitsAreExactAndQuick() {
    String box = Filter.withinBox("geo", 1, 0, 0, 1).toJson();
    int depth = Filter.MAX_DEPTH;
    Filter.parse("{\"must\":[".repeat(depth) + box + "]}".repeat(depth)).bind(FIELDS);
    assertRefused(
        "{\"must\":[".repeat(depth + 1) + "{\"has_id\":[]}" + "]}".repeat(depth + 1), "32 levels");
    assertRefused("{\"must\":[".repeat(1_000_000), "32 levels");
    Filter.parse(createList("should", box, Filter.MAX_CONDITIONS)).bind(FIELDS);
    assertRefused(createList("should", box, Filter.MAX_CONDITIONS + 1), "4096 conditions");
    Filter.parse(createList("has_id", "1", Filter.MAX_VALUES)).bind(FIELDS);
    assertRefused(createList("has_id", "1", Filter.MAX_VALUES + 1), "100000 values");
    assertRefused(createList("has_id", "1", 50 * Filter.MAX_VALUES), "100000 values");
    assertThat(
            Filter.parse("{\"key\":\"integer\",\"range\":{\"gt\":1e-999999999,\"lt\":1e999999999}}")
                .bind(FIELDS))
        .isEqualTo(new Condition.InRange(FIELDS.find("integer"), 1, Long.MAX_VALUE));
  }

  private static String createList(String name, String element, int count) {
    return "{\"%s\":[%s]}".formatted(name, String.join(",", Collections.nCopies(count, element)));
  }

  private static void assertRefused(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Filter.parse(json).bind(FIELDS))
        .withMessageContaining(expectedMessage);
  }
}
