package dev.coppice.protocol.message;

import dev.coppice.payload.PayloadSelection;
import dev.coppice.payload.Payloads;
import org.jspecify.annotations.Nullable;

/**
 * What a lookup returns of each point besides its id.
 *
 * @param payloadSelection null for no payloads
 */
public record Projection(boolean withVector, @Nullable PayloadSelection payloadSelection) {
  public static final Projection ALL = new Projection(true, PayloadSelection.ALL);
  public static final Projection PAYLOADS = new Projection(false, PayloadSelection.ALL);
  public static final Projection IDS = new Projection(false, null);

  /** A shard ends a reply with the point that takes it to this size, or earlier. */
  public static final int FULL_REPLY_BYTES = 512 << 10;

  /**
   * Returns the size of the largest reply of a shard that is asked for {@code pointCount} points.
   */
  public long getMaxReplyBytes(int pointCount, int dimension) {
    long pointBytes =
        Long.BYTES
            + (withVector ? (long) Float.BYTES * dimension : 0)
            + (payloadSelection == null ? 0 : Payloads.MAX_BYTES);
    return Math.min(Math.max(0, pointCount) * pointBytes, FULL_REPLY_BYTES + pointBytes);
  }
}
