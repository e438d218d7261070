package dev.coppice.index;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.coppice.geometry.Distance;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Times segment builds and searches on one thread. The arguments are either the name of a {@link
 * VectorFamily}, which each cell samples with its own seed, or two float32 .npy files (base and
 * queries). A base is divided into cells by k-means, and each query searches its nearest cell and
 * then, with that radius, all others. System properties: runs, dimension, cells, rows, clusters
 * (per cell), k, deleted (percent of rows), writes (inserted after the build, while the store is
 * searched), batches (comma-separated sizes).
 */
final class ScanBenchmark {
  private static final int DIMENSION = Integer.getInteger("dimension", 64);
  private static final int K = Integer.getInteger("k", 20);
  private static final int QUERY_COUNT = 512;
  private static final int RUN_QUERY_COUNT = 256;
  private static final int RUN_COUNT = Integer.getInteger("runs", 61);
  private static final int WARM_UP_RUN_COUNT = RUN_COUNT / 3;

  /** A miss sends a query of another cell, with a radius that excludes this cell's data. */
  private record Scenario(String name, int cellCount, int batchSize, boolean isMiss) {}

  private record Cell(PointStore store, Snapshot snapshot, float[][] queries) {}

  private final Searcher searcher = new Searcher();
  private final List<Cell> cells = new ArrayList<>();
  private final SegmentCatalog catalog;
  private double buildNanosPerRow;

  /** The centers of the cells of a base file; empty for a {@link VectorFamily}. */
  private float[][] centers = new float[0][];

  private ScanBenchmark(Path directory) {
    catalog = new SegmentCatalog(new MappedFileStorage(directory));
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("scan-benchmark");
    var benchmark = new ScanBenchmark(directory);
    long startNanos = System.nanoTime();
    Searcher.warmUp(DIMENSION, benchmark.catalog);
    System.out.printf("Searcher.warmUp %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    if (arguments.length == 2) {
      float[][] base = readVectors(Path.of(arguments[0]));
      benchmark.divideIntoCells(base, readVectors(Path.of(arguments[1])));
    } else {
      for (int seed = 0; seed < Integer.getInteger("cells", 40); seed++) {
        Supplier<float[]> sampler =
            VectorFamily.valueOf(arguments[0])
                .createSampler(DIMENSION, Integer.getInteger("clusters", 1), seed);
        benchmark.addCell(sampler, Integer.getInteger("rows", 50_000), sampler);
      }
    }
    benchmark.printLayout();
    benchmark.printSearchTimes();
    for (Cell cell : benchmark.cells) {
      cell.snapshot().release();
      cell.store().close();
    }
    Files.delete(directory);
  }

  private static float[][] readVectors(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    FloatBuffer components = bytes.position(10 + bytes.getShort(8)).asFloatBuffer();
    float[][] vectors = new float[components.remaining() / DIMENSION][DIMENSION];
    for (float[] vector : vectors) {
      components.get(vector);
    }
    return vectors;
  }

  private void divideIntoCells(float[][] base, float[][] queries) {
    var random = new SplittableRandom(3);
    centers = new float[Integer.getInteger("cells", 13)][];
    Arrays.setAll(centers, _ -> base[random.nextInt(base.length)].clone());
    int[] sampleCounts = new int[centers.length];
    for (int step = 0; step < 2000 * centers.length; step++) {
      float[] vector = base[random.nextInt(base.length)];
      int cell = findNearestCell(vector);
      sampleCounts[cell]++;
      for (int index = 0; index < DIMENSION; index++) {
        centers[cell][index] += (vector[index] - centers[cell][index]) / (float) sampleCounts[cell];
      }
    }
    for (List<float[]> rows :
        Arrays.stream(base)
            .collect(groupingBy(this::findNearestCell, TreeMap::new, toList()))
            .values()) {
      var queryRandom = new SplittableRandom(4);
      addCell(
          rows.iterator()::next, rows.size(), () -> queries[queryRandom.nextInt(queries.length)]);
    }
  }

  private int findNearestCell(float[] vector) {
    int nearest = 0;
    double minDistance = Double.POSITIVE_INFINITY;
    for (int cell = 0; cell < centers.length; cell++) {
      double distance = Distance.computeSquaredDistance(vector, centers[cell]);
      if (distance < minDistance) {
        nearest = cell;
        minDistance = distance;
      }
    }
    return nearest;
  }

  private void addCell(Supplier<float[]> base, int rowCount, Supplier<float[]> querySource) {
    var store = new PointStore(DIMENSION, true, catalog);
    for (int id = 0; id < rowCount; id++) {
      store.insert(id, 1, base.get(), 0);
    }
    long startNanos = System.nanoTime();
    long writtenRowCount = StoreFixtures.runMaintenance(store, true);
    buildNanosPerRow = (double) (System.nanoTime() - startNanos) / writtenRowCount;
    for (int index = 0; index < Integer.getInteger("writes", 0); index++) {
      store.insert(rowCount + index, 1, base.get(), 0);
      for (int scan = 0; scan < 4; scan++) {
        store.acquireSnapshot().release();
      }
      StoreFixtures.runMaintenance(store, false);
    }
    var random = new SplittableRandom(1);
    int deletedPercent = Integer.getInteger("deleted", 0);
    for (int id = 0; id < rowCount; id++) {
      if (random.nextInt(100) < deletedPercent) {
        store.remove(id, 1);
      }
    }
    float[][] queries = Stream.generate(querySource).limit(QUERY_COUNT).toArray(float[][]::new);
    cells.add(new Cell(store, store.acquireSnapshot(), queries));
  }

