package dev.coppice.index;

import static dev.coppice.index.BenchmarkData.DIMENSION;
import static java.util.stream.Collectors.joining;

import dev.coppice.index.part.PartModel;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Times segment builds and searches on one thread, in CPU time. The arguments are two float32 .npy
 * files: base and queries. The base is divided into cells by 2-means. As in a cluster, a query
 * searches its nearest cell and then, with that radius, the cells that no bisector excludes. System
 * properties: dimension, maxCellSize, queries, k, batches (comma-separated sizes), seconds (of all
 * timed runs).
 */
final class ScanBenchmark {
  private static final int K = Integer.getInteger("k", 20);
  private static final int QUERY_COUNT = Integer.getInteger("queries", 2048);

  private record Query(float[] vector, int homeCell, double[] cellBounds) {}

  /** The totals of one run over all queries. Correct builds agree on {@code radiusSum}. */
  private static final class Run {
    long cpuNanos;
    long scanCount;
    long scannedRowCount;
    double radiusSum;
  }

  private final Searcher searcher = new Searcher();
  private final PointStore[] stores;
  private final Snapshot[] snapshots;
  private final Query[] queries = new Query[QUERY_COUNT];

  private ScanBenchmark(SegmentCatalog catalog, float[][] base, float[][] queryVectors) {
    List<BenchmarkData.Cell> cells =
        BenchmarkData.divideIntoCells(base, Integer.getInteger("maxCellSize", 110_000));
    stores = new PointStore[cells.size()];
    long id = 0;
    for (int cell = 0; cell < stores.length; cell++) {
      stores[cell] = new PointStore(DIMENSION, true, catalog);
      for (float[] row : cells.get(cell).rows()) {
        stores[cell].insert(id++, 1, row, 0);
      }
    }
    long startNanos = getCpuNanos();
    Arrays.stream(stores).forEach(store -> StoreFixtures.runMaintenance(store, true));
    System.out.printf("build %.2f us/row%n", (getCpuNanos() - startNanos) / 1e3 / base.length);
    snapshots = Arrays.stream(stores).map(PointStore::acquireSnapshot).toArray(Snapshot[]::new);
    for (int index = 0; index < QUERY_COUNT; index++) {
      float[] vector = queryVectors[index % queryVectors.length];
      double[] bounds = cells.stream().mapToDouble(cell -> cell.computeBound(vector)).toArray();
      queries[index] = new Query(vector, DoubleArrayList.wrap(bounds).indexOf(0.0), bounds);
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("scan-benchmark");
    var catalog = new SegmentCatalog(new MappedFileStorage(directory));
    Searcher.warmUp(DIMENSION, catalog);
    var benchmark =
        new ScanBenchmark(
            catalog,
            BenchmarkData.readVectors(Path.of(arguments[0])),
            BenchmarkData.readVectors(Path.of(arguments[1])));
    benchmark.printLayout();
    benchmark.printSearchTimes();
    Arrays.stream(benchmark.snapshots).forEach(Snapshot::release);
    Arrays.stream(benchmark.stores).forEach(PointStore::close);
    Files.delete(directory);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void printLayout() {
    Map<String, Integer> rowCountByCodeBytes = new TreeMap<>();
    int partCount = 0;
    for (Snapshot snapshot : snapshots) {
      for (RowView view : snapshot.getViews()) {
        for (int index = 0; index < view.source().getPartCount(); index++, partCount++) {
          PartModel model = ((Segment) view.source()).getPart(index).model();
          rowCountByCodeBytes.merge(
              Arrays.stream(model.codebook().stages())
                  .map(stage -> String.valueOf(2 * stage.layout().getWordCount()))
                  .collect(joining("+")),
              model.rowCount(),
              Integer::sum);
        }
      }
    }
    System.out.printf(
        "%d cells, %d parts, rows by code bytes %s%n",
        stores.length, partCount, rowCountByCodeBytes);
  }

  /** Interleaves the batch sizes, so that a change in the machine's load affects all of them. */
  private void printSearchTimes() {
    int[] batchSizes =
        Arrays.stream(System.getProperty("batches", "1,4,16").split(",", -1))
            .mapToInt(Integer::parseInt)
            .toArray();
    long durationNanos = Integer.getInteger("seconds", 10) * 1_000_000_000L;
    var fastestRuns = new Run[batchSizes.length];
    for (long startNanos = getCpuNanos(); getCpuNanos() - startNanos < durationNanos; ) {
      for (int index = 0; index < batchSizes.length; index++) {
        Run run = searchAllQueries(batchSizes[index]);
        if (fastestRuns[index] == null || run.cpuNanos < fastestRuns[index].cpuNanos) {
          fastestRuns[index] = run;
        }
      }
    }
    for (int index = 0; index < batchSizes.length; index++) {
      Run run = fastestRuns[index];
      System.out.printf(
          "batch %2d: %7.1f us/query, %.1f cells, %d rows scored, radiusSum=%.9g%n",
          batchSizes[index],
          run.cpuNanos / 1e3 / QUERY_COUNT,
          (double) run.scanCount / QUERY_COUNT,
          run.scannedRowCount / QUERY_COUNT,
          run.radiusSum);
    }
  }

  /** A batch is what a node has waiting for all of its cells, so a pass takes only some of it. */
  private Run searchAllQueries(int batchSize) {
    var run = new Run();
    long startNanos = getCpuNanos();
    for (int first = 0; first < QUERY_COUNT; first += batchSize) {
      Query[] batch = Arrays.copyOfRange(queries, first, Math.min(QUERY_COUNT, first + batchSize));
      double[] squaredRadii = new double[batch.length];
      Arrays.fill(squaredRadii, Double.POSITIVE_INFINITY);
      for (boolean isHome : new boolean[] {true, false}) {
        for (int cell = 0; cell < snapshots.length; cell++) {
          searchCell(cell, isHome, batch, squaredRadii, run);
        }
      }
      run.radiusSum += Arrays.stream(squaredRadii).sum();
    }
    run.cpuNanos = getCpuNanos() - startNanos;
    return run;
  }

  private void searchCell(int cell, boolean isHome, Query[] batch, double[] squaredRadii, Run run) {
    List<ScanQuery> scans = new ArrayList<>();
    int[] indexes = new int[batch.length];
    for (int index = 0; index < batch.length; index++) {
      Query query = batch[index];
      if ((query.homeCell() == cell) == isHome && query.cellBounds()[cell] <= squaredRadii[index]) {
        indexes[scans.size()] = index;
        scans.add(new ScanQuery(query.vector(), K, squaredRadii[index]));
      }
    }
    if (!scans.isEmpty()) {
      ScanResult result = searcher.search(snapshots[cell], scans);
      run.scanCount += scans.size();
      run.scannedRowCount += result.scannedRowCount();
      for (int index = 0; index < scans.size(); index++) {
        Neighbors neighbors = result.neighbors().get(index);
        if (isHome) {
          squaredRadii[indexes[index]] = neighbors.squaredRadius();
        } else {
          run.radiusSum += Arrays.stream(neighbors.squaredDistances()).sum();
        }
      }
    }
  }
}
