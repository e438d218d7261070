package dev.coppice.simulation;

import java.util.Map;
import java.util.TreeMap;

/** Named event counts, which show the code paths that runs have reached. */
record Coverage(Map<String, Long> counts) {
  Coverage() {
    this(new TreeMap<>());
  }

  void increment(String name) {
    add(name, 1);
  }

  void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  void addAll(Coverage other) {
    other.counts.forEach(this::add);
  }
}
