package dev.coppice.backup;

import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.Repository;
import dev.coppice.client.BulkImporter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.client.ingest.RowSampler;
import dev.coppice.protocol.message.ShardBackup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the points of one collection through an import by files, so either all of them or none.
 */
final class CollectionImport {
  private static final int MAX_PART_COUNT = 8;

  // A little more than a full part of an import.
  private static final int LARGE_SHARD_POINT_COUNT = 320_000;
  private static final long LARGE_SHARD_BYTES = 150 << 20;

  private final CoppiceClient client;
  private final CollectionBackup collection;
  private final BackupReader reader;
  private final LongConsumer onStored;
  private final int importerCount;
  private final List<BulkImporter> importers = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** {@code onStored} receives point counts, on several threads. */
  CollectionImport(
      CoppiceClient client,
      Repository repository,
      CollectionBackup collection,
      LongConsumer onStored) {
    this.client = client;
    this.collection = collection;
    this.onStored = onStored;
    reader = new BackupReader(repository, collection);
    importerCount =
        chooseImporterCount(
            collection.getPointCount(),
            collection.spec().dimension(),
            collection.shards().size(),
            client.getSpec().shardCount());
  }

  /**
   * An importer spools rows until one ID shard has a full part, and then sends all parts at once.
   * With small shards, one importer therefore fills them all in parallel, and several would exhaust
   * the temporary directory. With large shards, it fills only those that it is reading.
   */
  static int chooseImporterCount(
      long pointCount, int dimension, int backupShardCount, int clusterShardCount) {
    long shardPointCount = pointCount / clusterShardCount;
    if (shardPointCount < LARGE_SHARD_POINT_COUNT
        && shardPointCount * dimension * Float.BYTES < LARGE_SHARD_BYTES) {
      return 1;
    }
    int partsPerImporter = Math.ceilDiv(clusterShardCount, backupShardCount);
    return Math.clamp(MAX_PART_COUNT / partsPerImporter, 1, backupShardCount);
  }

  /** Begins or resumes the import {@code key}. Returns false if the collection is not empty. */
  boolean tryImportPoints(long key, Duration resumeTimeout) {
    try {
      for (int index = 0; index < importerCount; index++) {
        importers.add(new BulkImporter(client, onStored));
        if (!importers
            .getLast()
            .tryImportFiles(new ImportOptions(key, index, importerCount, resumeTimeout))) {
          return false;
        }
      }
      try (ExecutorService threads = Executors.newFixedThreadPool(importerCount)) {
        IntStream.range(0, importerCount)
            .forEach(index -> threads.execute(() -> runImporter(index)));
      }
      return switch (firstFailure.get()) {
        case null -> true;
        case RuntimeException failure -> throw failure;
        case Throwable failure -> throw new IllegalStateException(failure);
      };
    } finally {
      importers.forEach(BulkImporter::close);
    }
  }

  private void runImporter(int index) {
    BulkImporter importer = importers.get(index);
    int shardCount = collection.shards().size();
    List<ShardBackup> shards =
        collection
            .shards()
            .subList(index * shardCount / importerCount, (index + 1) * shardCount / importerCount);
    try {
      long skippedCount =
          importer.skipStoredRows(shards.stream().mapToLong(ShardBackup::pointCount).sum());
      onStored.accept(skippedCount);
      if (index == 0) {
        importer.partitionByRoutingVectors(drawSample(importer), collection.getPointCount());
      }
      reader.readPoints(
          shards,
          skippedCount,
          points -> {
            if (firstFailure.get() != null) {
              throw new CancellationException();
            }
            importer.add(points);
          });
      importer.finish();
    } catch (RuntimeException | Error e) {
      firstFailure.compareAndSet(null, e);
      importer.close(); // Aborts the import, for which the finished importers wait.
    }
  }

  /** A hash of the id selects a point's ID shard, so the first shards are a uniform sample. */
  private float[] drawSample(BulkImporter importer) {
    int sampleSize = importer.getSampleSize(collection.getPointCount());
    int shardCount = 0;
    long pointCount = 0;
    while (pointCount < sampleSize) {
      pointCount += collection.shards().get(shardCount++).pointCount();
    }
    var sampler = new RowSampler(pointCount, sampleSize, collection.spec().getRoutingDimension());
    reader.readPoints(
        collection.shards().subList(0, shardCount),
        0,
        points -> sampler.addRows(importer.computeRoutingVectors(points)));
    return sampler.getSample();
  }
}
