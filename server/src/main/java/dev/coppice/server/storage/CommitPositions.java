package dev.coppice.server.storage;

import dev.coppice.raft.LogPosition;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;

/**
 * The last committed entry that each replica of a data directory has known. The positions are kept
 * in the machine's memory, which outlives the process and is in no copy of the disk. A position may
 * be missing or too low, but never too high. Used on the owner thread.
 */
public final class CommitPositions {
  /** The position of the group's latest local member, and its index in the backing store. */
  record Slot(int index, long groupId, long memberId, LogPosition position) {}

  private final Long2ObjectMap<Slot> slotsByGroupId = new Long2ObjectOpenHashMap<>();
  private final Consumer<Slot> writeSlot;
  private int slotCount;

  CommitPositions(Iterable<Slot> storedSlots, Consumer<Slot> writeSlot) {
    this.writeSlot = writeSlot;
    for (Slot slot : storedSlots) {
      slotsByGroupId.put(slot.groupId(), slot);
      slotCount = Math.max(slotCount, slot.index() + 1);
    }
  }

  /** Returns the position of {@code memberId}, or {@link LogPosition#NONE}. */
  public LogPosition findPosition(long groupId, long memberId) {
    Slot slot = slotsByGroupId.get(groupId);
    return slot != null && slot.memberId() == memberId ? slot.position() : LogPosition.NONE;
  }

  /** Stores {@code position} before it returns. */
  public void storePosition(long groupId, long memberId, LogPosition position) {
    if (!position.equals(findPosition(groupId, memberId))) {
      Slot previous = slotsByGroupId.get(groupId);
      var slot =
          new Slot(previous == null ? slotCount++ : previous.index(), groupId, memberId, position);
      slotsByGroupId.put(groupId, slot);
      writeSlot.accept(slot);
    }
  }
}
