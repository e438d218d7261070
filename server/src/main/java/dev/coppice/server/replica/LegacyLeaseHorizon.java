package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.function.IntSupplier;

/**
 * Bounds the read leases that nodes of release 0.6.0 may hold during a rolling upgrade.
 *
 * <p>This release neither grants nor records leases. So below {@link FeatureLevel#CLOCK_FREE} it
 * assumes that each cell had one granted a moment ago. The last such node may have left the cluster
 * just before that level, so the horizon then runs out instead of ending at once.
 */
final class LegacyLeaseHorizon {

  /** A lease of 1 s, on a clock that may be 6.25% slower. */
  static final long MAX_LEASE_NANOS = MILLISECONDS.toNanos(1100);

  private static final long NO_EXPIRY = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final IntSupplier featureLevel;
  private long expiryNanos;

  LegacyLeaseHorizon(Scheduler scheduler, IntSupplier featureLevel) {
    this.scheduler = scheduler;
    this.featureLevel = featureLevel;
    expiryNanos = featureLevel.getAsInt() < FeatureLevel.CLOCK_FREE ? NO_EXPIRY : 0;
  }

  /** Starts the last period once the level is reached. Call it periodically. */
  void tick() {
    if (expiryNanos == NO_EXPIRY && featureLevel.getAsInt() >= FeatureLevel.CLOCK_FREE) {
      expiryNanos = scheduler.nanoTime() + MAX_LEASE_NANOS;
    }
  }

  /** See {@link dev.coppice.raft.RaftHost#getLeaseHorizonNanos}. */
  long getRemainingNanos() {
    return Math.clamp(expiryNanos - scheduler.nanoTime(), 0, MAX_LEASE_NANOS);
  }
}
