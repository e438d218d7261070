package dev.coppice.raft;

import java.time.Duration;

/**
 * Timeouts and limits.
 *
 * @param minElectionTimeoutNanos lower bound of the randomized election timeout
 * @param maxElectionTimeoutNanos exclusive upper bound of the randomized election timeout
 * @param maxProbeIntervalNanos limit of the exponential backoff towards an unresponsive member
 * @param maxAppendBytes size limit of one append message, which always holds at least one entry
 * @param maxInflightBytes limit of the unacknowledged entries per member
 * @param maxRetainedBytes limit of the applied entries that are kept for lagging members
 * @param maxSnapshotRetainedBytes the same limit while a member fetches a snapshot or catches up
 *     after it
 */
public record RaftOptions(
    long minElectionTimeoutNanos,
    long maxElectionTimeoutNanos,
    long maxProbeIntervalNanos,
    long maxAppendBytes,
    long maxInflightBytes,
    long maxRetainedBytes,
    long maxSnapshotRetainedBytes) {

  /** Rejects non-positive values and inverted ranges. */
  public RaftOptions {
    requireAtLeast("minElectionTimeoutNanos", minElectionTimeoutNanos, 1_000_000);
    requireAtLeast("maxElectionTimeoutNanos", maxElectionTimeoutNanos, minElectionTimeoutNanos + 1);
    requireAtLeast("maxProbeIntervalNanos", maxProbeIntervalNanos, minElectionTimeoutNanos);

    requireAtLeast("maxAppendBytes", maxAppendBytes, 1);
    requireAtLeast("maxInflightBytes", maxInflightBytes, maxAppendBytes);
    requireAtLeast("maxRetainedBytes", maxRetainedBytes, 0);
    requireAtLeast("maxSnapshotRetainedBytes", maxSnapshotRetainedBytes, maxRetainedBytes);
  }

  /** Returns the options for a network whose round trips take well under 100 ms. */
  public static RaftOptions createDefault() {
    return new RaftOptions(
        Duration.ofMillis(250).toNanos(),
        Duration.ofMillis(400).toNanos(),
        Duration.ofSeconds(2).toNanos(),
        1 << 20,
        4 << 20,
        8 << 20,
        64 << 20);
  }

  /** Returns a copy with the given range of election timeouts. */
  public RaftOptions withElectionTimeout(long minNanos, long maxNanos) {
    return new RaftOptions(
        minNanos,
        maxNanos,
        Math.max(maxProbeIntervalNanos, minNanos),
        maxAppendBytes,
        maxInflightBytes,
        maxRetainedBytes,
        maxSnapshotRetainedBytes);
  }

  /** Returns a copy with the given byte limits. */
  public RaftOptions withByteLimits(
      long appendBytes, long inflightBytes, long retainedBytes, long snapshotRetainedBytes) {
    return new RaftOptions(
        minElectionTimeoutNanos,
        maxElectionTimeoutNanos,
        maxProbeIntervalNanos,
        appendBytes,
        inflightBytes,
        retainedBytes,
        snapshotRetainedBytes);
  }

  private static void requireAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s=%d must be at least %d".formatted(name, value, minimum));
    }
  }
}
