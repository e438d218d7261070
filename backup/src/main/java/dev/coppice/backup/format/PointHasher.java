package dev.coppice.backup.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.coppice.client.PointBatch;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Hashes points to the first 64 bits of a SHA-256. A backup takes a point whose hash is unchanged
 * for unchanged, so a checksum would be too weak. Not thread-safe.
 */
public final class PointHasher {
  private final MessageDigest digest;
  private final ByteBuffer input;
  private final FloatBuffer vectorView;

  public PointHasher(int dimension) {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
    input = ByteBuffer.allocate(Long.BYTES + Float.BYTES * dimension).order(LITTLE_ENDIAN);
    vectorView = input.position(Long.BYTES).asFloatBuffer();
  }

  /** The point's vector starts at {@code offset} in {@code vectors}. */
  public long hashPoint(long id, float[] vectors, int offset, byte[] payload) {
    input.putLong(0, id);
    vectorView.put(0, vectors, offset, vectorView.capacity());
    digest.update(input.array());
    return ByteBuffer.wrap(digest.digest(payload)).order(LITTLE_ENDIAN).getLong();
  }

  /** Returns the sum of the points' hashes. */
  public long computeDigest(PointBatch points) {
    long sum = 0;
    for (int row = 0; row < points.ids().length; row++) {
      sum +=
          hashPoint(
              points.ids()[row],
              points.vectors(),
              row * vectorView.capacity(),
              points.getPayload(row));
    }
    return sum;
  }
}
