package dev.coppice.cli.points;

import dev.coppice.cli.common.Arguments;
import dev.coppice.client.QueryOptions;
import dev.coppice.payload.PayloadSelection;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code query} that become its {@link QueryOptions}. */
final class SearchOptions {
  @Mixin private final FilterOptions filter = new FilterOptions();

  @Option(
      names = "--with-payload",
      arity = "0..1",
      split = ",",
      paramLabel = "KEY",
      description = "Print each neighbor's payload, or only these keys of it.")
  private @Nullable List<String> payloadKeys;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue after the result whose --json output had this next_cursor.")
  private @Nullable String cursor;

  @Option(names = "--profile", description = "Print the time and rows of each cell's scan.")
  private boolean isProfiled;

  @Option(
      names = "--max-cells",
      paramLabel = "COUNT",
      description = "Read at most this many cells, nearest first. Needs --allow-partial.")
  private @Nullable Integer maxCellCount;

  QueryOptions toQueryOptions() throws IOException {
    if (maxCellCount != null) {
      Arguments.checkRange("--max-cells", maxCellCount, 1, Integer.MAX_VALUE);
    }
    PayloadSelection selection = null;
    if (payloadKeys != null) {
      selection = payloadKeys.isEmpty() ? PayloadSelection.ALL : PayloadSelection.of(payloadKeys);
    }
    return new QueryOptions(
        filter.readFilter(),
        selection,
        cursor,
        isProfiled,
        maxCellCount == null ? 0 : maxCellCount);
  }
}
