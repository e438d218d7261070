package dev.coppice.backup.format;

import dev.coppice.protocol.message.StoredObject;
import java.util.List;

/** The points and deletions that one backup has uploaded for an ID shard, by unsigned id. */
public record Layer(List<Chunk> chunks) {
  /**
   * An object that has the vectors and payloads of its entries, and then their keys. A key is an
   * id, the point's hash, and the size of its vector and payload, or 0 for a deletion.
   *
   * @param keyChecksum the CRC32C of the keys, which release 0.7.0 reads without the rest
   */
  public record Chunk(StoredObject object, int entryCount, int keyChecksum) {
    static final int KEY_BYTES = 2 * Long.BYTES + Integer.BYTES;

    int getKeyOffset() {
      return object.byteCount() - entryCount * KEY_BYTES;
    }
  }

  /** Returns the size of a point's entry. */
  public static long getEntryBytes(int dimension, byte[] payload) {
    return Chunk.KEY_BYTES + (long) Float.BYTES * dimension + payload.length;
  }

  public int getMaxChunkBytes() {
    return chunks.stream().mapToInt(chunk -> chunk.object().byteCount()).max().orElse(0);
  }

  public long getByteCount() {
    return chunks.stream().mapToLong(chunk -> chunk.object().byteCount()).sum();
  }
}
