package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** The nodes that have announced an orderly stop, and can be expected to start again shortly. */
public final class StoppedNodes {
  /** A restart takes 5 to 18 s. */
  private static final long MAX_RESTART_NANOS = SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final Long2LongMap stopNanosByNodeId = new Long2LongOpenHashMap();

  public StoppedNodes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void recordStop(long nodeId) {
    stopNanosByNodeId.put(nodeId, scheduler.nanoTime());
  }

  boolean isRestarting(long nodeId) {
    return stopNanosByNodeId.containsKey(nodeId)
        && scheduler.nanoTime() - stopNanosByNodeId.get(nodeId) < MAX_RESTART_NANOS;
  }
}
