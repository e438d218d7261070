package dev.coppice.index;

import java.util.Arrays;

/**
 * One version of one point.
 *
 * @param payload bytes that the index does not interpret and nobody modifies; empty for none
 */
public record Row(long id, long version, float[] vector, @Added byte[] payload) {
  /** The payload of a row that has none. */
  @SuppressWarnings("MutablePublicArray") // It has no element to change.
  public static final byte[] NO_PAYLOAD = {};

  /** Creates a row without a payload. */
  public Row(long id, long version, float[] vector) {
    this(id, version, vector, NO_PAYLOAD);
  }

  /** Returns whether this row has exactly that vector, bit for bit, and that payload. */
  public boolean hasContent(float[] otherVector, byte[] otherPayload) {
    return Arrays.equals(vector, otherVector) && Arrays.equals(payload, otherPayload);
  }

  /** Returns whether the two rows differ at most in their ids and versions. */
  public boolean hasSameContent(Row other) {
    return hasContent(other.vector, other.payload);
  }
}
