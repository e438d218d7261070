package dev.coppice.gateway.message;

import dev.coppice.client.QueryOptions;
import dev.coppice.payload.Filter;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.protocol.message.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the options of one search, which the JSON and the binary format share. */
final class SearchOptionFields {
  static final List<String> NAMES =
      List.of("filter", "with_payload", "cursor", "profile", "max_cells");

  private final JsonReader reader;
  private @Nullable Filter filter;
  private @Nullable PayloadSelection payloadSelection;
  private @Nullable String cursor;
  private boolean isProfiled;
  private int maxCellCount;

  SearchOptionFields(JsonReader reader) {
    this.reader = reader;
  }

  /** Reads an array with one object for each search, or with one for all. */
  static List<QueryOptions> readList(JsonReader reader, int searchCount) {
    var options = new ArrayList<QueryOptions>();
    reader.readArray(
        "options",
        Math.max(1, searchCount),
        index -> {
          var fields = new SearchOptionFields(reader);
          reader.readObject("options[" + index + "]", NAMES, fields::readField);
          options.add(fields.toOptions());
        });
    if (options.size() != 1 && options.size() != searchCount) {
      throw Limits.createInvalidArgument(
          "options has %d elements; expected 1 or n=%d".formatted(options.size(), searchCount));
    }
    return options;
  }

  void readField(String field) {
    switch (field) {
      case "filter" -> filter = reader.readFilter();
      case "with_payload" -> payloadSelection = reader.readPayloadSelection(field);
      case "cursor" -> cursor = reader.readString(field);
      case "profile" -> isProfiled = reader.readBoolean(field);
      default -> maxCellCount = (int) reader.readInteger(field, 1, Integer.MAX_VALUE);
    }
  }

  QueryOptions toOptions() {
    return new QueryOptions(filter, payloadSelection, cursor, isProfiled, maxCellCount);
  }
}
