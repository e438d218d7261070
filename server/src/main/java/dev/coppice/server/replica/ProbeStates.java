package dev.coppice.server.replica;

import dev.coppice.raft.ProbeState;
import java.util.Map;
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

  public @Nullable ProbeState findState(long label) {
    return statesByLabel.get(label);
  }

  void storeState(long label, @Nullable ProbeState state) {
    if (state == null) {
      statesByLabel.remove(label);
    } else {
      statesByLabel.put(label, state);
    }
  }
}
