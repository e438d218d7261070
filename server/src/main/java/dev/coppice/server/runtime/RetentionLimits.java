package dev.coppice.server.runtime;

/**
 * The limits of the heap that a node keeps for writes that have ended.
 *
 * @param sessionBytes the size of all ID shards' sessions at which new clients are refused;
 *     established ones may exceed it by half
 * @param historyBytes the size of the departure logs and the tables of recent writes, half each
 */
public record RetentionLimits(long sessionBytes, long historyBytes) {
  private static final long MIN_SESSION_BYTES = 16 << 20;

  public RetentionLimits {
    sessionBytes = Math.max(MIN_SESSION_BYTES, sessionBytes);
  }

  static RetentionLimits createDefault(long heapBytes) {
    return new RetentionLimits(
        Math.min(512 << 20, heapBytes / 8), Math.min(256 << 20, heapBytes / 8));
  }
}
