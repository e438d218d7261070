package dev.coppice.server.replica.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.WriteRestriction;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The nodes, possibly including this one, that have just reported a {@link WriteRestriction}. */
public final class StalledNodes {
  /** Covers a few lost notices. */
  private static final long LIFETIME_NANOS = SECONDS.toNanos(2);

  /** A slow disk leaves the stalled state repeatedly, at intervals below this. */
  private static final long RECENT_STALL_NANOS = SECONDS.toNanos(60);

  private record Report(WriteRestriction restriction, long timeNanos) {}

  private final Scheduler scheduler;
  private final Long2ObjectMap<Report> reportsByNodeId = new Long2ObjectOpenHashMap<>();

  public StalledNodes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void recordStall(long nodeId, WriteRestriction restriction) {
    reportsByNodeId.put(nodeId, new Report(restriction, scheduler.nanoTime()));
  }

  public WriteRestriction getRestriction(long nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report != null && scheduler.nanoTime() - report.timeNanos() < LIFETIME_NANOS
        ? report.restriction()
        : WriteRestriction.NONE;
  }

  public boolean hasRecentStall(long nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report != null && scheduler.nanoTime() - report.timeNanos() < RECENT_STALL_NANOS;
  }

  public boolean contains(long nodeId) {
    return getRestriction(nodeId) != WriteRestriction.NONE;
  }
}
