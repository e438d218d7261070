package dev.coppice.cli.demo;

import dev.coppice.cli.common.Arguments;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = {
      "Show a temporary local cluster absorbing a moving hotspot while writes arrive.",
      "Sampled answers are checked against brute force. The processes and files are removed at the"
          + " end, also on Ctrl-C."
    },
    footer = {
      "  coppice demo",
      "  coppice demo --phase-seconds 60     # time to open the dashboard"
    })
public final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--points",
      paramLabel = "N",
      description = "The number of vectors to load (default: ${DEFAULT-VALUE}).")
  private int pointCount = 200_000;

  @Option(
      names = "--phase-seconds",
      paramLabel = "SECONDS",
      description = "The duration of each of the three phases (default: ${DEFAULT-VALUE}).")
  private int phaseSeconds = 12;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var demo =
        new Demo(
            Arguments.checkRange("--points", pointCount, 10_000, 10_000_000),
            Arguments.checkRange("--phase-seconds", phaseSeconds, 1, 3600),
            spec.commandLine().getOut());
    return demo.run() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
