package dev.coppice.protocol.net;

import dev.coppice.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A hierarchical timing wheel (Varghese and Lauck, 1987): adding and cancelling take constant time.
 *
 * <p>A tick is read as base-64 digits. A timer is at the level of the highest digit in which its
 * deadline differs from the current tick, in the slot of that digit. The lowest occupied slot of
 * the lowest occupied level is therefore the next to expire, and no empty slot is ever visited.
 */
final class TimerWheel {
  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int DIGIT_BITS = 6;
  private static final int SLOTS_PER_LEVEL = 1 << DIGIT_BITS;
  private static final int LEVEL_COUNT = 8;

  /** A node of the circular list of one slot. The list's head has no task. */
  private final class Entry implements Scheduler.Timer {
    final long deadlineTick;
    @Nullable Runnable task;
    Entry previous = this;
    Entry next = this;
    int slotIndex;

    Entry(long deadlineTick, @Nullable Runnable task) {
      this.deadlineTick = deadlineTick;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (task != null) {
        task = null;
        unlink(this);
      }
    }
  }

  private final Entry[] slots = new Entry[LEVEL_COUNT * SLOTS_PER_LEVEL];
  private final long[] occupiedSlots = new long[LEVEL_COUNT];
  private long currentTick;

  TimerWheel() {
    for (int index = 0; index < slots.length; index++) {
      slots[index] = new Entry(0, null);
    }
  }

  /**
   * Adds a timer for {@code deadlineTick}, which is below 2^48, or for the next tick if that is
   * later.
   */
  Scheduler.Timer add(long deadlineTick, Runnable task) {
    var entry = new Entry(Math.max(deadlineTick, currentTick + 1), task);
    link(entry);
    return entry;
  }

  /** Returns a tick before which no timer is due, or {@link #NO_DEADLINE}. */
  long getNextTick() {
    int slotIndex = findNextSlot();
    return slotIndex < 0 ? NO_DEADLINE : getStartTick(slotIndex);
  }

  /** Removes and returns the earliest task that is due at {@code nowTick}, if there is one. */
  @Nullable Runnable pollDue(long nowTick) {
    for (int slotIndex = findNextSlot();
        slotIndex >= 0 && getStartTick(slotIndex) <= nowTick;
        slotIndex = findNextSlot()) {
      currentTick = getStartTick(slotIndex);
      Entry head = slots[slotIndex];
      if (slotIndex < SLOTS_PER_LEVEL) {
        Runnable task = head.next.task;
        head.next.cancel();
        return task;
      }
      while (head.next.task != null) {
        Entry entry = head.next;
        unlink(entry);
        link(entry);
      }
    }
    currentTick = Math.max(currentTick, nowTick);
    return null;
  }

  private int findNextSlot() {
    for (int level = 0; level < LEVEL_COUNT; level++) {
      if (occupiedSlots[level] != 0) {
        return level * SLOTS_PER_LEVEL + Long.numberOfTrailingZeros(occupiedSlots[level]);
      }
    }
    return -1;
  }

  private long getStartTick(int slotIndex) {
    int shift = slotIndex / SLOTS_PER_LEVEL * DIGIT_BITS;
    return (((currentTick >>> shift) & -SLOTS_PER_LEVEL) + slotIndex % SLOTS_PER_LEVEL) << shift;
  }

  private void link(Entry entry) {
    int highestDifferentBit =
        Long.SIZE - 1 - Long.numberOfLeadingZeros((entry.deadlineTick ^ currentTick) | 1);
    int level = highestDifferentBit / DIGIT_BITS;
    int digit = (int) (entry.deadlineTick >>> (level * DIGIT_BITS)) & (SLOTS_PER_LEVEL - 1);
    entry.slotIndex = level * SLOTS_PER_LEVEL + digit;
    occupiedSlots[level] |= 1L << digit;
    Entry head = slots[entry.slotIndex];
    entry.previous = head.previous;
    entry.next = head;
    head.previous.next = entry;
    head.previous = entry;
  }

  private void unlink(Entry entry) {
    entry.previous.next = entry.next;
    entry.next.previous = entry.previous;
    // A handle that its owner keeps must not keep other timers reachable.
    entry.previous = entry;
    entry.next = entry;
    if (slots[entry.slotIndex].next.task == null) {
      occupiedSlots[entry.slotIndex / SLOTS_PER_LEVEL] &=
          ~(1L << (entry.slotIndex % SLOTS_PER_LEVEL));
    }
  }
}
