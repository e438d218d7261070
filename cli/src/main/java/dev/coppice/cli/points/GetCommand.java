package dev.coppice.cli.points;

import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "get",
    description = "Print points by id, as JSON Lines. It fails afterwards if an id is missing.",
    footer = {"  coppice get 42 43 --no-vector"})
public final class GetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final IdArguments idArguments = new IdArguments();
  @Mixin private final PointPrinter printer = new PointPrinter();
  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Override
  public Integer call() throws IOException {
    long[] ids = idArguments.parseIds();
    try (CoppiceClient client = connection.connect()) {
      PointBatch points = client.getPoints(ids, printer.getProjection());
      printer.printPoints(points, spec.commandLine().getOut());
      IdArguments.checkNoneMissing(points.findMissingIds(ids));
    }
    return ExitCode.OK;
  }
}
