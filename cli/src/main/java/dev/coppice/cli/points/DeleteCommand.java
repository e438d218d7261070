package dev.coppice.cli.points;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Projection;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "delete",
    description = {
      "Delete points by id, or those that match a filter. After a failure it is safe to run again.",
      "Their bytes leave the disks with the next 'purge'."
    },
    footer = {"  coppice delete 42 43", "  coppice delete --filter-file drive.json --dry-run"})
public final class DeleteCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final IdArguments idArguments = new IdArguments();
  @Mixin private final FilterOptions filterOptions = new FilterOptions();

  @Option(names = "--dry-run", description = "Only count the points that would be deleted.")
  private boolean isDryRun;

  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Option(names = "--json", description = "Print the summary as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    Filter filter = filterOptions.readFilter();
    if ((filter == null) == idArguments.isEmpty()) {
      throw new IllegalArgumentException("give either IDs, or --filter or --filter-file");
    }
    long count;
    try (CoppiceClient client = connection.connect()) {
      if (filter == null) {
        count = deleteIds(client, idArguments.parseIds());
      } else {
        count =
            isDryRun ? client.countPoints(Limits.checkDeleteFilter(filter)) : client.delete(filter);
      }
    }
    spec.commandLine()
        .getOut()
        .println(
            isJson
                ? "{\"%s\":%d}".formatted(isDryRun ? "matching_count" : "deleted_count", count)
                : (isDryRun ? "Would delete " : "Deleted ") + formatCount(count, "point") + ".");
    return ExitCode.OK;
  }

  /** Returns how many of the ids had a point just before. */
  private long deleteIds(CoppiceClient client, long[] ids) {
    int count = client.getPoints(ids, Projection.IDS).ids().length;
    if (!isDryRun) {
      client.delete(ids);
    }
    return count;
  }
}
