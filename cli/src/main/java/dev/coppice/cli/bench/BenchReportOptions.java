package dev.coppice.cli.bench;

import dev.coppice.bench.report.Report;
import dev.coppice.formats.OutputFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The destination of a benchmark report. Use it as a picocli mixin. */
final class BenchReportOptions {
  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  private @Nullable Path reportFile;

  interface ContentCheck {
    boolean hasExpectedContent(Path file) throws IOException;
  }

  /**
   * Fails before a run whose result could not be saved, or would replace anything but an earlier
   * result. Creates the parent directory.
   */
  static void prepareOutputFile(String option, @Nullable Path file, ContentCheck check)
      throws IOException {
    if (file == null) {
      return;
    }
    if (Files.isDirectory(file)
        || !Files.isWritable(Files.createDirectories(file.toAbsolutePath().getParent()))) {
      throw new IllegalArgumentException("%s=%s is not a writable file".formatted(option, file));
    }
    if (OutputFiles.hasData(file) && !check.hasExpectedContent(file)) {
      throw new IllegalArgumentException(
          "%1$s=%2$s exists, and is no earlier output of %1$s; choose another file, or delete it"
              .formatted(option, file));
    }
  }

  boolean hasReportFile() {
    return reportFile != null;
  }

  void prepareReportFile() throws IOException {
    prepareOutputFile("--report", reportFile, Report::isReportFile);
  }

  /** Prints and saves {@code report}, and returns the exit code. */
  int publishReport(Report report, PrintWriter output) throws IOException {
    output.print(report.formatSummary());
    output.flush();
    if (reportFile != null) {
      report.writeJson(reportFile);
    }
    return report.hasFailed() ? 1 : 0;
  }
}
