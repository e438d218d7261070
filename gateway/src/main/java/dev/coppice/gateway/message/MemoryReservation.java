package dev.coppice.gateway.message;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.MemoryBudget;

/**
 * The part of the node's request memory that one request holds: the largest of its body, its
 * decoded form and its response. Bodies and responses are in direct memory and the rest is on the
 * heap, so the budget bounds each of the two. Thread-safe.
 */
public final class MemoryReservation {
  /** Other requests hold the memory, so a later attempt may succeed. */
  public static final class ExhaustedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ExhaustedException(long byteCount) {
      super(
          "the request needs %d bytes, more than the node's free request memory; retry, or make it smaller"
              .formatted(byteCount),
          null,
          false,
          false);
    }
  }

  private final MemoryBudget budget;
  private final HttpLimits limits;
  private long reservedBytes;

  public MemoryReservation(MemoryBudget budget, HttpLimits limits) {
    this.budget = budget;
    this.limits = limits;
  }

  /**
   * Raises the reservation to at least {@code byteCount}.
   *
   * @throws ExhaustedException if the budget lacks the bytes at present
   * @throws CoppiceException with {@code TOO_LARGE} if it always will
   */
  synchronized void growTo(long byteCount) {
    if (byteCount <= reservedBytes) {
      return;
    }
    long reserveBytes =
        byteCount <= HttpLimits.SMALL_REQUEST_BYTES ? 0 : limits.getSmallRequestReserveBytes();
    long maxBytes = limits.memoryBudgetBytes() - reserveBytes;
    if (byteCount > maxBytes) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the request needs at least %d bytes of memory; this node's heap size allows %d"
              .formatted(byteCount, maxBytes));
    }
    if (!budget.tryAcquire(byteCount - reservedBytes, reserveBytes)) {
      throw new ExhaustedException(byteCount);
    }
    reservedBytes = byteCount;
  }

  /**
   * Raises it to {@code byteCount} only if at least as much memory stays free as is then in use.
   */
  synchronized boolean tryGrowFromSpare(long byteCount) {
    long addedBytes = Math.max(0, byteCount - reservedBytes);
    boolean isAcquired =
        budget.getFreeBytes() - addedBytes >= budget.getUsedBytes() + addedBytes
            && budget.tryAcquire(addedBytes);
    reservedBytes += isAcquired ? addedBytes : 0;
    return isAcquired;
  }

  /**
   * Raises it to {@code byteCount} only if {@code headroomBytes} stay free besides the reserve for
   * small requests.
   */
  synchronized boolean tryGrowTo(long byteCount, long headroomBytes) {
    long addedBytes = Math.max(0, byteCount - reservedBytes);
    boolean isAcquired =
        budget.getFreeBytes() - addedBytes >= headroomBytes
            && budget.tryAcquire(addedBytes, limits.getSmallRequestReserveBytes() + headroomBytes);
    reservedBytes += isAcquired ? addedBytes : 0;
    return isAcquired;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Lowers the reservation to at most {@code byteCount}. */
  synchronized void shrinkTo(long byteCount) {
    if (byteCount < reservedBytes) {
      budget.release(reservedBytes - byteCount);
      reservedBytes = byteCount;
    }
  }
}
