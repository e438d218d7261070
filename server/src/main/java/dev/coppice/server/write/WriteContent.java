package dev.coppice.server.write;

import dev.coppice.payload.Condition;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Tells the retry of a request from another request with the same client id and sequence. */
final class WriteContent {
  private static final int BUFFER_ELEMENT_COUNT = 1024;
  private static final RecordCodec<Condition> CONDITION_CODEC = RecordCodec.of(Condition.class);

  /** Finding the provider takes as long as hashing a small request. */
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(WriteContent::createDigest);

  private WriteContent() {}

  /**
   * Returns 63 bits of the SHA-256 of all that the request writes. It is stored, and is never 0.
   */
  static long computeHash(WriteRequest request) {
    long[] ids = request.ids();
    float[] vectors = request.vectors();
    MessageDigest digest = DIGESTS.get();
    digest.reset();
    int capacity = Math.min(BUFFER_ELEMENT_COUNT, Math.max(1, ids.length + vectors.length));
    ByteBuffer buffer = ByteBuffer.allocate(capacity * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    digest.update(buffer.putLong(0, ids.length).array(), 0, Long.BYTES);
    for (int start = 0; start < ids.length; start += capacity) {
      int count = Math.min(capacity, ids.length - start);
      buffer.asLongBuffer().put(ids, start, count);
      digest.update(buffer.array(), 0, count * Long.BYTES);
    }
    for (int start = 0; start < vectors.length; start += capacity) {
      int count = Math.min(capacity, vectors.length - start);
      buffer.asFloatBuffer().put(vectors, start, count);
      digest.update(buffer.array(), 0, count * Float.BYTES);
    }
    for (byte[] payload : request.payloads()) {
      digest.update(buffer.putInt(0, payload.length).array(), 0, Integer.BYTES);
      digest.update(payload);
    }
    if (request.deleteCondition() != null) {
      digest.update(CONDITION_CODEC.encode(request.deleteCondition()));
    }
    return ByteBuffer.wrap(digest.digest()).getLong() | 1;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
