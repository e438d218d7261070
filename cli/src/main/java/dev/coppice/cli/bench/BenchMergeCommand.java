package dev.coppice.cli.bench;

import dev.coppice.bench.report.RecordFile;
import dev.coppice.bench.report.Report;
import dev.coppice.bench.report.ReportBuilder;
import dev.coppice.bench.report.RunRecord;
import dev.coppice.bench.workload.Ranges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench-merge",
    description = "Merge the records of a distributed benchmark and check their answers.",
    footer = "  coppice bench-merge records/*.gz --report report.json")
public final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "RECORD",
      description = "The --record file of every generator.")
  private List<Path> recordFiles = List.of();

  @Mixin private final BenchReportOptions reportOptions = new BenchReportOptions();

  @Option(
      names = "--clock-skew-ms",
      paramLabel = "MS",
      description =
          "The largest difference between two generators' clocks (default: ${DEFAULT-VALUE}).")
  private int clockSkewMillis = 100;

  @Override
  public Integer call() throws IOException {
    Ranges.checkRange("--clock-skew-ms", clockSkewMillis, 0, 60_000);
    reportOptions.prepareReportFile();
    List<RunRecord> records = new ArrayList<>();
    for (Path file : recordFiles) {
      records.add(RecordFile.readRecord(file));
    }
    Report report =
        ReportBuilder.buildReport(
            records.getFirst().workload().openWorkload(),
            records,
            Duration.ofMillis(clockSkewMillis));
    return reportOptions.publishReport(report, spec.commandLine().getOut());
  }
}
