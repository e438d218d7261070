package dev.coppice.protocol.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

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

  private final long heapBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();
  private final List<Account> accounts = new CopyOnWriteArrayList<>();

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

  /** Closes all accounts but those of the HTTP server, which outlives a node that rejoins. */
  public void closeNodeAccounts() {
    List<Account> closed =
        accounts.stream().filter(account -> account.priority() != Priority.HTTP_REQUEST).toList();
    closed.forEach(account -> account.budget().setUsedBytes(0));
    accounts.removeAll(closed);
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

  /** Returns how often the total has refused memory to anything but a cache. */
  public long getRefusalCount() {
    return refusalCount.get();
  }

  boolean tryAddBytes(long byteCount, Priority priority) {
    long maxUsedBytes = getCeilingBytes(priority) - byteCount;
    if (usedBytes.getAndUpdate(bytes -> bytes <= maxUsedBytes ? bytes + byteCount : bytes)
        <= maxUsedBytes) {
      return true;
    }
    if (priority != Priority.CACHE) {
      refusalCount.incrementAndGet();
    }
    return false;
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
