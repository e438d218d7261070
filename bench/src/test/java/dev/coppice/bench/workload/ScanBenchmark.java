package dev.coppice.bench.workload;

import dev.coppice.bench.data.Dataset;
import dev.coppice.bench.data.Family;
import dev.coppice.bench.data.ImportedTrees;
import dev.coppice.bench.data.RandomStream;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares builds of the index module in one process, in CPU time on one thread, and checks their
 * answers. Each build gets the cells of an import, and then the writes of the steady scenario, or
 * one cell and those of a hotspot. The builds then answer the same queries in turn.
 * docs/scan-kernel.md describes the arguments.
 */
final class ScanBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("count", 1_000_000);
  private static final int QUERY_COUNT = Integer.getInteger("queries", 8192);
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 5);
  private static final int WRITE_SECONDS = Integer.getInteger("writeSeconds", 30);
  private static final int MAX_CELL_SIZE = Integer.getInteger("maxCellSize", 130_000);
  private static final long SEED = Long.getLong("seed", 1);

  /** On one core, the compiler needs a few seconds for each build. */
  private static final long WARM_UP_NANOS_PER_BUILD = TimeUnit.SECONDS.toNanos(3);

  /** The builds take turns this often in a round, so that other load affects all of them alike. */
  private static final int SLICE_COUNT = 32;

  /** A node polls its stores ten times a second. These are the writes and one replica's scans. */
  private static final int WRITES_PER_POLL = 58;

  private static final int SCANS_PER_POLL = 700;

  // The same for one copy of a hot cell.
  private static final int HOT_WRITES_PER_POLL = 500;
  private static final int HOT_SCANS_PER_POLL = 250;

  private static final int POLLS_PER_SECOND = 10;
  private static final int ALL_CELLS = -1;

  private record Build(Path path, CellStores stores) {}

  private final Dataset dataset;
  private final RoutingTree tree;
  private final int cellCount;
  private List<float[]> queries = List.of();

  /** The only cell that gets rows, or {@link #ALL_CELLS}. */
  private int loadedCell = ALL_CELLS;

  private final Long2ObjectMap<float[]> liveRows = new Long2ObjectOpenHashMap<>();
  private final List<Build> builds = new ArrayList<>();
  private boolean isWarm;

  private ScanBenchmark(Dataset dataset) {
    this.dataset = dataset;
    tree = ImportedTrees.planTree(dataset.shuffledBase(), MAX_CELL_SIZE, SEED);
    cellCount = tree.findOwners(TreeNode.ROOT_ID).length;
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark = new ScanBenchmark(createDataset(arguments[0]));
    Path directory = Files.createTempDirectory("scan-benchmark");
    for (int index = 1; index < arguments.length; index++) {
      Path path = Path.of(arguments[index]);
      Path files = Files.createDirectory(directory.resolve("build-" + index));
      benchmark.builds.add(
          new Build(
              path,
              IndexCellStores.loadBuild(
                  path, benchmark.tree.getDimension(), benchmark.cellCount, files)));
    }
    try {
      if (System.getProperty("hotSeconds") == null) {
        benchmark.runSteady();
      } else {
        benchmark.runHotspot(parseList("hotSeconds", ""));
      }
    } finally {
      for (int index = 1; index < arguments.length; index++) {
        benchmark.closeBuild(benchmark.builds.get(index - 1));
        Files.delete(directory.resolve("build-" + index));
      }
      Files.delete(directory);
    }
  }

  private void runSteady() {
    Rows rows = Boolean.getBoolean("uniform") ? dataset.uniformQueries() : dataset.skewedQueries();
    queries = readQueries(rows).limit(QUERY_COUNT).toList();
    loadRows();
    LongFunction<Mutation> writes =
        new WritePatterns(dataset, dataset.base().count(), new RandomStream(SEED))
            .createMixedWrites();
    applyWrites(
        index -> writes.apply(index + 1), 0, WRITE_SECONDS, WRITES_PER_POLL, SCANS_PER_POLL);
    measureSearches();
  }

  /** Measures the hottest cell, which never splits, after each of {@code seconds} and when idle. */
  private void runHotspot(int[] seconds) {
    Phase phase = createHotPhase(seconds[seconds.length - 1]);
    Map<Integer, Long> countsByCell =
        readQueries(phase.queries())
            .limit(QUERY_COUNT)
            .collect(
                Collectors.groupingBy(
                    query -> ScanPlan.findCell(tree, query), Collectors.counting()));
    loadedCell = Collections.max(countsByCell.entrySet(), Map.Entry.comparingByValue()).getKey();
    queries = readQueries(phase.queries()).filter(this::isLoaded).limit(QUERY_COUNT).toList();
    loadRows();
    for (int index = 0; index < seconds.length; index++) {
      System.out.printf("After %d s:%n", seconds[index]);
      applyWrites(
          phase.writes().reader(),
          index == 0 ? 0 : seconds[index - 1],
          seconds[index],
          WRITES_PER_POLL + HOT_WRITES_PER_POLL,
          HOT_SCANS_PER_POLL);
      measureSearches();
    }
    System.out.println("Idle:");
    runMaintenance(new int[cellCount], true, new long[builds.size()]);
    measureSearches();
  }

  /** Returns the hot phase of {@link Scenario#HOTSPOT_JUMP}, with only its hot queries. */
  private Phase createHotPhase(int seconds) {
    // The builder takes the data from the dataset, and ignores the family and the cluster size.
    var spec =
        new WorkloadSpec(
            Scenario.HOTSPOT_JUMP,
            Family.TOWNS,
            /* files= */ null,
            dataset.base().count(),
            SEED,
            tree.getDimension(),
            /* clusterSize= */ ROW_COUNT,
            /* k= */ 1,
            Math.max(10, seconds),
            /* queryRate= */ 0,
            POLLS_PER_SECOND * WRITES_PER_POLL,
            /* hotQueryShare= */ 1,
            POLLS_PER_SECOND * HOT_WRITES_PER_POLL,
            /* isDrifting= */ false);
    return new ScenarioBuilder(spec, dataset).buildWorkload().phases().getLast();
  }

  private static Stream<float[]> readQueries(Rows rows) {
    return LongStream.iterate(0, row -> (row + 1) % rows.count()).mapToObj(rows::readRow);
  }

  private boolean isLoaded(float[] vector) {
    return loadedCell == ALL_CELLS || ScanPlan.findCell(tree, vector) == loadedCell;
  }

  private void closeBuild(Build build) {
    long heapBytes = measureHeapBytes();
    build.stores().close();
    System.out.printf(
        "%s: heap %.1f bytes/row%n",
        build.path(), (double) (heapBytes - measureHeapBytes()) / liveRows.size());
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static Dataset createDataset(String name) throws IOException {
    Path directory = Path.of(name);
    if (Files.isDirectory(directory)) {
      Rows base = Rows.open(directory.resolve("base.npy")).limit(ROW_COUNT);
      return Dataset.wrapRows(base, Rows.open(directory.resolve("queries.npy")), SEED);
    }
    Family family = Family.valueOf(name.toUpperCase(Locale.ROOT));
    int clusterSize = Integer.getInteger("clusterSize", family.getDefaultClusterSize());
    return family.createDataset(ROW_COUNT, Integer.getInteger("dimension", 64), clusterSize, SEED);
  }

  private static int[] parseList(String property, String defaultValue) {
    return Arrays.stream(System.getProperty(property, defaultValue).split(",", -1))
        .mapToInt(Integer::parseInt)
        .toArray();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void loadRows() {
    Rows base = dataset.base();
    for (long id = 0; id < base.count(); id++) {
      writeRow(id, base.readRow(id));
    }
    long[] cpuNanos = new long[builds.size()];
    runMaintenance(new int[cellCount], true, cpuNanos);
    for (int index = 0; index < builds.size(); index++) {
      System.out.printf(
          "%s: %d cells, build %.2f us/row, %.1f bytes/row%n",
          builds.get(index).path(),
          cellCount,
          cpuNanos[index] / 1e3 / liveRows.size(),
          (double) builds.get(index).stores().getByteCount() / liveRows.size());
    }
  }

  private void applyWrites(
      LongFunction<Mutation> writes,
      int fromSecond,
      int toSecond,
      int writesPerPoll,
      int scansPerPoll) {
    int[] scanCounts = new int[cellCount];
    IntStream.range(0, scansPerPoll)
        .forEach(index -> scanCounts[ScanPlan.findCell(tree, queries.get(index % QUERY_COUNT))]++);
    int firstIndex = fromSecond * POLLS_PER_SECOND * writesPerPoll;
    int writeCount = (toSecond - fromSecond) * POLLS_PER_SECOND * writesPerPoll;
    long[] cpuNanos = new long[builds.size()];
    for (int index = firstIndex; index < firstIndex + writeCount; index++) {
      Mutation write = writes.apply(index);
      writeRow(write.id(), write.readVector());
      if ((index + 1) % writesPerPoll == 0) {
        runMaintenance(scanCounts, false, cpuNanos);
      }
    }
    for (int index = 0; writeCount > 0 && index < builds.size(); index++) {
      System.out.printf(
          "%s: flushes and merges %.1f us/write%n",
          builds.get(index).path(), cpuNanos[index] / 1e3 / writeCount);
    }
  }

  /** Replaces the vector of an id, or removes the id if {@code newVector} is null or not loaded. */
  private void writeRow(long id, float[] newVector) {
    float[] vector = newVector != null && isLoaded(newVector) ? newVector : null;
    float[] oldVector = vector == null ? liveRows.remove(id) : liveRows.put(id, vector);
    if (oldVector != null) {
      int cell = ScanPlan.findCell(tree, oldVector);
      builds.forEach(build -> build.stores().removeRow(cell, id));
    }
    if (vector != null) {
      int cell = ScanPlan.findCell(tree, vector);
      builds.forEach(build -> build.stores().insertRow(cell, id, vector));
    }
  }

  /** Adds the time that each build takes to {@code cpuNanos}. */
  private void runMaintenance(int[] scanCounts, boolean isIdle, long[] cpuNanos) {
    for (int cell = 0; cell < cellCount; cell++) {
      for (int index = 0; index < builds.size(); index++) {
        long startNanos = getCpuNanos();
        builds.get(index).stores().runMaintenance(cell, scanCounts[cell], isIdle);
        cpuNanos[index] += getCpuNanos() - startNanos;
      }
    }
  }

  private void measureSearches() {
    for (int k : parseList("k", "20")) {
      for (int batchSize : parseList("batches", "16")) {
        measureSearches(k, batchSize);
      }
    }
  }

  private void measureSearches(int k, int batchSize) {
    var plan = new ScanPlan(tree, builds.getFirst().stores(), queries, k, batchSize);
    plan.checkAgainstLinearScan(liveRows);
    double[][] micros = new double[builds.size()][ROUND_COUNT];
    long[] scannedCounts = new long[builds.size()];
    long warmUpEndNanos = getCpuNanos() + (isWarm ? 0 : WARM_UP_NANOS_PER_BUILD * builds.size());
    isWarm = true;
    for (int slice = 0; getCpuNanos() < warmUpEndNanos; slice = (slice + 1) % SLICE_COUNT) {
      for (Build build : builds) {
        plan.runAndCheckPasses(build.stores(), slice, SLICE_COUNT);
      }
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int turn = 0; turn < SLICE_COUNT * builds.size(); turn++) {
        int slice = turn / builds.size();
        int index = (turn + slice) % builds.size();
        CellStores stores = builds.get(index).stores();
        long scannedCount = stores.getScannedRowCount();
        long startNanos = getCpuNanos();
        plan.runAndCheckPasses(stores, slice, SLICE_COUNT);
        micros[index][round] += (getCpuNanos() - startNanos) / 1e3 / QUERY_COUNT;
        scannedCounts[index] += stores.getScannedRowCount() - scannedCount;
      }
    }
    for (int index = 0; index < builds.size(); index++) {
      double[] times = micros[index];
      double[] ratios =
          IntStream.range(0, ROUND_COUNT)
              .mapToDouble(round -> times[round] / micros[0][round])
              .toArray();
      System.out.printf(
          "%s: k=%d batch=%d: %s us/query, ratio %s, %.2f cells, %d rows%n",
          builds.get(index).path(),
          k,
          batchSize,
          formatRange(times, "%.1f"),
          formatRange(ratios, "%.2f"),
          (double) plan.getScanCount() / QUERY_COUNT,
          scannedCounts[index] / QUERY_COUNT / ROUND_COUNT);
    }
  }

  /** Returns the median, and then the lowest and highest value. */
  private static String formatRange(double[] values, String format) {
    double[] sorted = Arrays.stream(values).sorted().toArray();
    return (format + " (" + format + "-" + format + ")")
        .formatted(sorted[sorted.length / 2], sorted[0], sorted[sorted.length - 1]);
  }
}
