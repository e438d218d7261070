package dev.coppice.server.ingest;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** Limits the number of a node's {@link AttachmentBuilder}s, and the heap of their rows. */
final class BuildSlots {
  /** Builds also wait for the network and the disk. */
  private static final int EXTRA_SLOT_COUNT = 2;

  /** With 256 MiB, this share holds a segment that is too large for any merge. */
  private static final double MAX_SLOT_SHARE = 0.6;

  /** One builder's claim. It waits in a queue until it is granted. */
  final class Slot {
    private final Runnable onGranted;
    private long byteCount;

    private Slot(long byteCount, Runnable onGranted) {
      this.byteCount = byteCount;
      this.onGranted = onGranted;
    }

    /** Returns whether the slot has, or has now grown to, {@code newByteCount}. */
    boolean tryReserve(long newByteCount) {
      if (newByteCount > byteCount
          && newByteCount <= maxSlotBytes
          && reservedBytes + newByteCount - byteCount <= limitBytes) {
        reservedBytes += newByteCount - byteCount;
        byteCount = newByteCount;
      }
      return newByteCount <= byteCount;
    }

    /** Ends the claim, whether it was granted or not. Further calls do nothing. */
    void release() {
      waitingSlots.remove(this);
      if (grantedSlots.remove(this)) {
        reservedBytes -= byteCount;
      }
      scheduler.defer(BuildSlots.this::grantSlots);
    }
  }

  private final Scheduler scheduler;
  private final int maxSlotCount;
  private final long limitBytes;
  private final long maxSlotBytes;
  private final SequencedSet<Slot> waitingSlots = new LinkedHashSet<>();
  private final Set<Slot> grantedSlots = new HashSet<>();
  private long reservedBytes;

  BuildSlots(Scheduler scheduler, int coreCount, long limitBytes) {
    this.scheduler = scheduler;
    this.limitBytes = limitBytes;
    maxSlotCount = coreCount + EXTRA_SLOT_COUNT;
    maxSlotBytes = (long) (MAX_SLOT_SHARE * limitBytes);
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Queues a claim. {@code onGranted} never runs from within this method. */
  Slot claimSlot(long expectedBytes, Runnable onGranted) {
    var slot = new Slot(Math.min(expectedBytes, maxSlotBytes), onGranted);
    waitingSlots.add(slot);
    scheduler.defer(this::grantSlots);
    return slot;
  }

  private void grantSlots() {
    while (!waitingSlots.isEmpty()
        && grantedSlots.size() < maxSlotCount
        && reservedBytes + waitingSlots.getFirst().byteCount <= limitBytes) {
      Slot slot = waitingSlots.removeFirst();
      grantedSlots.add(slot);
      reservedBytes += slot.byteCount;
      slot.onGranted.run();
    }
  }
}
