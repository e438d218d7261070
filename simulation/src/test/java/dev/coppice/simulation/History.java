package dev.coppice.simulation;

import dev.coppice.bench.history.CheckedPayloads;
import dev.coppice.bench.history.HistoryChecker;
import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.bench.history.HistoryReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** What the clients sent and received, on the global virtual clock. */
final class History {
  private final List<HistoryEvent> events = new ArrayList<>();

  /** Whether the clients write and read {@link CheckedPayloads}. */
  final boolean hasPayloads;

  History(boolean hasPayloads) {
    this.hasPayloads = hasPayloads;
  }

  List<PayloadUpdate> getPayloadUpdates() {
    return events.stream()
        .filter(PayloadUpdate.class::isInstance)
        .map(PayloadUpdate.class::cast)
        .toList();
  }

  void add(HistoryEvent event) {
    events.add(event);
  }

  List<WriteRequest> getWrites() {
    return events.stream()
        .filter(WriteRequest.class::isInstance)
        .map(WriteRequest.class::cast)
        .toList();
  }

  /** Requires that {@code write} never takes effect, whatever its client was told. */
  void markRefused(WriteRequest write) {
    events.set(
        events.lastIndexOf(write),
        new WriteRequest(
            write.startNanos(),
            write.endNanos(),
            write.client(),
            write.ids(),
            write.vectors(),
            write.ids(),
            new long[0],
            write.error()));
  }

  /** Bounds the latency of each request, except writes that queued with another to the same id. */
  void checkLatency(long maxLatencyNanos) {
    for (HistoryEvent event : events) {
      boolean isSlow =
          switch (event) {
            case Search search -> search.endNanos() - search.startNanos() > maxLatencyNanos;
            case Get get -> get.endNanos() - get.startNanos() > maxLatencyNanos;
            case WriteRequest write ->
                write.endNanos() - write.startNanos() > maxLatencyNanos && !isContended(write);
            default -> false;
          };
      if (isSlow) {
        throw new AssertionError("%s exceeds maxLatencyNanos=%d".formatted(event, maxLatencyNanos));
      }
    }
  }

  private boolean isContended(WriteRequest write) {
    return events.stream()
        .anyMatch(
            event ->
                event instanceof WriteRequest other
                    && !other.equals(write)
                    && other.startNanos() < write.endNanos()
                    && write.startNanos() < other.endNanos()
                    && Arrays.stream(other.ids())
                        .anyMatch(id -> Arrays.stream(write.ids()).anyMatch(each -> each == id)));
  }

  /**
   * Checks every answer and counts the requests. Call it when no write is pending.
   *
   * @throws AssertionError if the writes cannot explain an answer
   */
  void checkEvents(Coverage coverage) {
    HistoryReport report = HistoryChecker.checkEvents(events);
    if (!report.violations().isEmpty()) {
      throw new AssertionError(report.violations().getFirst().toString());
    }
    report.counts().forEach((name, count) -> coverage.add("client_" + name, count));
  }
}
