package dev.coppice.bench.history;

/** An event that contradicts a promise. The interval is that of the event. */
public record Violation(Promise promise, long startNanos, long endNanos, String description) {
  static Violation create(Promise promise, HistoryEvent event, String description) {
    return new Violation(promise, event.startNanos(), event.endNanos(), description);
  }
}
