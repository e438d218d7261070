package dev.coppice.cli.demo;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.bench.data.Family;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.load.BaseLoader;
import dev.coppice.bench.load.BenchOptions;
import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.load.Benchmark;
import dev.coppice.bench.report.Report;
import dev.coppice.bench.report.Report.PhaseReport;
import dev.coppice.bench.report.ReportBuilder;
import dev.coppice.bench.report.RunRecord;
import dev.coppice.bench.workload.Phase;
import dev.coppice.bench.workload.Scenario;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadSpec;
import dev.coppice.cli.cluster.LocalCluster;
import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.Ports;
import dev.coppice.cli.cluster.TemporaryCluster;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.formats.Table;
import dev.coppice.protocol.cluster.ClusterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Runs the benchmark's hotspot scenario on a temporary cluster, at a rate that suits the machine.
 */
public final class Demo {
  private static final int DIMENSION = 64;
  private static final int K = 20;

  /** With this seed each hotspot falls on one cell, which keeps the output easy to follow. */
  private static final long SEED = 4;

  private static final int ID_SHARD_COUNT = 8;
  private static final int DATA_CLUSTER_COUNT = 16;
  private static final int MIN_NODE_COUNT = 5;
  private static final int MAX_NODE_COUNT = 8;
  private static final int CLIENT_CORE_COUNT = 2;
  private static final int MAX_CALIBRATION_SECONDS = 7;
  private static final int MAX_WARM_UP_SECONDS = 10;
  private static final int START_DELAY_SECONDS = 3;
  private static final int MIN_QUERY_RATE = 50;
  private static final int WRITE_RATE = 50;
  private static final int CHECK_COUNT = 1000;

  /**
   * The query rate of a hotspot per node, as a multiple of what three voters answer during the
   * calibration. It saturates those voters, but not all nodes.
   */
  private static final double PINNED_LOAD_FACTOR_PER_NODE = 0.2;

  /** Where nodes share cores, caches add no capacity. */
  private static final double SHARED_LOAD_FACTOR = 0.3;

  private static final int CALIBRATION_BURST_SIZE = 512;

  /** The pause after a calibration burst, as a multiple of the burst's duration. */
  private static final int CALIBRATION_PAUSE_FACTOR = 2;

  /** On so few nodes, the three voters of a cell could absorb a smaller share without help. */
  private static final double HOT_QUERY_SHARE = 0.9;

  /** A hotspot brings additional queries. At the same rate it would cost less than uniform load. */
  private static final int HOT_RATE_FACTOR = 3;

  private final int pointCount;
  private final int phaseSeconds;
  private final PrintWriter output;
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final int nodeCount =
      Math.clamp(coreCount - CLIENT_CORE_COUNT, MIN_NODE_COUNT, MAX_NODE_COUNT);
  private final boolean isPinned =
      coreCount >= nodeCount + CLIENT_CORE_COUNT && System.getProperty("os.name").equals("Linux");

  public Demo(int pointCount, int phaseSeconds, PrintWriter output) {
    this.pointCount = pointCount;
    this.phaseSeconds = phaseSeconds;
    this.output = output;
  }

  /** Returns whether every checked answer was exact and no acknowledged write was lost. */
  public boolean run() throws IOException, InterruptedException {
    output.printf(
        "Starting %d node processes %s.%n",
        nodeCount, isPinned ? "with one core each" : "that share %d cores".formatted(coreCount));
    try (var temporaryCluster = new TemporaryCluster(createClusterOptions())) {
      LocalCluster cluster = temporaryCluster.getCluster();
      cluster.start();
      output.printf("Dashboard: %s%n", cluster.getNode(0).getHttpUrl());
      Report report = runWorkload(cluster);
      printReport(report);
      return !report.hasFailed();
    }
  }

  private LocalClusterOptions createClusterOptions() throws IOException {
    // A cell can hold the largest cluster of the data, so that a hotspot falls on one cell.
    int maxCellSize = 4 * getDataClusterSize();
    return LocalClusterOptions.create(
            nodeCount,
            Ports.findFreeBasePort(nodeCount),
            new ClusterSettings(DIMENSION, ID_SHARD_COUNT, maxCellSize, true))
        .withPinning(isPinned ? 1 : 0, 0);
  }

