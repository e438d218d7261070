package dev.coppice.server.replica;

import dev.coppice.raft.probe.ProbeState;
import dev.coppice.server.replica.restart.InstanceCheck;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ProbeState}s of a node's cells, which the owner thread writes and any thread reads.
 *
 * <p>A replica stores its state before it sends a vote or an acknowledgment that depends on it. So
 * an answer is valid however long the owner thread has been stalled.
 */
public final class ProbeStates {
  /**
   * The state of one cell. A reader may keep it, which saves the cache misses of a lookup, until it
   * {@linkplain #isEmpty is empty}.
   */
  public static final class Slot {
    private static final Slot EMPTY = new Slot();

    private volatile @Nullable ProbeState state;
    private volatile boolean isCached;

    /** Returns whether the node has a cache of the cell, whose reads a pull confirms. */
    public boolean isCached() {
      return isCached;
    }

    /** Returns whether this has neither a state nor a cache. Another slot may then replace it. */
    public boolean isEmpty() {
      return state == null && !isCached;
    }
  }

  private final Map<Long, Slot> slotsByLabel = new ConcurrentHashMap<>();
  private final InstanceCheck instanceCheck;

  ProbeStates(InstanceCheck instanceCheck) {
    this.instanceCheck = instanceCheck;
  }

  public InstanceCheck getInstanceCheck() {
    return instanceCheck;
  }

  public Slot getSlot(long label) {
    return slotsByLabel.getOrDefault(label, Slot.EMPTY);
  }

  /** A process that has another instance has no state. The next Raft batch stops it. */
  public @Nullable ProbeState findState(Slot slot) {
    return instanceCheck.hasOtherInstance() ? null : slot.state;
  }

  void setCached(long label, boolean isCached) {
    updateSlot(label, slot -> slot.isCached = isCached);
  }

  void storeState(long label, @Nullable ProbeState state) {
    updateSlot(label, slot -> slot.state = state);
  }

  private void updateSlot(long label, Consumer<Slot> update) {
    Slot slot = slotsByLabel.computeIfAbsent(label, _ -> new Slot());
    update.accept(slot);
    if (slot.isEmpty()) {
      slotsByLabel.remove(label);
    }
  }
}
