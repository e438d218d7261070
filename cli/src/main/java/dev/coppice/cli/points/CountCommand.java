package dev.coppice.cli.points;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.Arguments;
import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "count", description = "Print the exact number of points, or of those that match a filter.", footer = {"  coppice count --filter-file drive.json"})
public final class CountCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final FilterOptions filterOptions = new FilterOptions();
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the count as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    Filter filter = filterOptions.readFilter();
    try (CoppiceClient client = connection.connect()) {
      long count = client.countPoints(filter);
      spec.commandLine().getOut().println(isJson ? "{\"count\":" + count + "}" : count);
    }
    return ExitCode.OK;
  }
}
