package dev.coppice.gateway.message;

import static dev.coppice.protocol.message.Limits.createInvalidArgument;

import dev.coppice.gateway.cluster.Search;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the JSON bodies of searches. An invalid body throws a {@link CoppiceException}. */
public final class JsonRequests {
  private static final List<String> SEARCH_FIELDS =
      Stream.concat(
              Stream.of("vector", "id", "k", "allow_partial", "timeout_ms", "max_distance"),
              SearchOptionFields.NAMES.stream())
          .toList();

  private JsonRequests() {}

  public static Search decodeSearch(JsonReader reader) {
    return new SearchFields(reader).read("the body");
  }

  public static List<Search> decodeSearchBatch(JsonReader reader) {
    return new BatchFields(reader).read();
  }

  static CoppiceException createMissingField(String field) {
    return createInvalidArgument("field '%s' is missing".formatted(field));
  }

  private static final class SearchFields {
    private final JsonReader reader;
    private float @Nullable [] vector;
    private @Nullable Long id;
    private int k = Search.DEFAULT_K;
    private boolean allowPartial;
    private double maxDistance = Double.POSITIVE_INFINITY;
    private @Nullable Duration timeout;

    private final SearchOptionFields options;

    SearchFields(JsonReader reader) {
      this.reader = reader;
      options = new SearchOptionFields(reader);
    }

    Search read(String name) {
      reader.readObject(name, SEARCH_FIELDS, this::readField);
      if ((vector == null) == (id == null)) {
        throw createInvalidArgument("a search needs exactly one of the fields 'vector' and 'id'");
      }
      return new Search(
          vector, id == null ? 0 : id, k, allowPartial, timeout, maxDistance, options.toOptions());
    }

    private void readField(String field) {
      switch (field) {
        case "id" -> id = reader.readId(field);
        case "k" -> k = (int) reader.readInteger(field, 1, Limits.MAX_K);
        case "max_distance" -> maxDistance = reader.readNumber(field);
        case "allow_partial" -> allowPartial = reader.readBoolean(field);
        case "timeout_ms" ->
            timeout = Duration.ofMillis(reader.readInteger(field, 1, Limits.MAX_TIMEOUT_MILLIS));
        case "vector" -> {
          var components = new FloatArrayList(64);
          reader.readVector(components);
          vector = components.toFloatArray();
        }
        default -> options.readField(field);
      }
    }
  }

  private static final class BatchFields {
    private final JsonReader reader;
    private final List<Search> searches = new ArrayList<>();
    private boolean hasArray;

    BatchFields(JsonReader reader) {
      this.reader = reader;
    }

    List<Search> read() {
      reader.readObject(
          "the body",
          List.of("searches"),
          field -> {
            hasArray = true;
            reader.readArray(field, HttpLimits.MAX_SEARCHES_PER_BATCH, this::readSearch);
          });
      if (!hasArray) {
        throw createMissingField("searches");
      }
      return searches;
    }

    private void readSearch(int index) {
      try {
        searches.add(new SearchFields(reader).read("the search"));
      } catch (CoppiceException e) {
        throw JsonReader.addContext("searches[" + index + "]", e);
      }
    }
  }
}
