package dev.coppice.protocol.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The one budget of a node's heap. Each holder charges an account, and may grow only while the
 * total of all accounts is below the ceiling of its {@link Priority}. Thread-safe.
 *
 * <p>A holder needs only holders of a higher priority to finish its work, and their ceilings are
 * higher. So no set of holders can wait for each other. A small part of each account is also
 * available at any total, so that no kind of work stops entirely.
 */
public final class NodeMemory {
  /** The rest of the heap is for the collector, for segment builds and for the JVM's objects. */
  public enum Priority {
    /** Copies that only make work faster. */
    CACHE(8),
    /** HTTP requests, which the node has not begun to work on. */
    HTTP_REQUEST(10),
    /** Decoded requests, and their replies. */
    REQUEST(11),
    /** Replicated state, for whose growth client writes wait, and frames that are arriving. */
    STATE(12),
    /** Messages of other nodes, which clients can therefore not displace. */
    REPLICATION(14);

    private final int heapSixteenths;

    Priority(int heapSixteenths) {
      this.heapSixteenths = heapSixteenths;
    }
  }

  private record Account(Priority priority, MemoryBudget budget) {}

  /** Under pressure, state that only saves work shrinks to this fraction of its limit. */
  public static final int PRESSURE_DIVISOR = 4;

  private final long heapBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  private final List<Account> accounts = new CopyOnWriteArrayList<>();
  private final List<Runnable> gauges = new CopyOnWriteArrayList<>();
  private final AtomicBoolean hasNewRefusal = new AtomicBoolean();
  private volatile boolean hasRecentRefusal;

  public NodeMemory(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Returns a budget for the heap of this JVM. */
  public static NodeMemory createDefault() {
    return new NodeMemory(Runtime.getRuntime().maxMemory());
  }

  /**
   * Opens an account for the lifetime of the node. {@code maxBytes} is its share, which leaves room
   * to the other accounts of its priority.
   */
  public MemoryBudget openAccount(Priority priority, long maxBytes) {
    var budget = new MemoryBudget(maxBytes, this, priority);
    accounts.add(new Account(priority, budget));
    return budget;
  }

  /**
   * Charges state that cannot be refused, and that is cheaper to measure than to track. {@code
   * measureBytes} runs in {@link #updateGauges}, and should first shrink what it can if the node
   * {@link #isUnderPressure}.
   */
  public void addGauge(LongSupplier measureBytes) {
    MemoryBudget budget = openAccount(Priority.STATE, heapBytes);
    gauges.add(() -> budget.setUsedBytes(measureBytes.getAsLong()));
  }

  /** Call it about twice a second, on the owner thread. */
  public void updateGauges() {
    hasRecentRefusal = hasNewRefusal.getAndSet(false);
    gauges.forEach(Runnable::run);
  }

  /** Returns whether the total has lately refused a request, or leaves none any room. */
  public boolean isUnderPressure() {
    return hasRecentRefusal || getFreeBytes(Priority.REQUEST) < 0;
  }

  /**
   * Returns the limit of state that only saves work, given its {@code limitBytes} without pressure.
   */
  public long adjustLimit(long limitBytes) {
    return isUnderPressure() ? limitBytes / PRESSURE_DIVISOR : limitBytes;
  }

  /** Closes all accounts but those of the HTTP server, which outlives a node that rejoins. */
  public void closeNodeAccounts() {
    List<Account> closed =
        accounts.stream().filter(account -> account.priority() != Priority.HTTP_REQUEST).toList();
    closed.forEach(account -> account.budget().setUsedBytes(0));
    accounts.removeAll(closed);
    gauges.clear();
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCeilingBytes(Priority priority) {
    return heapBytes / 16 * priority.heapSixteenths;
  }

  /** Returns the room below the ceiling of {@code priority}, which is negative above it. */
  public long getFreeBytes(Priority priority) {
    return getCeilingBytes(priority) - usedBytes.get();
  }

  boolean tryAddBytes(long byteCount, Priority priority) {
    long maxUsedBytes = getCeilingBytes(priority) - byteCount;
    if (usedBytes.getAndUpdate(bytes -> bytes <= maxUsedBytes ? bytes + byteCount : bytes)
        <= maxUsedBytes) {
      return true;
    }
    if (priority != Priority.CACHE) {
      hasNewRefusal.set(true);
    }
    return false;
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
