package dev.coppice.server.message;

import dev.coppice.geometry.Distance;
import dev.coppice.index.Row;
import dev.coppice.protocol.schema.Added;

/**
 * A point left a leaf because an upsert gave it a vector in another leaf.
 *
 * @param newLeafId not read, because the leaf may have been divided since; stored log entries
 *     contain it
 */
public record Departure(
    long id,
    long newVersion,
    float[] oldVector,
    float[] newVector,
    long newLeafId,
    @Added byte[] newPayload) {
  /** Creates the departure of a point without a payload. */
  public Departure(long id, long version, float[] oldVector, float[] newVector, long newLeafId) {
    this(id, version, oldVector, newVector, newLeafId, Row.NO_PAYLOAD);
  }

  /** Returns an upper bound on the encoded size. */
  public int getBytes() {
    return 4 * Long.BYTES + (oldVector.length + newVector.length) * Float.BYTES + newPayload.length;
  }

  /** Returns whether both vectors lie in the closed ball. */
  public boolean isInBall(float[] center, double squaredRadius) {
    return Distance.computeSquaredDistance(center, oldVector) <= squaredRadius
        && Distance.computeSquaredDistance(center, newVector) <= squaredRadius;
  }

  /** Returns the squared distance of the farther vector. */
  public double computeMaxSquaredDistance(float[] center) {
    return Math.max(
        Distance.computeSquaredDistance(center, oldVector),
        Distance.computeSquaredDistance(center, newVector));
  }
}
