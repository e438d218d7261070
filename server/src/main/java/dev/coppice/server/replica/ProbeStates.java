package dev.coppice.server.replica;

import dev.coppice.raft.probe.ProbeState;
import dev.coppice.server.replica.restart.InstanceCheck;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProbeState}s of a node's cells, which the owner thread writes and any thread reads.
 *
 * <p>A replica stores its state before it sends a vote or an acknowledgment that depends on it. So
 * an answer is valid however long the owner thread has been stalled.
 */
public final class ProbeStates {
  private final Map<Long, ProbeState> statesByLabel = new ConcurrentHashMap<>();
  private final Set<Long> cachedLabels = ConcurrentHashMap.newKeySet();
  private final InstanceCheck instanceCheck;

  ProbeStates(InstanceCheck instanceCheck) {
    this.instanceCheck = instanceCheck;
  }

  public InstanceCheck getInstanceCheck() {
    return instanceCheck;
  }

  /** A process that has another instance has no state. The next Raft batch stops it. */
  public @Nullable ProbeState findState(long label) {
    return instanceCheck.hasOtherInstance() ? null : statesByLabel.get(label);
  }

  /** Returns whether the node has a cache of the cell, whose reads a pull confirms. */
  public boolean isCached(long label) {
    return cachedLabels.contains(label);
  }

  void setCached(long label, boolean isCached) {
    if (isCached) {
      cachedLabels.add(label);
    } else {
      cachedLabels.remove(label);
    }
  }

  void storeState(long label, @Nullable ProbeState state) {
    if (state == null) {
      statesByLabel.remove(label);
    } else {
      statesByLabel.put(label, state);
    }
  }
}
