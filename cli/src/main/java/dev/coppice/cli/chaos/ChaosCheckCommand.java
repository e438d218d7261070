package dev.coppice.cli.chaos;

import dev.coppice.bench.Json;
import dev.coppice.bench.history.HistoryChecker;
import dev.coppice.bench.history.HistoryFile;
import dev.coppice.bench.history.HistoryReport;
import dev.coppice.bench.history.Promise;
import dev.coppice.bench.history.Violation;
import dev.coppice.cli.common.Arguments;
import dev.coppice.formats.Table;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check",
    description = {
      "Check recorded histories against the five promises.",
      "Give every history that was recorded on the cluster. The exit code is 1 if a promise is"
          + " violated."
    },
    footer = "  coppice chaos check a.jsonl b.jsonl --max-clock-skew-ms 100")
final class ChaosCheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", arity = "1..*", description = "The history files.")
  private List<Path> paths = List.of();

  @Option(
      names = "--max-clock-skew-ms",
      paramLabel = "MILLIS",
      description =
          "The most by which the clocks of any two histories ever differed. Required for several"
              + " files. Too small a value can report false violations.")
  private @Nullable Integer maxSkewMillis;

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean isJson;

  @Override
  public Integer call() {
    if (maxSkewMillis == null && paths.size() > 1) {
      throw new IllegalArgumentException(
          "%d history files need --max-clock-skew-ms".formatted(paths.size()));
    }
    int skewMillis =
        maxSkewMillis == null
            ? 0
            : Arguments.checkRange("--max-clock-skew-ms", maxSkewMillis, 0, 3_600_000);
    HistoryReport report =
        HistoryChecker.checkHistories(
            paths.stream().map(HistoryFile::new).toList(), Duration.ofMillis(skewMillis));
    PrintWriter output = spec.commandLine().getOut();
    if (!isJson) {
      return printReport(report, output);
    }
    output.println(Json.MAPPER.writeValueAsString(report));
    output.flush();
    return getExitCode(report);
  }

  /** Prints {@code report} as text, and returns the exit code. */
  static int printReport(HistoryReport report, PrintWriter output) {
    var counts = new Table("Requests", ">Count");
    report.counts().forEach((name, count) -> counts.addRow(name.replace('_', ' '), count));
    output.printf("%n%s%n", counts);
    if (report.availabilityChecked()) {
      var faults = new Table("Fault", ">Count", ">Slowest read (ms)", ">Slowest write (ms)");
      report
          .faults()
          .forEach(
              (kind, summary) ->
                  faults.addRow(
                      kind, summary.count(), summary.maxReadMillis(), summary.maxWriteMillis()));
      output.println(faults);
    } else {
      output.printf("No fault is recorded, so failed requests do not count as violations.%n%n");
    }
    var promises = new Table("Promise", ">Violations");
    report
        .violationCounts()
        .forEach(
            (promise, count) ->
                promises.addRow(getNumber(promise) + ". " + promise.getTitle(), count));
    output.print(promises);
    for (Violation violation : report.violations()) {
      output.printf(
          "%nPromise %d, from %s for %d ms: %s%n",
          getNumber(violation.promise()),
          Instant.EPOCH.plusNanos(violation.startNanos()),
          Duration.ofNanos(violation.endNanos() - violation.startNanos()).toMillis(),
          violation.description());
    }
    output.flush();
    return getExitCode(report);
  }

  private static int getNumber(Promise promise) {
    return List.of(Promise.values()).indexOf(promise) + 1;
  }

  private static int getExitCode(HistoryReport report) {
    return report.violations().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
