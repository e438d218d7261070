package dev.coppice.backup.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.coppice.backup.format.Layer.Chunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Uploads one layer in chunks. Its entries must be added in the order of their unsigned ids. */
public final class LayerWriter {
  private final Repository repository;
  private final long backupId;
  private final RandomGenerator random;
  private final int chunkBytes;
  private final List<Chunk> chunks = new ArrayList<>();
  private ByteBuffer content = ByteBuffer.allocate(0);
  private ByteBuffer keys = ByteBuffer.allocate(0);

  /** A chunk ends with the entry that takes it to {@code chunkBytes}. */
  public LayerWriter(Repository repository, long backupId, RandomGenerator random, int chunkBytes) {
    this.repository = repository;
    this.backupId = backupId;
    this.random = random;
    this.chunkBytes = chunkBytes;
  }

  public void addPoint(long id, long hash, float[] vector, byte[] payload) {
    int vectorBytes = Float.BYTES * vector.length;
    content = reserveBytes(content, vectorBytes + payload.length);
    content.asFloatBuffer().put(vector);
    content.position(content.position() + vectorBytes).put(payload);
    addKey(id, hash, vectorBytes + payload.length);
  }

  public void addDeletion(long id) {
    addKey(id, 0, 0);
  }

  /** Uploads the last chunk. The layer has no chunks if nothing was added. */
  public Layer finishLayer() {
    if (keys.position() > 0) {
      writeChunk();
    }
    return new Layer(List.copyOf(chunks));
  }

  private void addKey(long id, long hash, int contentBytes) {
    keys = reserveBytes(keys, Chunk.KEY_BYTES).putLong(id).putLong(hash).putInt(contentBytes);
    if (content.position() + keys.position() >= chunkBytes) {
      writeChunk();
    }
  }

  private void writeChunk() {
    int keyBytes = keys.position();
    content = reserveBytes(content, keyBytes).put(keys.flip());
    chunks.add(
        new Chunk(
            repository.writeData(backupId, random.nextLong(), content.array(), content.position()),
            keyBytes / Chunk.KEY_BYTES,
            Repository.computeChecksum(keys.array(), 0, keyBytes)));
    content.clear();
    keys.clear();
  }

  private ByteBuffer reserveBytes(ByteBuffer buffer, int byteCount) {
    if (buffer.remaining() >= byteCount) {
      return buffer;
    }
    int minCapacity = buffer.position() + byteCount;
    return ByteBuffer.allocate(Math.min(2 * minCapacity, minCapacity + chunkBytes / 2))
        .order(LITTLE_ENDIAN)
        .put(buffer.flip());
  }
}
