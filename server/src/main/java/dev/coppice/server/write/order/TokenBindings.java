package dev.coppice.server.write.order;

import dev.coppice.protocol.cluster.NameBinding;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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

  private final WriteCounter counter;
  private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();

  TokenBindings(WriteCounter counter) {
    this.counter = counter;
  }

  void recordBinding(NameBinding binding, long recoveryVersion) {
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

  /** Returns whether {@code name} has stood for the collection ever since {@code tokenCounter}. */
  boolean isBoundSince(String name, int collectionId, long tokenCounter) {
    Entry entry = entriesByName.get(name);
    return entry != null
        && entry.binding().collectionId() == collectionId
        && entry.counter() < tokenCounter;
  }
}
