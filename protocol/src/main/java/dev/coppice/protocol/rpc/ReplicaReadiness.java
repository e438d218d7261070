package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import java.util.HashSet;
import java.util.Set;

/**
 * What one client knows of the read replicas of one cell, which the map lists while they are still
 * being copied. If they are many, or one has refused a read for that reason, those that have not
 * answered get only probes: one per interval, and two more for each that succeeds. All waiting
 * reads of all clients would otherwise stall the copy (journal/scale-out.md).
 */
final class ReplicaReadiness {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  private static final int MAX_PROBE_CREDIT_COUNT = 4;

  /** The voters take reads again if no read replica has answered for this long. */
  private static final long COPY_TIMEOUT_NANOS = 10 * PROBE_INTERVAL_NANOS;

  private final Set<PeerState> readyPeers = new HashSet<>();
  private boolean isProbing;
  private int probeCreditCount;
  private long nextProbeNanos;
  private long copyDeadlineNanos = Long.MAX_VALUE;

  /** Returns whether {@code peer} may get a read now. */
  boolean isUsable(PeerState peer, long nowNanos) {
    return !isProbing
        || probeCreditCount > 0
        || nowNanos >= nextProbeNanos
        || readyPeers.contains(peer);
  }

  /** See {@link Placement#hasIdleVoters}. Such a placement also starts the probing. */
  boolean shouldSkipVoters(Placement placement, long nowNanos) {
    isProbing |= placement.hasIdleVoters();
    return placement.hasIdleVoters() && nowNanos < copyDeadlineNanos;
  }

  /** Exempts a voter from probing, since a repair or a move adds an unready learner to any cell. */
  void recordVoter(PeerState peer) {
    readyPeers.add(peer);
  }

  void recordSend(PeerState peer, long nowNanos) {
    if (isProbing && !readyPeers.contains(peer)) {
      probeCreditCount = Math.max(0, probeCreditCount - 1);
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    }
  }

  void recordUnready(PeerState peer, long nowNanos) {
    if (copyDeadlineNanos == Long.MAX_VALUE) {
      copyDeadlineNanos = nowNanos + COPY_TIMEOUT_NANOS;
    }
    isProbing = true;
    probeCreditCount = 0;
    nextProbeNanos = Math.max(nextProbeNanos, nowNanos + PROBE_INTERVAL_NANOS / 2);
    readyPeers.remove(peer);
  }

  /** Returns whether answers matter, which they do only while it probes. */
  boolean isProbing() {
    return isProbing;
  }

  void recordAnswer(PeerState peer, boolean isReadReplica) {
    if (readyPeers.add(peer)) {
      probeCreditCount = Math.min(probeCreditCount + 2, MAX_PROBE_CREDIT_COUNT);
    }
    if (isReadReplica) {
      copyDeadlineNanos = Long.MAX_VALUE;
    }
  }
}