  private Report runWorkload(LocalCluster cluster) throws IOException, InterruptedException {
    var spec =
        new WorkloadSpec(
            Scenario.HOTSPOT,
            Family.BLOBS,
            null,
            pointCount,
            SEED,
            DIMENSION,
            getDataClusterSize(),
            K,
            phaseSeconds,
            0,
            WRITE_RATE,
            HOT_QUERY_SHARE,
            WRITE_RATE,
            false);
    Workload scenario = spec.openWorkload();
    try (CoppiceClient client = CoppiceClient.connect(cluster.createClientOptions())) {
      output.printf("Loading %,d vectors of dimension %d.%n", pointCount, DIMENSION);
      var loader = new BaseLoader(client, scenario.base(), output::println);
      loader.partitionCluster();
      var load = loader.loadSlice(Generator.SINGLE, /* hasPayloads= */ false);

      output.println("Measuring the capacity of one cell.");
      double hotQueryRate = chooseQueryRate(client, scenario.phases().get(1).queries());
      Workload workload = setQueryRates(scenario, hotQueryRate);
      output.printf(
          "%nSending %,.0f exact top-%d queries/s, with writes. After %d s the rate rises to %,.0f,"
              + " and %.0f%% of%nthe queries jump to 0.5%% of the data; %d s later, to another"
              + " 0.5%%. The nodes warm up first.%n%n",
          workload.phases().getFirst().queryRate(),
          K,
          phaseSeconds,
          hotQueryRate,
          100 * HOT_QUERY_SHARE,
          phaseSeconds);
      int warmUpSeconds = scaleForCompilation(MAX_WARM_UP_SECONDS);
      long startMillis = System.currentTimeMillis() + 1000L * (warmUpSeconds + START_DELAY_SECONDS);
      var options =
          new BenchOptions(
              Generator.SINGLE,
              1,
              1,
              null,
              null,
              CHECK_COUNT,
              0,
              warmUpSeconds,
              startMillis,
              false,
              /* filter= */ null);
      var benchmark =
          new Benchmark(spec, workload, options, cluster.createClientOptions(), _ -> {});
      CompletableFuture<RunRecord> record =
          CompletableFuture.supplyAsync(
              () -> benchmark.replayWorkload(load), Thread.ofPlatform().daemon()::start);
      new Timeline(client, output, startMillis).printPhases(workload.phases());
      output.printf("%nChecking answers against brute force, and reading back every write.%n");
      return ReportBuilder.buildReport(workload, List.of(record.join()), Duration.ZERO);
    }
  }

  private static Workload setQueryRates(Workload scenario, double hotQueryRate) {
    var phases = new ArrayList<Phase>();
    for (Phase phase : scenario.phases()) {
      phases.add(
          phase.withQueryRate(phases.isEmpty() ? hotQueryRate / HOT_RATE_FACTOR : hotQueryRate));
    }
    return new Workload(scenario.k(), scenario.base(), phases, scenario.staleClientCount());
  }

  /**
   * Returns the query rate of a hotspot, from the fastest of many short bursts of {@code queries}.
   * The pauses keep the planner from adding caches before the demo starts.
   */
  private double chooseQueryRate(CoppiceClient client, Rows queries) throws InterruptedException {
    long endNanos =
        System.nanoTime() + SECONDS.toNanos(scaleForCompilation(MAX_CALIBRATION_SECONDS));
    long minBurstNanos = Long.MAX_VALUE;
    for (long row = 0; System.nanoTime() < endNanos; row += CALIBRATION_BURST_SIZE) {
      List<Query> burst =
          LongStream.range(row, row + CALIBRATION_BURST_SIZE)
              .mapToObj(index -> Query.create(queries.readRow(index % queries.count()), K))
              .toList();
      long startNanos = System.nanoTime();
      client.searchBatch(burst);
      long burstNanos = System.nanoTime() - startNanos;
      minBurstNanos = Math.min(minBurstNanos, burstNanos);
      Thread.sleep(Duration.ofNanos(CALIBRATION_PAUSE_FACTOR * burstNanos));
    }
    double maxQueryRate = CALIBRATION_BURST_SIZE * 1e9 / minBurstNanos;
    double loadFactor = isPinned ? PINNED_LOAD_FACTOR_PER_NODE * nodeCount : SHARED_LOAD_FACTOR;
    return Math.max(MIN_QUERY_RATE, Math.ceil(loadFactor * maxQueryRate));
  }

  private void printReport(Report report) {
    var table =
        new Table(
            "PHASE",
            ">QUERIES/S",
            ">WRITES",
            ">ERRORS",
            ">P50 MS",
            ">P99 MS",
            "P99 MS IN EACH SECOND");
    for (PhaseReport phase : report.phases()) {
      table.addRow(
          phase.name(),
          Math.round(phase.achievedQps()),
          phase.writeCount(),
          phase.errorCount(),
          "%.1f".formatted(phase.p50Ms()),
          "%.1f".formatted(phase.p99Ms()),
          phase.p99MsBySecond().stream()
              .map(millis -> "%.0f".formatted(millis))
              .collect(Collectors.joining(" ")));
    }
    output.printf("%nLatency at the client%n%s%n", table);
    report.defects().forEach(output::println);
    output.printf(
        "%s: %,d of %,d checked answers were wrong; %,d writes were lost and %,d unverified.%n",
        report.hasFailed() ? "FAILED" : "PASSED",
        report.phases().stream().mapToLong(PhaseReport::wrongCount).sum(),
        report.phases().stream().mapToLong(PhaseReport::checkedCount).sum(),
        report.lostWriteCount(),
        report.unverifiedWriteCount());
    if (!isPinned) {
      output.printf(
          "The nodes shared their cores, so moving load could not add capacity. With %d cores or"
              + " more on Linux,%neach node gets its own.%n",
          MIN_NODE_COUNT + CLIENT_CORE_COUNT);
    }
  }

  /** Nodes that share cores need longer to compile their code. */
  private int scaleForCompilation(int maxSeconds) {
    return Math.min(phaseSeconds, maxSeconds) * Math.ceilDiv(nodeCount, coreCount);
  }

  private int getDataClusterSize() {
    return pointCount / DATA_CLUSTER_COUNT;
  }
}
