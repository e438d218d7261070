package dev.coppice.gateway.cluster;

import dev.coppice.client.WriteIdentity;
import dev.coppice.protocol.message.Limits;
import org.jspecify.annotations.Nullable;

/**
 * One decoded write. Decoding does not need the cluster's dimension, so that a node that is not
 * ready can still list the ids that it refuses.
 */
public sealed interface Write {
  long[] ids();

  @Nullable WriteIdentity identity();

  /**
   * The points to store: {@code rowLengths[i]} components of {@code vectors} for {@code ids[i]}.
   */
  record Upsert(long[] ids, float[] vectors, int[] rowLengths, @Nullable WriteIdentity identity)
      implements Write {
    /** Throws {@code INVALID_ARGUMENT} for the first point that is invalid for the cluster. */
    public void checkPoints(int dimension) {
      for (int row = 0; row < ids.length; row++) {
        if (rowLengths[row] != dimension) {
          throw Limits.createInvalidArgument(
              "points[%d] (id=%s): vector has %d components, but the collection has dimension=%d"
                  .formatted(row, Long.toUnsignedString(ids[row]), rowLengths[row], dimension));
        }
      }
      Limits.checkPoints(ids, vectors, dimension);
    }
  }

  /** The ids to delete. */
  record Delete(long[] ids, @Nullable WriteIdentity identity) implements Write {}
}
