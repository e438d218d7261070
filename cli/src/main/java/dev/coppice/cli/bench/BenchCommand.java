package dev.coppice.cli.bench;

import dev.coppice.bench.load.BaseLoader;
import dev.coppice.bench.load.BenchOptions;
import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.load.Benchmark;
import dev.coppice.bench.load.ForeignPointCheck;
import dev.coppice.bench.oracle.IdFilter;
import dev.coppice.bench.report.RecordFile;
import dev.coppice.bench.report.ReportBuilder;
import dev.coppice.bench.report.RunRecord;
import dev.coppice.bench.report.RunRecord.LoadResult;
import dev.coppice.bench.workload.RateSteps;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadSource;
import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.cli.common.OverloadRetry;
import dev.coppice.client.CoppiceClient;
import dev.coppice.server.runtime.ProcessPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description =
        "Load a workload, replay its phases and check the answers by brute force. Exits with 1 on a"
            + " wrong answer or a lost write.",
    footer = {
      "  coppice bench --workload drives-1m --report report.json",
      "  coppice bench --workload drives-1m --skip-load --find-max-rate",
      "  coppice bench --generate hotspot --count 5000000 --query-rate 50000"
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int MAX_DEFAULT_THREAD_COUNT = 6;

  @Spec private CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "DIRECTORY",
      description = "The workload directory to replay.")
  private @Nullable Path workloadDirectory;

  @Option(
      names = "--generate",
      paramLabel = "NAME",
      description = "Generate the workload without files: " + WorkloadOptions.NAMES)
  private @Nullable String generatedName;

  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();
  @Mixin private final BenchReportOptions reportOptions = new BenchReportOptions();

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "The routing clients of all generators together (default: one per thread).")
  private @Nullable Integer clientCount;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The event loops of this generator (default: ${DEFAULT-VALUE}).")
  private int threadCount =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 2L / 3, 1, MAX_DEFAULT_THREAD_COUNT);

  @Option(
      names = "--find-max-rate",
      description =
          "Search each phase's highest query rate without errors and within --p99-limit-ms.")
  private boolean isRateSearch;

  @Option(
      names = "--rate-steps",
      paramLabel = "R",
      split = ",",
      description = "Divide each phase into equal steps with these query rates.")
  private List<Double> rateSteps = List.of();

  @Option(
      names = "--p99-limit-ms",
      paramLabel = "MS",
      description = "The latency limit of the search (default: ${DEFAULT-VALUE}).")
  private double p99LimitMillis = 25;

  @Option(
      names = "--check-count",
      paramLabel = "N",
      description = "The answers to check in the whole run (default: ${DEFAULT-VALUE}).")
  private int checkCount = 12_000;

  @Option(
      names = "--settle",
      paramLabel = "SECONDS",
      description = "The longest wait for pending rebalancing (default: ${DEFAULT-VALUE}).")
  private double settleSeconds = 60;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Unreported load before the first phase (default: ${DEFAULT-VALUE}).")
  private double warmUpSeconds = 15;

  @Option(
      names = "--skip-load",
      description =
          "The cluster already holds the base. That is not checked, and the workload's writes"
              + " replace and delete points.")
  private boolean isLoadSkipped;

  @Option(
      names = "--overwrite",
      description =
          "Load although the cluster holds other points. Those with the workload's ids are lost.")
  private boolean overwritesPoints;

  @Option(
      names = "--online-load",
      description = "Load through plain upserts, without partitioning first.")
  private boolean isOnlineLoad;

  @Option(names = "--partition-only", description = "Only divide the empty cluster into cells.")
  private boolean isPartitionOnly;

  @Option(names = "--load-only", description = "Only load this generator's slice of the base.")
  private boolean isLoadOnly;

  @Option(
      names = "--undo-writes",
      description = "Restore the base afterwards, so that another workload can use --skip-load.")
  private boolean isUndoEnabled;

  @Option(
      names = "--filter-percent",
      paramLabel = "PERCENT",
      description =
          "Give the points payloads of 200 bytes, and each query a filter that this share of them"
              + " matches; with 100, no filter.")
  private @Nullable Double filterPercent;

  @Option(
      names = "--generator-index",
      paramLabel = "I",
      description = "This generator's index in a distributed run, from 0.")
  private int generatorIndex;

  @Option(
      names = "--generator-count",
      paramLabel = "G",
      description = "The generators of a distributed run.")
  private int generatorCount = 1;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_MS",
      description = "The start time of the first phase.")
  private @Nullable Long startAtMillis;

  @Option(
      names = "--record",
      paramLabel = "FILE",
      description = "Write this generator's record, for bench-merge.")
  private @Nullable Path recordFile;

  @Mixin(name = "workload")
  private final WorkloadOptions workloadOptions = new WorkloadOptions();

  @Override
  public Integer call() throws IOException {
    BenchOptions options = createOptions();
    WorkloadSource source =
        rateSteps.isEmpty() ? getWorkloadSource() : new RateSteps(getWorkloadSource(), rateSteps);
    checkSteps();
    Workload workload = source.openWorkload();
    reportOptions.prepareReportFile();
    BenchReportOptions.prepareOutputFile("--record", recordFile, RecordFile::isRecordFile);

    LoadResult load = isLoadSkipped ? null : loadBase(workload, options.generator());
    if (isPartitionOnly || isLoadOnly) {
      return 0;
    }
    ProcessPriority.lowerJvmThreads();
    RunRecord record =
        new Benchmark(source, workload, options, connection.toClientOptions(), this::logProgress)
            .replayWorkload(load);
    if (recordFile != null) {
      RecordFile.writeRecord(record, recordFile);
    }
    if (generatorCount > 1) {
      logProgress("Wrote %s; bench-merge checks the answers".formatted(recordFile));
      return record.lostWrites().isEmpty() ? 0 : 1;
    }
    logProgress("Checking the answers");
    return reportOptions.publishReport(
        ReportBuilder.buildReport(workload, List.of(record), Duration.ZERO),
        spec.commandLine().getOut());
  }

  private BenchOptions createOptions() {
    return new BenchOptions(
        new Generator(generatorIndex, generatorCount),
        Objects.requireNonNullElse(clientCount, threadCount * generatorCount),
        threadCount,
        workloadOptions.getQueryRate(),
        isRateSearch ? p99LimitMillis : null,
        checkCount,
        settleSeconds,
        warmUpSeconds,
        startAtMillis,
        isUndoEnabled,
        filterPercent == null ? null : new IdFilter(filterPercent));
  }

  private WorkloadSource getWorkloadSource() {
    if (generatedName != null && workloadDirectory == null) {
      return workloadOptions.toSpec(generatedName);
    }
    if (generatedName != null || workloadDirectory == null) {
      throw new IllegalArgumentException("give either --workload or --generate");
    }
    for (OptionSpec option : Objects.requireNonNull(spec.mixins().get("workload")).options()) {
      if (!option.longestName().equals("--query-rate")
          && spec.commandLine().getParseResult().hasMatchedOption(option.longestName())) {
        throw new IllegalArgumentException(
            option.longestName() + " applies to --generate, not to --workload");
      }
    }
    return new WorkloadSource.Directory(workloadDirectory.toString());
  }

  private void checkSteps() {
    long stepCount =
        Stream.of(isPartitionOnly, isLoadOnly, isLoadSkipped).filter(Boolean::booleanValue).count();
    if (stepCount > 1 || (generatorCount > 1 && stepCount == 0)) {
      throw new IllegalArgumentException(
          "give %s one of --partition-only, --load-only and --skip-load"
              .formatted(generatorCount > 1 ? "exactly" : "at most"));
    }
    if (!rateSteps.isEmpty() && (isRateSearch || workloadOptions.getQueryRate() != null)) {
      throw new IllegalArgumentException("--rate-steps excludes --find-max-rate and --query-rate");
    }
    if (isOnlineLoad && (isPartitionOnly || isLoadSkipped)) {
      throw new IllegalArgumentException("--online-load excludes --partition-only and --skip-load");
    }
    if (generatorCount > 1
        && isLoadSkipped
        && (startAtMillis == null || recordFile == null || reportOptions.hasReportFile())) {
      throw new IllegalArgumentException(
          "--generator-count=%d needs --start-at and --record; bench-merge writes the --report"
              .formatted(generatorCount));
    }
  }

  private @Nullable LoadResult loadBase(Workload workload, Generator generator) throws IOException {
    try (CoppiceClient client = connection.connect()) {
      Benchmark.checkDimension(client, workload.getDimension());
      if (!overwritesPoints) {
        checkNoForeignPoints(client, workload, isPartitionOnly ? Generator.SINGLE : generator);
      }
      var loader = new BaseLoader(client, workload.base(), this::logProgress);
      boolean isFileImport =
          !isPartitionOnly
              && !isOnlineLoad
              && loader.tryImportFiles(generator, filterPercent != null);
      // The upserts of other generators would arrive before the cells exist.
      boolean mayPartition = isFileImport || (generator.count() == 1 && !isOnlineLoad);
      if (isPartitionOnly || (mayPartition && generator.index() == 0)) {
        loader.partitionCluster();
      }
      return isPartitionOnly ? null : loader.loadSlice(generator, filterPercent != null);
    }
  }

  private static void checkNoForeignPoints(
      CoppiceClient client, Workload workload, Generator generator) throws IOException {
    var retry = new OverloadRetry();
    new ForeignPointCheck(
            workload,
            (shardIndex, consumer) ->
                retry.runAttempts(
                    () -> {
                      client.exportShard(shardIndex, consumer);
                      return shardIndex;
                    }))
        .checkShards(client.getSettings().shardCount(), generator);
  }

  private void logProgress(String message) {
    spec.commandLine().getErr().println(message);
  }
}
