package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** The nodes, possibly including this one, whose {@link DiskMonitor} has just reported a stall. */
public final class StalledNodes {
  /** Covers a few lost notices. */
  private static final long LIFETIME_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final Long2LongMap lastStallNanos = new Long2LongOpenHashMap();

  StalledNodes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void recordStall(long nodeId) {
    lastStallNanos.put(nodeId, scheduler.nanoTime());
  }

  boolean contains(long nodeId) {
    return lastStallNanos.containsKey(nodeId)
        && scheduler.nanoTime() - lastStallNanos.get(nodeId) < LIFETIME_NANOS;
  }
}
