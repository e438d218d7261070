package dev.coppice.cli.points;

import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The two ways to give a command a filter. */
final class FilterOptions {
  @Option(
      names = "--filter",
      paramLabel = "JSON",
      description = "Only the points that match this filter.")
  private @Nullable String json;

  @Option(
      names = "--filter-file",
      paramLabel = "FILE",
      description = "Read the filter from a file.")
  private @Nullable Path file;

  /** Returns null if neither option is given. */
  @Nullable Filter readFilter() throws IOException {
    if (json != null && file != null) {
      throw Limits.createInvalidArgument("--filter and --filter-file exclude each other");
    }
    try {
      return file != null
          ? Filter.parse(Files.readAllBytes(file))
          : json != null ? Filter.parse(json) : null;
    } catch (IllegalArgumentException e) {
      throw Limits.createInvalidArgument(String.valueOf(e.getMessage()));
    }
  }
}
