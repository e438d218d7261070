package dev.coppice.bench.history;

import java.util.function.Consumer;

/**
 * The events that were timed with one clock, roughly in the order of their ends. {@code
 * events::forEach} makes one from a list.
 */
@FunctionalInterface
public interface History {
  /** Passes each event to {@code consumer}. Every call gives the same events. */
  void readEvents(Consumer<HistoryEvent> consumer);
}
