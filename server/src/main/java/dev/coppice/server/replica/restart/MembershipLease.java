package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.raft.ClockDrift;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.storage.CommitPositions;

/**
 * Proves that no repair has evicted a node while it was stopped. A repair evicts only nodes that
 * have been silent for {@link #EVICTION_DELAY_NANOS}, which exceeds any stop that the lease
 * outlasts.
 */
public final class MembershipLease {
  private static final long DURATION_NANOS = SECONDS.toNanos(20);

  /** The probes of a repair may miss a shorter run, so that does not renew the lease. */
  public static final long MIN_UPTIME_NANOS = SECONDS.toNanos(3);

  /** Covers the lease, and the uptime before and after it that the probes may miss. */
  public static final long EVICTION_DELAY_NANOS =
      ClockDrift.computeMaxNanos(DURATION_NANOS) + 2 * MIN_UPTIME_NANOS;

  private final Scheduler scheduler;
  private final NodeStore store;
  private final CommitPositions positions;
  private final long minUptimeNanos;
  private long firstRenewalNanos = Long.MAX_VALUE;
  private long pauseEndNanos = Long.MIN_VALUE;
  private long lastTickNanos;
  private boolean isHeld;

  public MembershipLease(Scheduler scheduler, NodeStore store) {
    this.store = store;
    this.scheduler = scheduler;
    positions = store.getCommitPositions();
    // No repair has probed a node before its first run.
    minUptimeNanos = store.isFirstRun() ? 0 : MIN_UPTIME_NANOS;
  }

  /** Takes over the lease of the previous run. Call it once the node answers a repair. */
  public void start() {
    resumeLease(minUptimeNanos);
  }

  /** Returns whether a pending history of this node may have evicted {@code nodeId}. */
  boolean excludesNode(long nodeId) {
    return store.getPendingHistories().stream().anyMatch(history -> history.mayEvict(nodeId));
  }

  private void resumeLease(long renewalDelayNanos) {
    long startNanos = scheduler.getMachineNanos();
    lastTickNanos = startNanos;
    firstRenewalNanos = startNanos + renewalDelayNanos;
    isHeld = startNanos < positions.getLeaseExpiryNanos();
  }

  /**
   * Renews the lease. A node without one acquires it once {@code isNodeRecovered}, and the
   * directory has had a quorum and answered a report after the node's last pause.
   *
   * @param lastReportNanos a time on the machine's clock that precedes both
   */
  public void tick(boolean isNodeRecovered, long lastReportNanos) {
    long nowNanos = scheduler.getMachineNanos();
    checkPause(nowNanos);
    lastTickNanos = nowNanos;
    isHeld |= isNodeRecovered && lastReportNanos >= pauseEndNanos;
    if (isHeld && nowNanos >= firstRenewalNanos) {
      positions.storeLeaseExpiry(nowNanos + DURATION_NANOS);
    }
  }

  /** Returns the end of the last pause on the machine's clock, or {@code Long.MIN_VALUE}. */
  public long getPauseEndNanos() {
    return pauseEndNanos;
  }

  /** Returns whether the node's map has the evictions of every repair that could reach it. */
  public boolean isHeld() {
    if (isHeld) {
      checkPause(scheduler.getMachineNanos());
    }
    return isHeld;
  }

  /** A repair cannot distinguish a pause from a stop, so its end counts as a restart. */
  private void checkPause(long nowNanos) {
    if (nowNanos - lastTickNanos > MIN_UPTIME_NANOS) {
      pauseEndNanos = nowNanos;
      resumeLease(MIN_UPTIME_NANOS);
    }
  }
}
