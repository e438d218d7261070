package dev.coppice.server.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the memory that requests hold. An eighth of the budget is reserved for small requests, so
 * that bulk uploads cannot make searches fail. Thread-safe.
 */
final class MemoryBudget {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the part of a budget of {@code capacityBytes} that large requests may use. */
  static long getLargeRequestLimit(long capacityBytes) {
    return capacityBytes - capacityBytes / 8;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The share of one request. */
  final class Reservation {
    private long reservedBytes;

    /** Adds {@code byteCount} to the reservation, or returns false if the budget lacks them. */
    synchronized boolean tryGrow(long byteCount) {
      long limit =
          reservedBytes + byteCount <= HttpLimits.SMALL_REQUEST_BYTES
              ? capacityBytes
              : getLargeRequestLimit(capacityBytes);
      long previousBytes =
          usedBytes.getAndUpdate(bytes -> bytes + byteCount <= limit ? bytes + byteCount : bytes);
      if (previousBytes + byteCount > limit) {
        return false;
      }
      reservedBytes += byteCount;
      return true;
    }

    synchronized void release() {
      usedBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
