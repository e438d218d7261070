package dev.coppice.index;

import static dev.coppice.index.BenchmarkData.DIMENSION;

import dev.coppice.geometry.Distance;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.Searcher;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures one replica of a hot cell under a burst of writes, in virtual time. The arguments are
 * two float32 .npy files: base and queries. The cell holds the rows nearest to one query; queries
 * and writes are mixtures of its innermost rows. Maintenance gets a fixed share of a core. System
 * properties: writeRate, queryRate, share (in percent), seconds, hotspots.
 */
final class WriteBurstBenchmark {
  private static final int CELL_ROW_COUNT = 60_000;
  private static final int HOT_ROW_COUNT = 5000;
  private static final int K = 20;
  private static final int TICKS_PER_SECOND = 100;

  /** A node polls its stores for maintenance every 100 ms, and when a task ends. */
  private static final int TICKS_PER_POLL = 10;

  private static final class RunningTask {
    final MaintenanceTask task;
    long remainingNanos;

    RunningTask(MaintenanceTask task, long remainingNanos) {
      this.task = task;
      this.remainingNanos = remainingNanos;
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Searcher searcher = new Searcher();
  private final List<RunningTask> runningTasks = new ArrayList<>();
  private final float[][] rows;
  private final PointStore store;
  private long nextId;
  private long buildNanos;
  private long rewrittenRowCount;
  private long taskCount;
  private long queryNanos;
  private long queryCount;
  private long scannedRowCount;

  private WriteBurstBenchmark(SegmentCatalog catalog, float[][] base, float[] center) {
    record Candidate(float[] vector, double squaredDistance) {}
    rows =
        Arrays.stream(base)
            .map(row -> new Candidate(row, Distance.computeSquaredDistance(center, row)))
            .sorted(Comparator.comparingDouble(Candidate::squaredDistance))
            .limit(CELL_ROW_COUNT)
            .map(Candidate::vector)
            .toArray(float[][]::new);
    store = new PointStore(DIMENSION, true, catalog);
    Arrays.stream(rows).forEach(row -> store.insert(nextId++, 1, row, 0));
    StoreFixtures.runMaintenance(store, true);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("write-burst-benchmark");
    var catalog = new SegmentCatalog(new MappedFileStorage(directory));
    Searcher.warmUp(DIMENSION, catalog);
    float[][] base = BenchmarkData.readVectors(Path.of(arguments[0]));
    float[][] queries = BenchmarkData.readVectors(Path.of(arguments[1]));
    // The first hotspot only warms up the JIT compiler.
    for (int hotspot = 0; hotspot <= Integer.getInteger("hotspots", 3); hotspot++) {
      String result = new WriteBurstBenchmark(catalog, base, queries[hotspot]).runBurst();
      if (hotspot > 0) {
        System.out.println(result);
      }
    }
    Files.delete(directory);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private String runBurst() {
    String before = measureQueries();
    int writesPerTick = Integer.getInteger("writeRate", 5000) / TICKS_PER_SECOND;
    int tickCount = Integer.getInteger("seconds", 14) * TICKS_PER_SECOND;
    double maxSecondMicros = 0;
    long secondStartNanos = 0;
    int queryRate = Integer.getInteger("queryRate", 3000);
    for (int tick = 1; tick <= tickCount; tick++) {
      for (int index = 0; index < writesPerTick; index++) {
        store.insert(nextId++, 1, sampleHotVector(), 0);
      }
      runQueries(queryRate / TICKS_PER_SECOND);
      advanceTasks(tick % TICKS_PER_POLL == 0);
      if (tick % TICKS_PER_SECOND == 0) {
        maxSecondMicros =
            Math.max(maxSecondMicros, (queryNanos - secondStartNanos) / 1e3 / queryRate);
        secondStartNanos = queryNanos;
      }
    }
    String during = formatAndResetQueries();
    runningTasks.forEach(running -> store.finishMaintenance(running.task));
    StoreFixtures.runMaintenance(store, true);
    String after = measureQueries();
    store.close();
    double writeCount = (double) writesPerTick * tickCount;
    return ("per write: %.1f us, %.1f rewrites; %d tasks; per query: before %s, during %s (worst"
            + " second %.0f us), idle %s")
        .formatted(
            buildNanos / 1e3 / writeCount,
            rewrittenRowCount / writeCount,
            taskCount,
            before,
            during,
            maxSecondMicros,
            after);
  }

  private float[] sampleHotVector() {
    float[] vector = new float[DIMENSION];
    float[] first = rows[random.nextInt(HOT_ROW_COUNT)];
    float[] second = rows[random.nextInt(HOT_ROW_COUNT)];
    float[] third = rows[random.nextInt(HOT_ROW_COUNT)];
    for (int index = 0; index < DIMENSION; index++) {
      vector[index] = (2 * first[index] + 2 * second[index] - third[index]) / 3;
    }
    return vector;
  }

  private String measureQueries() {
    runQueries(4000);
    return formatAndResetQueries();
  }

  private String formatAndResetQueries() {
    String text =
        "%.1f us %d rows".formatted(queryNanos / 1e3 / queryCount, scannedRowCount / queryCount);
    queryNanos = 0;
    queryCount = 0;
    scannedRowCount = 0;
    return text;
  }

  private void runQueries(int count) {
    var queries = new ScanQuery[count];
    Arrays.setAll(queries, _ -> new ScanQuery(sampleHotVector(), K));
    long startNanos = getCpuNanos();
    for (ScanQuery query : queries) {
      Snapshot snapshot = store.acquireSnapshot();
      scannedRowCount += searcher.search(snapshot, List.of(query)).scannedRowCount();
      snapshot.release();
    }
    queryNanos += getCpuNanos() - startNanos;
    queryCount += count;
  }

  private void advanceTasks(boolean isPollDue) {
    long budgetNanos = Integer.getInteger("share", 10) * 10_000_000L / TICKS_PER_SECOND;
    int runningCount = runningTasks.size();
    for (RunningTask running : List.copyOf(runningTasks)) {
      running.remainingNanos -= budgetNanos / runningCount;
      if (running.remainingNanos <= 0) {
        runningTasks.remove(running);
        store.finishMaintenance(running.task);
      }
    }
    if (isPollDue || runningTasks.size() < runningCount) {
      MaintenanceTask task = store.startMaintenance(false);
      if (task != null) {
        long startNanos = getCpuNanos();
        task.run();
        long cpuNanos = getCpuNanos() - startNanos;
        runningTasks.add(new RunningTask(task, cpuNanos));
        buildNanos += cpuNanos;
        rewrittenRowCount += task.getRowCount();
        taskCount++;
      }
    }
  }
}
