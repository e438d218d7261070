package dev.coppice.index;

import dev.coppice.index.part.PartModel;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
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
 * VectorFamily}, or two float32 .npy files (base and queries) that become one store. System
 * properties: dimension, cells, rows, clusters (per cell), k, deleted (percent of rows), writes
 * (inserted after the build, while the store is searched).
 */
final class ScanBenchmark {
  private static final int DIMENSION = Integer.getInteger("dimension", 64);
  private static final int K = Integer.getInteger("k", 20);
  private static final int QUERY_COUNT = 512;
  private static final int RUN_QUERY_COUNT = 256;
  private static final int RUN_COUNT = 21;

  private record Cell(PointStore store, Snapshot snapshot, float[][] queries) {}

  private final Searcher searcher = new Searcher();
  private final List<Cell> cells = new ArrayList<>();
  private final SegmentCatalog catalog;
  private double buildNanosPerRow;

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
      FloatBuffer base = readVectors(Path.of(arguments[0]));
      benchmark.addCell(
          createReader(base),
          base.remaining() / DIMENSION,
          createReader(readVectors(Path.of(arguments[1]))));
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

  private static FloatBuffer readVectors(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.position(10 + bytes.getShort(8)).asFloatBuffer();
  }

  private static Supplier<float[]> createReader(FloatBuffer vectors) {
    return () -> {
      float[] vector = new float[DIMENSION];
      vectors.get(vector);
      return vector;
    };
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
    Map<Integer, Integer> rowCountByCodeBytes = new TreeMap<>();
    int partCount = 0;
    for (RowView view : cell.snapshot().getViews()) {
      if (view.source() instanceof Segment segment) {
        for (int index = 0; index < segment.getPartCount(); index++, partCount++) {
          PartModel model = segment.getPart(index).model();
          rowCountByCodeBytes.merge(
              2 * model.codebook().layout().getWordCount(), model.rowCount(), Integer::sum);
        }
      }
    }
    System.out.printf(
        "last cell: build %.2f us/row, %d bytes/row, %d members, %d parts, rows by code bytes %s%n",
        buildNanosPerRow / 1000,
        cell.store().getByteCount() / cell.store().getRowCount(),
        cell.snapshot().getViews().size(),
        partCount,
        rowCountByCodeBytes);
  }

  private void printSearchTimes() {
    long startNanos = System.nanoTime();
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    for (long quietNanos = startNanos; System.nanoTime() - quietNanos < 1_500_000_000; ) {
      long compilationMillis = compiler.getTotalCompilationTime();
      measureSearches(cells.size(), 1, false);
      measureSearches(cells.size(), 8, false);
      if (compiler.getTotalCompilationTime() > compilationMillis + 20) {
        quietNanos = System.nanoTime();
      }
    }
    System.out.printf("compiler quiet after %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    if (cells.size() > 1) {
      printSearchTime("hot", 1, 1, false);
      printSearchTime("miss", cells.size(), 1, true);
    }
    for (int batchSize : new int[] {1, 2, 4, 8}) {
      printSearchTime("cold", cells.size(), batchSize, false);
    }
  }

  private record Measurement(double microsPerQuery, long rowsPerQuery) {}

  private void printSearchTime(String name, int cellCount, int batchSize, boolean isMiss) {
    var runs = new Measurement[RUN_COUNT];
    Arrays.setAll(runs, _ -> measureSearches(cellCount, batchSize, isMiss));
    double[] micros = Stream.of(runs).mapToDouble(Measurement::microsPerQuery).sorted().toArray();
    System.out.printf(
        "%-4s batch %d: %7.1f us/query (%.1f-%.1f), %d rows scanned%n",
        name,
        batchSize,
        micros[RUN_COUNT / 2],
        micros[0],
        micros[RUN_COUNT - 1],
        runs[0].rowsPerQuery());
  }

  /** A miss sends a query of another cell, with a radius that excludes this cell's data. */
  private Measurement measureSearches(int cellCount, int batchSize, boolean isMiss) {
    float[][] queries = new float[batchSize][];
    var collectors = new NeighborCollector[batchSize];
    // Every run repeats the same queries. Over 40 cells they read more than an L3 cache holds.
    var random = new SplittableRandom(2);
    long scannedCount = 0;
    long startNanos = System.nanoTime();
    for (int batch = 0; batch < RUN_QUERY_COUNT / batchSize; batch++) {
      int cell = random.nextInt(cellCount);
      for (int index = 0; index < batchSize; index++) {
        queries[index] =
            cells.get(isMiss ? (cell + 1) % cellCount : cell)
                .queries()[random.nextInt(QUERY_COUNT)];
        collectors[index] = new NeighborCollector(K);
        collectors[index].limitRadius(isMiss ? 3 : Double.POSITIVE_INFINITY);
      }
      scannedCount += searcher.search(cells.get(cell).snapshot(), queries, collectors, batchSize);
    }
    return new Measurement(
        (System.nanoTime() - startNanos) / 1000.0 / RUN_QUERY_COUNT,
        scannedCount / RUN_QUERY_COUNT);
  }
}
