package dev.coppice.server.write.order;

import dev.coppice.protocol.cluster.NameBinding;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * The collection that each name stands for, with the value of the node's write counter from which
 * on its HTTP tokens stand for that too. Thread-safe.
 */
final class TokenBindings {
  private record Entry(NameBinding binding, long recoveryVersion, long counter) {
    /** A repair can take the directory back to an earlier version. */
    boolean isReplacedBy(NameBinding other, long currentRecoveryVersion) {
      return other.version() > binding.version()
          || (currentRecoveryVersion != recoveryVersion && !other.equals(binding));
    }
  }

  private record LatestVersion(long recoveryVersion, long bindingVersion) {}

  private final WriteCounter counter;
  private final LongSupplier getRecoveryVersion;
  private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();
  private volatile LatestVersion latest = new LatestVersion(0, 0);

  TokenBindings(WriteCounter counter, LongSupplier getRecoveryVersion) {
    this.getRecoveryVersion = getRecoveryVersion;
    this.counter = counter;
  }

  synchronized void recordBinding(NameBinding binding) {
    long recoveryVersion = getRecoveryVersion.getAsLong();
    // A token that stands for the entry must already have its version.
    recordVersion(binding.isBound() ? binding.version() : 0, recoveryVersion);
    entriesByName.compute(
        binding.name(),
        (_, old) -> {
          if (old != null && !old.isReplacedBy(binding, recoveryVersion)) {
            return old;
          }
          return binding.isBound()
              ? new Entry(binding, recoveryVersion, counter.nextValue())
              : null;
        });
  }

  /** Returns the highest version that was recorded since the last repair, or 0. */
  long getLatestVersion() {
    LatestVersion current = latest;
    return current.recoveryVersion() == getRecoveryVersion.getAsLong()
        ? current.bindingVersion()
        : 0;
  }

  private void recordVersion(long bindingVersion, long recoveryVersion) {
    if (recoveryVersion != latest.recoveryVersion() || bindingVersion > latest.bindingVersion()) {
      latest = new LatestVersion(recoveryVersion, bindingVersion);
    }
  }

  /** Returns whether {@code name} has stood for the collection ever since {@code tokenCounter}. */
  boolean isBoundSince(String name, int collectionId, long tokenCounter) {
    Entry entry = entriesByName.get(name);
    return entry != null
        && entry.binding().collectionId() == collectionId
        && entry.counter() < tokenCounter;
  }
}
