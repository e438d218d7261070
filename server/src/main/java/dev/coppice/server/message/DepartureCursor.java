package dev.coppice.server.message;

/**
 * A value of one node's departure counter. Every departure that the node applies after it has
 * issued the cursor gets a higher value.
 *
 * @param runId identifies the counter, whose values restart with the node
 */
public record DepartureCursor(long runId, long value) {
  /** Returns whether the same counter issued this cursor no earlier than {@code other}. */
  public boolean isAtLeast(DepartureCursor other) {
    return runId == other.runId && value >= other.value;
  }
}
