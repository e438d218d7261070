package dev.coppice.cli.bench;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.bench.data.Family;
import dev.coppice.bench.workload.Scenario;
import dev.coppice.bench.workload.WorkloadSpec;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of a generated workload. Use it as a picocli mixin. */
final class WorkloadOptions {
  static final String NAMES =
      "arcs, blobs, drives, grains or towns (steady skewed load), or a scenario: steady, uniform,"
          + " hotspot, hotspot-jump, hotspot-ramp, hotspot-moving, hotspot-alternating,"
          + " repeated-query, identical-vectors, hotspot-ending, hotspot-sequence,"
          + " moving-cell, stale-routers,"
          + " growth, shrink, churn.";

  private static final long DEFAULT_COUNT = 1_000_000;
  private static final double DEFAULT_QUERY_RATE = 2_000;

  enum ArrivalOrder {
    RANDOM,
    DRIFTING
  }

  @Option(
      names = "--count",
      paramLabel = "N",
      description = "The number of points (default: 1000000, or all rows of --base).")
  private @Nullable Long count;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The random seed (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(
      names = "--family",
      paramLabel = "FAMILY",
      description = "The data of a scenario: ${COMPLETION-CANDIDATES} (default: blobs).")
  private @Nullable Family family;

  @Option(
      names = "--dimension",
      paramLabel = "D",
      description = "The dimension of a family (default: ${DEFAULT-VALUE}).")
  private int dimension = 64;

  @Option(
      names = "--cluster-size",
      paramLabel = "POINTS",
      description =
          "The mean size of a family's clusters (default: 50000; 3000 for arcs, 600 for grains,"
              + " 1500 for towns).")
  private @Nullable Integer clusterSize;

  @Option(
      names = "--base",
      paramLabel = "FILE",
      description = "A .npy matrix to use instead of a family. Needs --queries.")
  private @Nullable Path baseFile;

  @Option(
      names = "--queries",
      paramLabel = "FILE",
      description = "The .npy matrix of queries for --base.")
  private @Nullable Path queryFile;

  @Option(
      names = {"-k", "--k"},
      paramLabel = "K",
      description = "The number of neighbors (default: ${DEFAULT-VALUE}).")
  private int k = 20;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The length of each main phase (default: by scenario).")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--query-rate",
      paramLabel = "R",
      description = "Queries per second (default: 2000, or those of a workload directory).")
  private @Nullable Double queryRate;

  @Option(
      names = "--write-rate",
      paramLabel = "R",
      description = "Writes per second (default: by scenario).")
  private @Nullable Double writeRate;

  @Option(
      names = "--hot-query-share",
      paramLabel = "SHARE",
      description = "The share of the queries that go to a hotspot (default: ${DEFAULT-VALUE}).")
  private double hotQueryShare = WorkloadSpec.DEFAULT_HOT_QUERY_SHARE;

  @Option(
      names = "--hot-write-rate",
      paramLabel = "R",
      description = "Additional writes per second on a hotspot (default: 0).")
  private double hotWriteRate;

  @Option(
      names = "--arrival-order",
      paramLabel = "ORDER",
      description = "The order of growth: random (default) or drifting.")
  private ArrivalOrder arrivalOrder = ArrivalOrder.RANDOM;

  @Nullable Double getQueryRate() {
    return queryRate;
  }

  /** Returns the workload that {@code name}, a family or a scenario, has with these options. */
  WorkloadSpec toSpec(String name) {
    Optional<Family> namedFamily =
        Arrays.stream(Family.values()).filter(value -> value.toString().equals(name)).findFirst();
    if ((baseFile == null) != (queryFile == null)) {
      throw new IllegalArgumentException("--base and --queries must be given together");
    }
    if (baseFile != null && (namedFamily.isPresent() || family != null)) {
      throw new IllegalArgumentException(
          "--base replaces the family; give a scenario name, such as steady, and no --family");
    }
    if (namedFamily.isPresent() && family != null && namedFamily.get() != family) {
      throw new IllegalArgumentException("--family=%s contradicts name=%s".formatted(family, name));
    }
    Scenario scenario = namedFamily.isPresent() ? Scenario.STEADY : Scenario.parseName(name);
    Family chosenFamily = namedFamily.orElse(requireNonNullElse(family, Family.BLOBS));
    return new WorkloadSpec(
        scenario,
        chosenFamily,
        baseFile == null || queryFile == null
            ? null
            : new WorkloadSpec.DataFiles(baseFile.toString(), queryFile.toString()),
        requireNonNullElse(count, baseFile == null ? DEFAULT_COUNT : WorkloadSpec.MAX_COUNT),
        seed,
        dimension,
        requireNonNullElse(clusterSize, chosenFamily.getDefaultClusterSize()),
        k,
        requireNonNullElse(durationSeconds, scenario.getDefaultDurationSeconds()),
        requireNonNullElse(queryRate, DEFAULT_QUERY_RATE),
        requireNonNullElse(writeRate, scenario.getDefaultWriteRate()),
        hotQueryShare,
        hotWriteRate,
        arrivalOrder == ArrivalOrder.DRIFTING);
  }
}
