package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.replica.PeerContacts;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** The nodes that have announced an orderly stop, and can be expected to start again shortly. */
public final class StoppedNodes {
  /** A restart takes 5 to 18 s. */
  private static final long MAX_RESTART_NANOS = SECONDS.toNanos(30);

  /**
   * Exceeds the 5 s for which replicas are silent while their node redeems a {@link StopTicket}.
   */
  private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(6);

  private final Scheduler scheduler;
  private final Long2LongMap stopNanosByNodeId = new Long2LongOpenHashMap();

  public StoppedNodes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void recordStop(long nodeId) {
    stopNanosByNodeId.put(nodeId, scheduler.nanoTime());
  }

  /** A restart also ends when the node's next run falls silent, because that run has crashed. */
  boolean isRestarting(long nodeId, PeerContacts contacts) {
    long stopNanos = stopNanosByNodeId.get(nodeId);
    return stopNanosByNodeId.containsKey(nodeId)
        && scheduler.nanoTime() - stopNanos < MAX_RESTART_NANOS
        && (!contacts.hasStartedSince(nodeId, stopNanos)
            || contacts.isActive(nodeId, MAX_SILENCE_NANOS));
  }
}
