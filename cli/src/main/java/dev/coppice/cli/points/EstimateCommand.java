package dev.coppice.cli.points;

import dev.coppice.bench.Json;
import dev.coppice.bench.workload.Ranges;
import dev.coppice.cli.common.Arguments;
import dev.coppice.cli.estimate.Estimate;
import dev.coppice.cli.estimate.Estimator;
import dev.coppice.cli.estimate.Range;
import dev.coppice.cli.estimate.Sample;
import dev.coppice.client.collection.Cosine;
import dev.coppice.client.ingest.RowSampler;
import dev.coppice.formats.Table;
import dev.coppice.formats.reader.PointReader;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "estimate",
    description = "Predict the work per query and the cores at a given size, without a cluster.",
    footer = {
      "  coppice estimate sample.npy --dimension 64 --queries queries.npy \\",
      "      --point-count 3000000000 --query-rate 250000"
    })
public final class EstimateCommand implements Callable<Integer> {
  private static final int MAX_SAMPLE_SIZE = 1_000_000;
  private static final int MAX_SAMPLE_COMPONENT_COUNT = 1 << 27;
  private static final int MAX_QUERY_COUNT = 1000;
  private static final long MAX_POINT_COUNT = 1_000_000_000_000L;

  /** A query that scans more vectors takes milliseconds of CPU time. */
  private static final int WEAK_PRUNING_VECTOR_COUNT = 1_000_000;

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = "A uniform sample of the vectors, in any import format.")
  private Path sampleFile;

  @Option(
      names = "--dimension",
      required = true,
      paramLabel = "D",
      description = "That of the vectors.")
  private int dimension;

  @Option(
      names = "--queries",
      paramLabel = "FILE",
      description = "Typical queries (default: 1000 rows that are taken out of the sample).")
  private @Nullable Path queryFile;

  @Option(
      names = "--point-count",
      required = true,
      paramLabel = "N",
      description = "The size of the full data.")
  private long pointCount;

  @Option(
      names = "--query-rate",
      required = true,
      paramLabel = "R",
      description = "Queries per second.")
  private double queryRate;

  @Option(
      names = {"-k", "--k"},
      paramLabel = "K",
      description = "The number of neighbors (default: ${DEFAULT-VALUE}).")
  private int k = 20;

  @Option(names = "--metric", paramLabel = "METRIC", description = "euclidean (default) or cosine.")
  private Metric metric = Metric.EUCLIDEAN;

  @Option(
      names = "--max-cell-size",
      paramLabel = "POINTS",
      description = "The cluster's setting (default: ${DEFAULT-VALUE}).")
  private int maxCellSize = ClusterSettings.DEFAULT_MAX_CELL_SIZE;

  @Mixin private final FileOptions fileOptions = new FileOptions();

  @Option(names = "--json", description = "Print the estimate as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException {
    Arguments.checkRange("--dimension", dimension, 1, PointStore.MAX_DIMENSION);
    Arguments.checkRange("-k", k, 1, Limits.MAX_K);
    Arguments.checkRange("--max-cell-size", maxCellSize, 1, Integer.MAX_VALUE);
    Ranges.checkRange(
        "--point-count", (double) pointCount, Estimator.MIN_POINT_COUNT, (double) MAX_POINT_COUNT);
    Ranges.checkRange("--query-rate", queryRate, 0, Ranges.MAX_RATE);
    Estimate estimate = Estimator.createEstimate(readSample(), pointCount, queryRate);
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(Json.MAPPER.writeValueAsString(estimate));
    } else {
      printEstimate(output, estimate);
    }
    return ExitCode.OK;
  }

  private Sample readSample() throws IOException {
    int maxSize =
        (int)
            Math.min(pointCount, Math.min(MAX_SAMPLE_SIZE, MAX_SAMPLE_COMPONENT_COUNT / dimension));
    int heldOutCount = queryFile == null ? MAX_QUERY_COUNT : 0;
    List<float[]> rows = readRows(sampleFile, "train", maxSize + heldOutCount);
    if (rows.size() < Estimator.MIN_POINT_COUNT + heldOutCount) {
      throw new IllegalArgumentException(
          "%s has %d rows, but an estimate needs at least %d"
              .formatted(sampleFile, rows.size(), Estimator.MIN_POINT_COUNT + heldOutCount));
    }
    List<float[]> queries =
        queryFile == null
            ? rows.subList(0, heldOutCount)
            : readRows(queryFile, "test", MAX_QUERY_COUNT);
    if (queries.isEmpty()) {
      throw new IllegalArgumentException("--queries=%s has no rows".formatted(queryFile));
    }
    return new Sample(rows.subList(heldOutCount, rows.size()), queries, k, maxCellSize);
  }

  /** Returns up to {@code maxCount} random rows, in random order. */
  private List<float[]> readRows(Path file, String defaultDataset, int maxCount)
      throws IOException {
    float[] vectors;
    try (var reader =
        new PointReader(file, fileOptions.toVectorOptions(dimension, defaultDataset))) {
      reader.warnAboutMetric(metric);
      var sampler =
          new RowSampler(
              reader.getRowCount(), (int) Math.min(maxCount, reader.getRowCount()), dimension);
      reader.forEachBatch(0, batch -> sampler.addRows(batch.vectors()));
      vectors = sampler.getSample();
    }
    var rows = new ArrayList<float[]>();
    for (int offset = 0; offset < vectors.length; offset += dimension) {
      float[] row = Arrays.copyOfRange(vectors, offset, offset + dimension);
      rows.add(metric == Metric.COSINE ? Cosine.normalizeQuery(row) : row);
    }
    Collections.shuffle(rows, new SplittableRandom(rows.size()));
    return rows;
  }

  private static void printEstimate(PrintWriter output, Estimate estimate) {
    var predicted =
        new Table("AT %,d POINTS".formatted(estimate.pointCount()), ">EXPECTED", ">LOW", ">HIGH");
    addRange(predicted, "Vectors per query", estimate.vectorsPerQuery());
    addRange(predicted, "Cells per query", estimate.cellsPerQuery());
    addRange(predicted, "CPU time per query, us", estimate.cpuMicrosPerQuery());
    addRange(
        predicted, "Cores for %,.0f queries/s".formatted(estimate.queryRate()), estimate.cores());
    output.printf(
        "%s%nFrom %,d sampled points. The cores are those of a recent server, %.0f%% busy.%n",
        predicted, estimate.sampleSize(), 100 * Estimator.UTILIZATION);
    if (estimate.vectorsPerQuery().expected() > WEAK_PRUNING_VECTOR_COUNT) {
      output.println(
          "This data prunes weakly. A search with max_cells bounds the work, but is not exact.");
    }
  }

  private static void addRange(Table table, String name, Range range) {
    table.addRow(
        name, formatValue(range.expected()), formatValue(range.low()), formatValue(range.high()));
  }

  /** Keeps two significant digits. */
  private static String formatValue(double value) {
    BigDecimal rounded = BigDecimal.valueOf(value).round(new MathContext(2)).stripTrailingZeros();
    return rounded.scale() > 0 ? rounded.toPlainString() : "%,d".formatted(rounded.toBigInteger());
  }
}
