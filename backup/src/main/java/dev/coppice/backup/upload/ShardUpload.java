package dev.coppice.backup.upload;

import dev.coppice.backup.format.DamagedBackupException;
import dev.coppice.backup.format.Layer;
import dev.coppice.backup.format.LayerWriter;
import dev.coppice.backup.format.PointHasher;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.format.ShardCursor;
import dev.coppice.backup.format.ShardIndex;
import dev.coppice.backup.format.UnreadableObjectException;
import dev.coppice.index.IdOrderCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.message.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the rows of a snapshot that differ from an earlier backup, and the ids that only that
 * backup has. It compares hashes of the content, so it is right whatever has happened to the shard
 * in between. Its steps block, and may run on any threads, one after the other.
 */
public final class ShardUpload {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardUpload.class);

  private final Repository repository;
  private final Snapshot snapshot;
  private final long backupId;
  private final RandomGenerator random;
  private final int chunkBytes;
  private @Nullable StoredObject baseIndex;
  private @Nullable Comparison comparison;

  /** A step compares about {@code chunkBytes} of rows. */
  public ShardUpload(
      Repository repository,
      Snapshot snapshot,
      long backupId,
      @Nullable StoredObject baseIndex,
      RandomGenerator random,
      int chunkBytes) {
    this.repository = repository;
    this.snapshot = snapshot;
    this.backupId = backupId;
    this.baseIndex = baseIndex;
    this.random = random;
    this.chunkBytes = chunkBytes;
  }

  /** Returns the result after the last step, and null before. */
  public @Nullable ShardBackup runStep() {
    try {
      if (comparison == null) {
        comparison = new Comparison(repository.readIndex(baseIndex));
      }
      return comparison.compareRows() ? comparison.writeIndex() : null;
    } catch (DamagedBackupException | UnreadableObjectException e) {
      // Only the base is read. If the whole target is down, the next write fails.
      LOGGER.warn("Uploading a whole ID shard, because in the previous backup {}", e.getMessage());
      baseIndex = null;
      comparison = null;
      return null;
    }
  }

  /** One pass over the snapshot and the base layers, both in the order of their ids. */
  private final class Comparison {
    private final ShardIndex previous;
    private final List<Layer> baseLayers;
    private final ShardCursor base;
    private final IdOrderCursor rows = snapshot.openIdOrderCursor();
    private final LayerWriter writer = new LayerWriter(repository, backupId, random, chunkBytes);
    private final PointHasher hasher = new PointHasher(snapshot.getDimension());
    private final float[] vector = new float[snapshot.getDimension()];
    private boolean hasBasePoint;
    private boolean hasUnchangedPoint;
    private long pointCount;
    private long liveBytes;
    private long digest;

    Comparison(ShardIndex previous) {
      this.previous = previous;
      baseLayers = LayerPolicy.selectBaseLayers(previous);
      base = new ShardCursor(repository, baseLayers, /* readsContent= */ false);
      hasBasePoint = base.next();
    }

    /** Returns whether it has reached the end of the snapshot. */
    boolean compareRows() {
      long endBytes = liveBytes + chunkBytes;
      while (liveBytes < endBytes) {
        if (!rows.next()) {
          return true;
        }
        compareRow(rows.getId());
      }
      return false;
    }

    private void compareRow(long id) {
      for (;
          hasBasePoint && Long.compareUnsigned(base.getId(), id) < 0;
          hasBasePoint = base.next()) {
        writer.addDeletion(base.getId());
      }
      rows.copyVector(vector, 0);
      byte[] payload = rows.getPayload();
      long hash = hasher.hashPoint(id, vector, 0, payload);
      boolean isInBase = hasBasePoint && base.getId() == id;
      if (isInBase && base.getHash() == hash) {
        hasUnchangedPoint = true;
      } else {
        writer.addPoint(id, hash, vector, payload);
      }
      if (isInBase) {
        hasBasePoint = base.next();
      }
      pointCount++;
      liveBytes += Layer.getEntryBytes(vector.length, payload);
      digest += hash;
    }

    ShardBackup writeIndex() {
      if (pointCount == 0) {
        return new ShardBackup(null, 0, 0, 0);
      }
      for (; hasBasePoint && hasUnchangedPoint; hasBasePoint = base.next()) {
        writer.addDeletion(base.getId());
      }
      var layers = new ArrayList<>(hasUnchangedPoint ? baseLayers : List.of());
      Layer layer = writer.finishLayer();
      if (!layer.chunks().isEmpty()) {
        layers.add(layer);
      }
      if (layers.equals(previous.layers())) {
        return new ShardBackup(baseIndex, pointCount, digest, 0);
      }
      StoredObject index =
          repository.writeIndex(backupId, random.nextLong(), new ShardIndex(layers, liveBytes));
      return new ShardBackup(index, pointCount, digest, layer.getByteCount() + index.byteCount());
    }
  }
}