  private void printLayout() {
    Cell cell = cells.getLast();
    Map<String, Integer> rowCountByCodeBytes = new TreeMap<>();
    int partCount = 0;
    for (RowView view :
        cells.stream().flatMap(each -> each.snapshot().getViews().stream()).toList()) {
      if (view.source() instanceof Segment segment) {
        for (int index = 0; index < segment.getPartCount(); index++, partCount++) {
          PartModel model = segment.getPart(index).model();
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
        "last cell: build %.2f us/row, %d bytes/row, %d members; all cells: %d parts, rows by code"
            + " bytes %s%n",
        buildNanosPerRow / 1000,
        cell.store().getByteCount() / cell.store().getRowCount(),
        cell.snapshot().getViews().size(),
        partCount,
        rowCountByCodeBytes);
  }

  /** Interleaves the scenarios, so that a change in the machine's load affects all of them. */
  private void printSearchTimes() {
    List<Scenario> scenarios = new ArrayList<>();
    if (centers.length == 0) {
      scenarios.add(new Scenario("hot", 1, 1, false));
      scenarios.add(new Scenario("miss", cells.size(), 1, true));
    }
    for (String batchSize : System.getProperty("batches", "1,4,16,64").split(",", -1)) {
      scenarios.add(new Scenario("cold", cells.size(), Integer.parseInt(batchSize), false));
    }
    double[][] micros = new double[scenarios.size()][RUN_COUNT];
    long[] scannedCounts = new long[scenarios.size()];
    for (int run = -WARM_UP_RUN_COUNT; run < RUN_COUNT; run++) {
      for (int index = 0; index < scenarios.size(); index++) {
        long startNanos = System.nanoTime();
        Scenario scenario = scenarios.get(index);
        scannedCounts[index] =
            centers.length == 0 ? runSearches(scenario) : searchAllCells(scenario.batchSize());
        micros[index][Math.max(0, run)] = (System.nanoTime() - startNanos) / 1e3 / RUN_QUERY_COUNT;
      }
    }
    for (int index = 0; index < scenarios.size(); index++) {
      Arrays.sort(micros[index]);
      System.out.printf(
          "%-4s batch %d: %7.1f us/query (%.1f-%.1f), %d rows scanned%n",
          scenarios.get(index).name(),
          scenarios.get(index).batchSize(),
          micros[index][RUN_COUNT / 2],
          micros[index][0],
          micros[index][RUN_COUNT - 1],
          scannedCounts[index] / RUN_QUERY_COUNT);
    }
  }

  /** Returns the number of rows scanned. */
  private long runSearches(Scenario scenario) {
    float[][] queries = new float[scenario.batchSize()][];
    var collectors = new NeighborCollector[queries.length];
    // Every run repeats the same queries. Over 40 cells they read more than an L3 cache holds.
    var random = new SplittableRandom(2);
    long scannedCount = 0;
    for (int batch = 0; batch < RUN_QUERY_COUNT / queries.length; batch++) {
      int cell = random.nextInt(scenario.cellCount());
      Cell querySource = cells.get(scenario.isMiss() ? (cell + 1) % cells.size() : cell);
      for (int index = 0; index < queries.length; index++) {
        queries[index] = querySource.queries()[random.nextInt(QUERY_COUNT)];
        collectors[index] = new NeighborCollector(K);
        collectors[index].limitRadius(scenario.isMiss() ? 3 : Double.POSITIVE_INFINITY);
      }
      scannedCount +=
          searcher.search(cells.get(cell).snapshot(), queries, collectors, queries.length);
    }
    return scannedCount;
  }

  /** Searches as a cluster does, {@code batchSize} queries at a time; returns the rows scanned. */
  private long searchAllCells(int batchSize) {
    long scannedCount = 0;
    for (int first = 0; first + batchSize <= RUN_QUERY_COUNT; first += batchSize) {
      float[][] queries = Arrays.copyOfRange(cells.getFirst().queries(), first, first + batchSize);
      int[] homeCells = Arrays.stream(queries).mapToInt(this::findNearestCell).toArray();
      double[] squaredRadii = new double[batchSize];
      Arrays.fill(squaredRadii, Double.POSITIVE_INFINITY);
      for (boolean isHome : new boolean[] {true, false}) {
        for (int cell = 0; cell < cells.size(); cell++) {
          scannedCount += searchCell(cell, isHome, queries, homeCells, squaredRadii);
        }
      }
    }
    return scannedCount;
  }

  private long searchCell(
      int cell, boolean isHome, float[][] queries, int[] homeCells, double[] squaredRadii) {
    float[][] batch = new float[queries.length][];
    var collectors = new NeighborCollector[queries.length];
    int[] queryIndexes = new int[queries.length];
    int count = 0;
    for (int index = 0; index < queries.length; index++) {
      if ((homeCells[index] == cell) == isHome) {
        batch[count] = queries[index];
        collectors[count] = new NeighborCollector(K);
        collectors[count].limitRadius(squaredRadii[index]);
        queryIndexes[count++] = index;
      }
    }
    long scannedCount = searcher.search(cells.get(cell).snapshot(), batch, collectors, count);
    for (int index = 0; isHome && index < count; index++) {
      squaredRadii[queryIndexes[index]] = collectors[index].getSquaredRadius();
    }
    return scannedCount;
  }
}
