package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.coppice.formats.Json;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.server.message.NodeMessage;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the declarations of the stored records and the messages with those of each release. A
 * data directory of {@link AbstractStoredDataIT} contains only some of the record types.
 */
class SchemaTest {
  private static final String FILE_NAME = "schema.json";

  record Formats(int protocolVersion, Schema messages, Schema storedRecords) {}

  enum Color {
    RED
  }

  record Sample(long id, List<Color> colors, @Nullable Sample next) {}

  record Position(long term, long index) {}

  private static Formats current;

  /** Also writes the file that tools/release_fixture.py copies. */
  @BeforeAll
  static void describeCurrentFormats() throws ReflectiveOperationException {
    Field version = Class.forName("dev.coppice.protocol.net.Handshake").getDeclaredField("VERSION");
    version.setAccessible(true);
    current =
        new Formats(
            version.getInt(null),
            Schema.describeTypes(
                List.of(ClientMessage.class, NodeMessage.class, ClusterStatus.class)),
            Schema.describeTypes(listStoredTypes()));
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(Path.of("target", FILE_NAME), current);
  }

  /** The server keeps the codec of each stored type in a constant. */
  private static List<Class<?>> listStoredTypes() {
    return new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.coppice.server")
            .stream()
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getRawType().isEquivalentTo(RecordCodec.class))
            .map(field -> (ParameterizedType) field.reflect().getGenericType())
            .<Class<?>>map(codecType -> (Class<?>) codecType.getActualTypeArguments()[0])
            .distinct()
            .toList();
  }

  static List<Path> listReleasedSchemas() throws IOException {
    return AbstractStoredDataIT.listReleases().stream()
        .map(release -> release.resolve(FILE_NAME))
        .filter(Files::exists)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listReleasedSchemas")
  void storedRecordsOfAReleaseAreReadable(Path file) {
    Formats released = Json.MAPPER.readValue(file, Formats.class);
    assertThat(released.storedRecords().roots()).isNotEmpty();
    assertThat(current.storedRecords().findUnreadableValues(released.storedRecords())).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listReleasedSchemas")
  void aReleaseWithTheSameProtocolCanSkipWhatWasAdded(Path file) {
    Formats released = Json.MAPPER.readValue(file, Formats.class);
    assertThat(current.protocolVersion()).isGreaterThanOrEqualTo(released.protocolVersion());
    if (current.protocolVersion() == released.protocolVersion()) {
      assertThat(current.messages().findUnreadableValues(released.messages())).isEmpty();
      assertThat(released.messages().findUnskippableValues(current.messages())).isEmpty();
      assertThat(released.storedRecords().findUnskippableValues(current.storedRecords())).isEmpty();
    }
  }

  @Test
  void comparisonAcceptsOnlyAppendedDefaults() {
    Schema schema = Schema.describeTypes(List.of(Sample.class));
    String sample = schema.roots().getFirst();
    String color = schema.alternatives().keySet().iterator().next();
    Map.of(
            List.of("long", "*" + color, "?" + sample), 0,
            List.of("long", "*" + color, "?" + sample, "int", "?" + color), 0,
            List.of("long", "*" + color, "?" + sample, color), 1,
            List.of("long", "*" + color), 1,
            List.of("int", "*" + color, "?" + sample), 1,
            List.of("long", "?" + sample, "*" + color), 2)
        .forEach(
            (components, problemCount) ->
                assertThat(
                        new Schema(
                                schema.roots(),
                                Map.of(sample, components),
                                schema.alternatives(),
                                null)
                            .findUnreadableValues(schema))
                    .as("%s", components)
                    .hasSize(problemCount));
    Map.of("int", 1, "+int", 0)
        .forEach(
            (component, problemCount) -> {
              var components = List.of("long", "*" + color, "?" + sample, component);
              var later =
                  new Schema(
                      schema.roots(), Map.of(sample, components), schema.alternatives(), null);
              assertThat(schema.findUnskippableValues(later)).hasSize(problemCount);
            });
    var renamed =
        new Schema(schema.roots(), schema.records(), Map.of(color, Map.of("BLUE", "")), null);
    assertThat(renamed.findUnreadableValues(schema)).containsExactly(color + " lacks RED");
  }

  @ParameterizedTest
  @CsvSource({"term, index, 0", "term, offset, 0", "index, term, 2", "index, offset, 1"})
  void comparisonAcceptsRenamedComponentsButNoMovedOnes(
      String firstName, String secondName, int problemCount) {
    Schema schema = Schema.describeTypes(List.of(Position.class));
    var names = Map.of(schema.roots().getFirst(), List.of(firstName, secondName));
    var later = new Schema(schema.roots(), schema.records(), schema.alternatives(), names);
    assertThat(later.findUnreadableValues(schema)).hasSize(problemCount);
  }
}
