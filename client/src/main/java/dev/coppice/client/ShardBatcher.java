package dev.coppice.client;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;

/**
 * Collects rows into batches that each concern one ID shard. The shard's leader then has many rows
 * for each message to a cell, which a batch that is spread over all shards would not give it.
 */
final class ShardBatcher {
  /** A shard applies a batch in one turn of its event loop, which this keeps short. */
  private static final int MAX_BATCH_ROW_COUNT = 8192;

  private static final int MAX_BATCH_COMPONENT_COUNT = 1 << 19;

  /** The limit for the buffers of all shards together. */
  private static final int MAX_BUFFERED_COMPONENT_COUNT = 1 << 25;

  private static final class Buffer {
    final LongArrayList ids = new LongArrayList();
    final FloatArrayList vectors = new FloatArrayList();
    final List<byte[]> payloads = new ArrayList<>();
    long payloadBytes;

    /** The size of the next batch; 0 before the shard's first row. */
    int targetRowCount;
  }

  private final int dimension;
  private final int maxRowCount;
  private final int maxPayloadBytes;
  private final IntSupplier preferredRowCount;
  private final ObjIntConsumer<PointBatch> onBatch;
  private final Buffer[] buffers;

  /** The shards take turns from this one. Concurrent importers must not all start at the same. */
  private final int firstShardIndex;

  /** Creates a batcher that passes each batch, with its shard index, to {@code onBatch}. */
  ShardBatcher(
      CollectionSpec collection,
      int firstShardIndex,
      IntSupplier preferredRowCount,
      ObjIntConsumer<PointBatch> onBatch) {
    this.preferredRowCount = preferredRowCount;
    this.onBatch = onBatch;
    dimension = collection.dimension();
    int maxComponentCount =
        Math.min(MAX_BATCH_COMPONENT_COUNT, MAX_BUFFERED_COMPONENT_COUNT / collection.shardCount());
    maxPayloadBytes = Float.BYTES * maxComponentCount;
    maxRowCount = Math.clamp(maxComponentCount / dimension, 1, MAX_BATCH_ROW_COUNT);
    buffers = new Buffer[collection.shardCount()];
    Arrays.setAll(buffers, _ -> new Buffer());
    this.firstShardIndex = firstShardIndex;
  }

  int getMaxRowCount() {
    return maxRowCount;
  }

  void add(PointBatch points) {
    long[] ids = points.ids();
    for (int row = 0; row < ids.length; row++) {
      int shardIndex = Ids.findShardIndex(ids[row], buffers.length);
      Buffer buffer = buffers[shardIndex];
      if (buffer.targetRowCount == 0) {
        // First batches of different sizes keep the buffers from filling at the same time.
        int rank = Math.floorMod(shardIndex - firstShardIndex, buffers.length);
        buffer.targetRowCount = Math.ceilDiv(computeTargetRowCount() * (rank + 1), buffers.length);
      }
      buffer.ids.add(ids[row]);
      buffer.vectors.addElements(
          buffer.vectors.size(), points.vectors(), row * dimension, dimension);
      buffer.payloads.add(points.getPayload(row));
      buffer.payloadBytes += points.getPayload(row).length;
      if (buffer.ids.size() >= buffer.targetRowCount || buffer.payloadBytes >= maxPayloadBytes) {
        emitBatch(shardIndex);
        buffer.targetRowCount = computeTargetRowCount();
      }
    }
  }

  /** Emits the rows that remain. */
  void flush() {
    for (int rank = 0; rank < buffers.length; rank++) {
      int shardIndex = (firstShardIndex + rank) % buffers.length;
      if (!buffers[shardIndex].ids.isEmpty()) {
        emitBatch(shardIndex);
      }
    }
  }

  /** Returns the ids of the buffered rows. A batch stays buffered if {@code onBatch} throws. */
  LongStream streamIds() {
    return Arrays.stream(buffers).flatMapToLong(buffer -> buffer.ids.longStream());
  }

  private int computeTargetRowCount() {
    return Math.min(maxRowCount, preferredRowCount.getAsInt());
  }

  private void emitBatch(int shardIndex) {
    Buffer buffer = buffers[shardIndex];
    var batch =
        new PointBatch(
            buffer.ids.toLongArray(),
            buffer.vectors.toFloatArray(),
            buffer.payloadBytes == 0 ? List.of() : List.copyOf(buffer.payloads));
    onBatch.accept(batch, shardIndex);
    buffer.ids.clear();
    buffer.vectors.clear();
    buffer.payloads.clear();
    buffer.payloadBytes = 0;
  }
}
