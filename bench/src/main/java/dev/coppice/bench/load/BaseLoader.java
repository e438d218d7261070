package dev.coppice.bench.load;

import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.RandomStream;
import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.oracle.IdFilter;
import dev.coppice.bench.report.RunRecord.LoadResult;
import dev.coppice.client.BulkImporter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.PointBatch;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.protocol.cluster.Ids;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Loads the base of a workload. */
public final class BaseLoader {
  private static final int COMPONENTS_PER_CHUNK = 1 << 21;

  /** All generators must start within this time. */
  private static final Duration SHARED_RESUME_TIMEOUT = Duration.ofMinutes(10);

  private final CoppiceClient client;
  private final Points base;
  private final BulkImporter importer;
  private final Consumer<String> log;
  private final long startNanos = RunClock.getNanos();

  /** Starts the time that {@link #loadSlice} reports. */
  public BaseLoader(CoppiceClient client, Points base, Consumer<String> log) {
    this.client = client;
    this.base = base;
    this.log = log;
    importer = new BulkImporter(client, _ -> {});
  }

  /** Lets the generators share an import by files, and returns whether the collection allows it. */
  public boolean tryImportFiles(Generator generator, boolean hasPayloads) {
    declareFields(hasPayloads);
    // The first and the last row tell the bases of different families and seeds apart.
    long key =
        Objects.hash(
            base.getCount(),
            hasPayloads,
            base.getId(0),
            Arrays.hashCode(base.vectors().readRows(0, 1)),
            Arrays.hashCode(base.vectors().readRows(base.getCount() - 1, 1)));
    Duration timeout =
        generator.count() > 1 ? SHARED_RESUME_TIMEOUT : ImportOptions.DEFAULT_RESUME_TIMEOUT;
    boolean hasBegun =
        importer.tryImportFiles(
            new ImportOptions(key, generator.index(), generator.count(), timeout), base.getCount());
    if (hasBegun) {
      log.accept("Importing by files");
    }
    return hasBegun;
  }

  /** Divides an empty cluster into cells, from one random row of each equal range of the base. */
  public void partitionCluster() {
    int sampleSize = importer.getSampleSize(base.getCount());
    if (sampleSize == 0) {
      return;
    }
    var stream = new RandomStream(base.getCount());
    double stride = (double) base.getCount() / sampleSize;
    float[] sample =
        base.vectors()
            .select(
                sampleSize,
                index ->
                    Math.min(
                        base.getCount() - 1,
                        (long) ((index + stream.createGenerator(index).nextDouble()) * stride)))
            .readRows(0, sampleSize);
    importer.partition(sample, base.getCount());
    log.accept(
        String.format(
            Locale.ROOT,
            importer.getImportId() == 0
                ? "Partitioned from %,d sampled points in %.1f s"
                : "Sampled %,d points in %.1f s",
            sampleSize,
            getElapsedSeconds()));
  }

  /**
   * Stores the rows of {@code generator}, and returns when they are durable. Generators divide the
   * ids as ID shards do, so that the rows of one shard and one cell meet in one importer.
   */
  public LoadResult loadSlice(Generator generator, boolean hasPayloads) {
    declareFields(hasPayloads);
    long chunkRowCount =
        (long) generator.count() * COMPONENTS_PER_CHUNK / base.vectors().dimension();
    long pointCount = 0;
    for (long firstRow = 0; firstRow < base.getCount(); firstRow += chunkRowCount) {
      long[] rows =
          LongStream.range(firstRow, Math.min(base.getCount(), firstRow + chunkRowCount))
              .filter(
                  row ->
                      Ids.findShardIndex(base.getId(row), generator.count()) == generator.index())
              .toArray();
      long[] ids = LongStream.of(rows).map(base::getId).toArray();
      float[] vectors =
          base.vectors().select(rows.length, index -> rows[(int) index]).readRows(0, rows.length);
      importer.add(
          hasPayloads ? IdFilter.createUpsert(ids, vectors) : new PointBatch(ids, vectors));
      pointCount += rows.length;
    }
    importer.finish();
    double seconds = getElapsedSeconds();
    var result = new LoadResult(pointCount, seconds, pointCount / seconds);
    log.accept(
        String.format(
            Locale.ROOT,
            "Loaded %,d points in %.1f s (%,.0f points/s)",
            result.pointCount(),
            seconds,
            result.pointsPerS()));
    return result;
  }

  private void declareFields(boolean hasPayloads) {
    if (hasPayloads) {
      client.declareField(IdFilter.FIELD.key(), IdFilter.FIELD.type());
    }
  }

  private double getElapsedSeconds() {
    return RunClock.toSeconds(RunClock.getNanos() - startNanos);
  }
}
