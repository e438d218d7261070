package dev.coppice.server.runtime;

import dev.coppice.protocol.net.NodeMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that all replicas of a node hold for one kind of entry that may be dropped. Above
 * the limit, the oldest entries are evicted. An entry that its holder has dropped stays charged
 * until its turn comes. Thread-safe.
 */
public final class CacheBudget {
  /** Covers the objects of one entry, and its charge. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private record Charge(long bytes, Runnable evictEntry) {}

  private final long maxBytes;
  private final Deque<Charge> charges = new ArrayDeque<>();
  private long limitBytes;
  private long chargedBytes;

  public CacheBudget(long maxBytes) {
    this.maxBytes = maxBytes;
    limitBytes = maxBytes;
  }

  /** Returns a budget that is charged to {@code memory}, and shrinks under its pressure. */
  public static CacheBudget create(long maxBytes, NodeMemory memory) {
    var budget = new CacheBudget(maxBytes);
    memory.addGauge(() -> budget.adjustSize(memory));
    return budget;
  }

  private long adjustSize(NodeMemory memory) {
    synchronized (this) {
      limitBytes = memory.adjustLimit(maxBytes);
    }
    evictExcess();
    synchronized (this) {
      return chargedBytes;
    }
  }

  /**
   * Charges an entry that its holder has already stored. The caller must hold no lock, because this
   * runs the {@code evictEntry} of other holders.
   */
  public void chargeEntry(long payloadBytes, Runnable evictEntry) {
    synchronized (this) {
      charges.add(new Charge(payloadBytes + ENTRY_OVERHEAD_BYTES, evictEntry));
      chargedBytes += charges.getLast().bytes();
    }
    evictExcess();
  }

  private void evictExcess() {
    for (Charge charge; (charge = takeExcessCharge()) != null; ) {
      charge.evictEntry().run();
    }
  }

  private synchronized @Nullable Charge takeExcessCharge() {
    if (chargedBytes <= limitBytes) {
      return null;
    }
    chargedBytes -= charges.element().bytes();
    return charges.remove();
  }
}
