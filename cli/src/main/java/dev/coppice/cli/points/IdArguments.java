package dev.coppice.cli.points;

import dev.coppice.formats.input.TextValues;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Parameters;

/** The ids on a command line. */
final class IdArguments {
  private static final int MAX_LISTED_ID_COUNT = 20;

  @Parameters(
      paramLabel = "ID",
      description = "The ids of the points. @FILE reads arguments from a file.")
  private List<String> texts = List.of();

  boolean isEmpty() {
    return texts.isEmpty();
  }

  long[] parseIds() {
    if (texts.isEmpty()) {
      throw new IllegalArgumentException("give at least one ID");
    }
    return texts.stream().mapToLong(TextValues::parseId).toArray();
  }

  static void checkNoneMissing(long[] missingIds) {
    if (missingIds.length > 0) {
      throw new CoppiceException(
          ErrorCode.NOT_FOUND,
          "no point has id=%s%s"
              .formatted(
                  Arrays.stream(missingIds)
                      .limit(MAX_LISTED_ID_COUNT)
                      .mapToObj(Long::toUnsignedString)
                      .collect(Collectors.joining(", ")),
                  missingIds.length > MAX_LISTED_ID_COUNT
                      ? " or %d others".formatted(missingIds.length - MAX_LISTED_ID_COUNT)
                      : ""));
    }
  }
}
