package dev.coppice.cli.points;

import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.payload.Filter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "count",
    description = "Print the exact number of points, or of those that match a filter.",
    footer = {"  coppice count --filter-file drive.json"})
public final class CountCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final FilterOptions filterOptions = new FilterOptions();
  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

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
