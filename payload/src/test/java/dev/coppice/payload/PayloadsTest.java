package dev.coppice.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadsTest {
  @Test
  void normalizationKeepsEveryDigitAndCharacter() {
    String json =
        "{\"a\":[1800000000000000001,1.10,-0.0,1e400],\"b\":{\"é\":\"😀\\n\"},\"c\":null}";
    assertThat(Payloads.toJson(Payloads.normalize(json.replace(",", " ,\n")))).isEqualTo(json);
    assertThat(List.of("", "null", "{ }")).allMatch(text -> Payloads.normalize(text).length == 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[]",
        "7",
        " ",
        "{",
        "{} {}",
        "{\"a\":1,\"a\":2}",
        "{\"a\":NaN}",
        "{\"a\":\"\\ud800\"}"
      })
  void invalidPayloadIsRefused(String json) {
    assertThatIllegalArgumentException().isThrownBy(() -> Payloads.normalize(json));
  }

  @Test
  void limitsAreExact() {
    byte[] largest = Payloads.normalize("{\"a\":\"" + "x".repeat(Payloads.MAX_BYTES - 8) + "\"}");
    assertThat(largest).hasSize(Payloads.MAX_BYTES);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Payloads.merge(largest, Payloads.normalize("{\"b\":1}")))
        .withMessageContaining("the limit is 65536");
    String deepest = "{\"a\":".repeat(Payloads.MAX_DEPTH) + 1 + "}".repeat(Payloads.MAX_DEPTH);
    assertThat(Payloads.toJson(Payloads.normalize(deepest))).isEqualTo(deepest);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Payloads.normalize("{\"a\":" + deepest + "}"))
        .withMessageContaining("100 levels");
  }

  @Test
  void mergeAndSelectWorkOnTopLevelKeys() {
    byte[] payload = Payloads.normalize("{\"a\":{\"x\":1},\"b\":2.50,\"c\":3}");
    byte[] merged =
        Payloads.merge(payload, Payloads.normalize("{\"d\":[],\"a\":{\"y\":2},\"c\":null}"));
    assertThat(Payloads.toJson(merged))
        .isEqualTo("{\"a\":{\"y\":2},\"b\":2.50,\"c\":null,\"d\":[]}");
    assertThat(Payloads.toJson(Payloads.select(merged, List.of("c", "b", "y"))))
        .isEqualTo("{\"b\":2.50,\"c\":null}");
    assertThat(Payloads.select(merged, List.of("y"))).isEmpty();
    assertThat(Payloads.split(Payloads.NONE)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          integer  | [9223372036854775807, 7.0, 1e3] | true
          integer  | 9223372036854775808             | false
          integer  | 1.5                             | false
          integer  | 1e999999999999                  | false
          integer  | "7"                             | false
          integer  | [1, null]                       | false
          integer  | [[1]]                           | false
          float    | [1, -2.5e300, 99999999999999999999999] | true
          float    | 1e999                           | false
          boolean  | null                            | true
          boolean  | 1                               | false
          keyword  | ["", "a"]                       | true
          keyword  | {"a": "b"}                      | false
          datetime | "2016-12-31t23:59:60.1234567891+23:59" | true
          datetime | "2026-03-01T00:30:00"           | false
          datetime | "2026-02-30T00:30:00Z"          | false
          geo      | [{"lon": -180, "lat": 90}]      | true
          geo      | {"lat": 90.1, "lon": 0}         | false
          geo      | {"lat": 0}                      | false
          geo      | {"lat": 0, "lon": "0"}          | false
          """)
  void valueMustHaveTheTypeOfItsField(String type, String value, boolean valid) {
    var reader = new FieldReader(List.of(new Field("a", FieldType.parse(type))));
    assertThat(reader.read(Payloads.normalize("{\"z\":[{}],\"a\":" + value + "}")) == null)
        .isEqualTo(valid);
  }
}
