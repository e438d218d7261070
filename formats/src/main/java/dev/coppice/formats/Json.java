package dev.coppice.formats;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.payload.Payloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON conventions of all commands. */
public final class Json {
  /** Maps record components to snake_case keys. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().streamReadConstraints(Payloads.READ_CONSTRAINTS).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  private Json() {}

  /** Replaces {@code path} atomically and durably. */
  public static void writeFile(Path path, Object value) throws IOException {
    try (var file = new AtomicFile(path)) {
      Files.writeString(
          file.getTemporaryPath(),
          MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n",
          WRITE);
      file.commit();
    }
  }

  /**
   * Reads a record that has the key "version", and whose components are required unless {@code
   * defaults} has their keys.
   */
  public static <T> T readVersionedFile(
      Path path, int expectedVersion, Class<T> type, Map<String, Object> defaults)
      throws IOException {
    try {
      JsonNode tree = MAPPER.readTree(Files.readAllBytes(path));
      if (tree.path("version").asInt(0) != expectedVersion) {
        throw new IllegalArgumentException(
            "%s has version=%s; this release reads version=%d"
                .formatted(path, tree.get("version"), expectedVersion));
      }
      defaults.forEach(
          (key, value) -> ((ObjectNode) tree).putIfAbsent(key, MAPPER.valueToTree(value)));
      return MAPPER
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .readValue(tree);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(path + " is malformed: " + e.getOriginalMessage(), e);
    }
  }
}
