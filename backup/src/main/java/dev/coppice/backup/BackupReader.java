package dev.coppice.backup;

import dev.coppice.backup.format.CollectionBackup;
import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Layer;
import dev.coppice.backup.format.PointHasher;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.format.ShardCursor;
import dev.coppice.client.PointBatch;
import dev.coppice.protocol.message.ShardBackup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads the points of one collection in a backup, and throws at any damage. Thread-safe. */
public final class BackupReader {
  /** A batch stays below the size at which G1 gives an array regions of its own. */
  private static final int BATCH_BYTES = 256 << 10;

  private final Repository repository;
  private final CollectionBackup collection;
  private final int dimension;

  public BackupReader(Repository repository, CollectionBackup collection) {
    this.repository = repository;
    this.collection = collection;
    dimension = collection.spec().dimension();
  }

  /** Reads every object, and checks the points against the digests from the nodes. */
  public void verifyPoints(LongConsumer onRead) {
    var _ =
        Requests.runAll(
            collection.shards(),
            shard -> {
              var hasher = new PointHasher(dimension);
              var digest = new AtomicLong();
              readShard(
                  shard,
                  0,
                  points -> {
                    digest.addAndGet(hasher.computeDigest(points));
                    onRead.accept(points.ids().length);
                  });
              if (digest.get() != shard.digest()) {
                throw createMismatchError();
              }
              return true;
            });
  }

  /**
   * Passes on the points of {@code shards} after the first {@code skippedCount}. Their order is the
   * same in every run.
   */
  public void readPoints(
      List<ShardBackup> shards, long skippedCount, Consumer<PointBatch> consumer) {
    long remainingCount = skippedCount;
    for (ShardBackup shard : shards) {
      if (remainingCount < shard.pointCount()) {
        readShard(shard, remainingCount, consumer);
      }
      remainingCount = Math.max(0, remainingCount - shard.pointCount());
    }
  }

  private void readShard(ShardBackup shard, long skippedCount, Consumer<PointBatch> consumer) {
    List<Layer> layers = repository.readIndex(shard.index()).layers();
    CursorBudget.PROCESS_BUDGET.runWithinBudget(
        layers, () -> readLayers(shard, layers, skippedCount, consumer));
  }

  private void readLayers(
      ShardBackup shard, List<Layer> layers, long skippedCount, Consumer<PointBatch> consumer) {
    var cursor = new ShardCursor(repository, layers, /* readsContent= */ true);
    long position = 0;
    for (; position < skippedCount; position++) {
      advanceCursor(cursor);
    }
    while (position < shard.pointCount()) {
      PointBatch points = readBatch(cursor, shard.pointCount() - position);
      position += points.ids().length;
      consumer.accept(points);
    }
    if (cursor.next()) {
      throw createMismatchError();
    }
  }

  private PointBatch readBatch(ShardCursor cursor, long remainingCount) {
    int maxCount =
        (int) Math.min(remainingCount, Math.ceilDiv(BATCH_BYTES, Float.BYTES * dimension));
    long[] ids = new long[maxCount];
    float[] vectors = new float[maxCount * dimension];
    var payloads = new ArrayList<byte[]>(maxCount);
    long payloadBytes = 0;
    int count = 0;
    for (; count < maxCount && payloadBytes < BATCH_BYTES; count++) {
      advanceCursor(cursor);
      ids[count] = cursor.getId();
      payloads.add(cursor.copyContent(vectors, count * dimension, dimension));
      payloadBytes += payloads.getLast().length;
    }
    return count == maxCount
        ? new PointBatch(ids, vectors, payloadBytes == 0 ? List.of() : payloads)
        : new PointBatch(
            Arrays.copyOf(ids, count), Arrays.copyOf(vectors, count * dimension), payloads);
  }

  private void advanceCursor(ShardCursor cursor) {
    if (!cursor.next()) {
      throw createMismatchError();
    }
  }

  private DamagedBackupException createMismatchError() {
    return new DamagedBackupException(
        "the points of collection %s differ from those that its manifest describes"
            .formatted(collection.name()));
  }
}
