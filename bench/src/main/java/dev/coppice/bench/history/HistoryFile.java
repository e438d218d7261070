package dev.coppice.bench.history;

import dev.coppice.bench.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * A history in JSON Lines: {@link #HEADER}, one {@link HistoryEvent} per line, and {@link
 * #TRAILER}. A file without the trailer is refused, because it may lack writes that took effect.
 */
public record HistoryFile(Path path) implements History {
  static final String HEADER = "{\"format\":\"coppice-history\",\"version\":1}";
  static final String TRAILER = "{\"type\":\"end\"}";

  private static final ObjectReader EVENT_READER =
      Json.MAPPER
          .rebuild()
          .annotationIntrospector(new RequiredByDefault())
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build()
          .readerFor(HistoryEvent.class);

  /** Requires every property whose type is not optional. */
  private static final class RequiredByDefault extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return member.getRawType() != OptionalInt.class;
    }
  }

  /** Throws {@link IllegalArgumentException} if the file is malformed or incomplete. */
  @Override
  public void readEvents(Consumer<HistoryEvent> consumer) {
    try (BufferedReader reader = Files.newBufferedReader(path)) {
      if (!HEADER.equals(reader.readLine())) {
        throw new IllegalArgumentException("%s does not start with %s".formatted(path, HEADER));
      }
      String line = reader.readLine();
      for (long lineNumber = 2; line != null && !line.equals(TRAILER); lineNumber++) {
        consumer.accept(parseEvent(line, lineNumber));
        line = reader.readLine();
      }
      if (line == null || reader.readLine() != null) {
        throw new IllegalArgumentException(
            "%s does not end with its only %s; the recording is incomplete"
                .formatted(path, TRAILER));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private HistoryEvent parseEvent(String line, long lineNumber) {
    try {
      HistoryEvent event = EVENT_READER.readValue(line);
      if (event == null || event.startNanos() > event.endNanos()) {
        throw new IllegalArgumentException(
            "%s, line %d: expected an event with start_nanos <= end_nanos"
                .formatted(path, lineNumber));
      }
      return event;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "%s, line %d: %s".formatted(path, lineNumber, e.getOriginalMessage()), e);
    }
  }
}
