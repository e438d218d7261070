package dev.coppice.protocol.message;

/**
 * The position of a write among the requests of one HTTP connection, which take effect in order.
 *
 * @param connectionId a random number, or 0 if the write has no position
 */
public record PipelinePosition(long connectionId, long requestIndex) {
  public static final PipelinePosition NONE = new PipelinePosition(0, 0);

  /** Returns whether {@code other} is an earlier request of the same connection. */
  public boolean isAfter(PipelinePosition other) {
    return connectionId != 0
        && connectionId == other.connectionId
        && requestIndex > other.requestIndex;
  }
}
