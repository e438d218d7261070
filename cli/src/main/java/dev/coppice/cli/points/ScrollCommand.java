package dev.coppice.cli.points;

import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointPage;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "scroll",
    description =
        "Print all points, or those that match a filter, as JSON Lines in the order of their ids.",
    footer = {"  coppice scroll --filter-file drive.json --no-vector --limit 20"})
public final class ScrollCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final FilterOptions filterOptions = new FilterOptions();
  @Mixin private final PointPrinter printer = new PointPrinter();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after N points, and print the cursor of the rest to standard error.")
  private long limit = Long.MAX_VALUE;

  @Option(names = "--cursor", paramLabel = "TEXT", description = "Continue an earlier scroll.")
  private @Nullable String cursor;

  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Override
  public Integer call() throws IOException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit=%d must be at least 1".formatted(limit));
    }
    Filter filter = filterOptions.readFilter();
    PrintWriter output = spec.commandLine().getOut();
    try (CoppiceClient client = connection.connect()) {
      long remainingCount = limit;
      do {
        int pageLimit = (int) Math.min(remainingCount, Limits.MAX_SCROLL_LIMIT);
        PointPage page =
            client.scrollPoints(new Scroll(filter, pageLimit, cursor, printer.getProjection()));
        printer.printPoints(page.points(), output);
        remainingCount -= page.points().ids().length;
        cursor = page.nextCursor();
      } while (cursor != null && remainingCount > 0 && !output.checkError());
    }
    if (cursor != null && !output.checkError()) {
      spec.commandLine().getErr().println("More points match: --cursor " + cursor);
    }
    return ExitCode.OK;
  }
}
