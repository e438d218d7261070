package dev.coppice.backup.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import dev.coppice.backup.format.Layer.Chunk;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.message.StoredObject;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the layers of an ID shard into its points, in the order of their unsigned ids. It holds
 * one chunk of each layer at a time.
 */
public final class ShardCursor {
  /** The current entry of one layer. */
  private final class LayerCursor {
    final int layerIndex;
    final Iterator<Chunk> chunks;
    ByteBuffer bytes = ByteBuffer.allocate(0);
    long id;
    long hash;
    int contentOffset;
    int contentBytes;

    LayerCursor(int layerIndex, Layer layer) {
      this.layerIndex = layerIndex;
      chunks = layer.chunks().iterator();
    }

    boolean advance() {
      contentOffset += contentBytes;
      if (!bytes.hasRemaining()) {
        if (!chunks.hasNext()) {
          return false;
        }
        bytes = readChunk(chunks.next()).order(LITTLE_ENDIAN);
        contentOffset = 0;
      }
      id = bytes.getLong();
      hash = bytes.getLong();
      contentBytes = bytes.getInt();
      return true;
    }
  }

  private final Repository repository;
  private final boolean readsContent;
  private final PriorityQueue<LayerCursor> cursors =
      new PriorityQueue<>(
          (first, second) ->
              first.id == second.id
                  ? Integer.compare(second.layerIndex, first.layerIndex)
                  : Long.compareUnsigned(first.id, second.id));
  private @Nullable LayerCursor current;

  /**
   * Without {@code readsContent}, it keeps only the ids and hashes. It always verifies whole
   * chunks, because a new backup must not build on a damaged one.
   */
  public ShardCursor(Repository repository, List<Layer> layers, boolean readsContent) {
    this.repository = repository;
    this.readsContent = readsContent;
    for (int index = 0; index < layers.size(); index++) {
      advanceCursor(new LayerCursor(index, layers.get(index)));
    }
  }

  /** Advances to the next point; returns false at the end. */
  public boolean next() {
    do {
      if (current != null) {
        long id = current.id;
        while (!cursors.isEmpty() && cursors.element().id == id) {
          advanceCursor(cursors.remove());
        }
        advanceCursor(current);
      }
      current = cursors.poll();
    } while (current != null && current.contentBytes == 0);
    return current != null;
  }

  public long getId() {
    return requireNonNull(current).id;
  }

  public long getHash() {
    return requireNonNull(current).hash;
  }

  /** Copies the vector to {@code target} at {@code offset}, and returns the payload. */
  public byte[] copyContent(float[] target, int offset, int dimension) {
    LayerCursor entry = requireNonNull(current);
    int vectorBytes = Float.BYTES * dimension;
    entry
        .bytes
        .slice(entry.contentOffset, vectorBytes)
        .order(LITTLE_ENDIAN)
        .asFloatBuffer()
        .get(target, offset, dimension);
    return entry.contentBytes == vectorBytes
        ? Payloads.NONE
        : Arrays.copyOfRange(
            entry.bytes.array(),
            entry.contentOffset + vectorBytes,
            entry.contentOffset + entry.contentBytes);
  }

  private void advanceCursor(LayerCursor cursor) {
    if (cursor.advance()) {
      cursors.add(cursor);
    }
  }

  /** Returns a buffer that is positioned at the first key. */
  private ByteBuffer readChunk(Chunk chunk) {
    StoredObject object = chunk.object();
    byte[] bytes = repository.readData(object);
    return readsContent
        ? ByteBuffer.wrap(bytes).position(chunk.getKeyOffset())
        : ByteBuffer.wrap(Arrays.copyOfRange(bytes, chunk.getKeyOffset(), bytes.length));
  }
}
