package dev.coppice.protocol.net;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the direct memory of the unsent replies of a set of connections. Above the limit, the
 * connection with the most is closed, so a slow reader cannot starve the others. Thread-safe.
 */
final class OutputBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Set<Account> accounts = new HashSet<>();

  OutputBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** {@code onEvicted} runs on any thread, and must release the connection's buffers. */
  synchronized Account openAccount(Runnable onEvicted) {
    var account = new Account(onEvicted);
    accounts.add(account);
    return account;
  }

  /** An account stays if the others hold little, so that a reply of any size can be sent. */
  private synchronized void evictExcess() {
    while (usedBytes.get() > limitBytes) {
      Account largest =
          accounts.stream().max(Comparator.comparingLong(Account::getBytes)).orElse(null);
      if (largest == null || usedBytes.get() - largest.getBytes() < limitBytes / 8) {
        return;
      }
      largest.close();
      largest.onEvicted.run();
    }
  }

  /** The share of one connection. */
  final class Account {
    private final Runnable onEvicted;
    private long bytes;
    private volatile boolean isClosed;

    private Account(Runnable onEvicted) {
      this.onEvicted = onEvicted;
    }

    boolean isClosed() {
      return isClosed;
    }

    /** Returns whether the budget has room for work that can wait, even if its buffers double. */
    boolean hasAmpleRoom() {
      return usedBytes.get() < limitBytes / 3;
    }

    /** Charges {@code byteCount}, or releases it if it is negative. */
    void addBytes(long byteCount) {
      synchronized (this) {
        if (isClosed) {
          return;
        }
        bytes += byteCount;
        usedBytes.addAndGet(byteCount);
      }
      if (byteCount > 0 && usedBytes.get() > limitBytes) {
        evictExcess();
      }
    }

    void close() {
      synchronized (this) {
        isClosed = true;
        usedBytes.addAndGet(-bytes);
        bytes = 0;
      }
      synchronized (OutputBudget.this) {
        accounts.remove(this);
      }
    }

    private synchronized long getBytes() {
      return bytes;
    }
  }
}
