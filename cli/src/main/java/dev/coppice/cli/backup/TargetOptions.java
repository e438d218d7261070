package dev.coppice.cli.backup;

import dev.coppice.backup.store.ObjectStore;
import dev.coppice.backup.store.Targets;
import dev.coppice.formats.Json;
import java.time.Duration;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The arguments of every subcommand. Use it as a picocli mixin. */
final class TargetOptions {
  /** The uploads of the nodes are repeated for as long. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Parameters(paramLabel = "TARGET", description = "A directory, or s3://BUCKET/PREFIX.")
  private String target = "";

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean isJson;

  String getTarget() {
    return Targets.resolveTarget(target);
  }

  ObjectStore openStore() {
    return Targets.openStore(getTarget(), System.getenv(), RETRY_TIMEOUT);
  }

  /** Prints {@code report} with {@code --json}, and else {@code text}. */
  void printResult(Object report, String text) {
    spec.commandLine().getOut().println(isJson ? Json.MAPPER.writeValueAsString(report) : text);
  }
}
