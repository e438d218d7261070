package dev.coppice.simulation;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Named event counts, which show the code paths that runs have reached. */
record Coverage(Map<String, Long> counts) {
  Coverage() {
    this(new HashMap<>());
  }

  long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  void increment(String name) {
    add(name, 1);
  }

  /** Increments the counter {@code <prefix>_<constant in lower case>}. */
  void increment(String prefix, Enum<?> constant) {
    increment(prefix + "_" + constant.name().toLowerCase(Locale.ROOT));
  }

  void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  void addAll(Coverage other) {
    other.counts.forEach(this::add);
  }
}
