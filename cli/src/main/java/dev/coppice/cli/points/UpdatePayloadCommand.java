package dev.coppice.cli.points;

import static dev.coppice.formats.Counts.formatCount;

import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.client.CoppiceClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "update-payload",
    description =
        "Merge the keys of a JSON object into the payloads of points. It fails afterwards if an id"
            + " is missing.",
    footer = {"  coppice update-payload 42 43 --payload '{\"is_blurred\": true}'"})
public final class UpdatePayloadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private final IdArguments idArguments = new IdArguments();

  @Option(
      names = "--payload",
      paramLabel = "JSON",
      required = true,
      description = "The keys to set.")
  private String payload = "";

  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Override
  public Integer call() throws IOException {
    long[] ids = Arrays.stream(idArguments.parseIds()).distinct().toArray();
    try (CoppiceClient client = connection.connect()) {
      long[] missingIds = client.updatePayloads(ids, Collections.nCopies(ids.length, payload));
      spec.commandLine()
          .getOut()
          .println("Updated " + formatCount(ids.length - missingIds.length, "point") + ".");
      IdArguments.checkNoneMissing(missingIds);
    }
    return ExitCode.OK;
  }
}
