package dev.coppice.bench.history;

import dev.coppice.bench.history.HistoryEvent.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Determines when requests must succeed. A cluster of at least three nodes keeps every majority
 * while at most one node is impaired; otherwise a client cannot know which groups are healthy.
 */
final class FaultTimeline {
  /** How long after an outage errors are accepted, while nodes forget that a group was down. */
  static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

  private record Outage(long startNanos, long endNanos) {}

  private final List<Outage> outages = new ArrayList<>();

  /** Takes faults whose times may differ from those of a request by {@code skewNanos}. */
  FaultTimeline(List<Fault> faults, long skewNanos) {
    for (int index = 0; index < faults.size(); index++) {
      Fault first = faults.get(index);
      for (Fault second : faults.subList(index, faults.size())) {
        long startNanos = Math.max(first.startNanos(), second.startNanos()) - skewNanos;
        long endNanos = Math.min(first.endNanos(), second.endNanos()) + skewNanos;
        if (startNanos <= endNanos
            && Stream.concat(first.nodes().stream(), second.nodes().stream()).distinct().count()
                > 1) {
          outages.add(new Outage(startNanos, endNanos + RECOVERY_TIME.toNanos()));
        }
      }
    }
  }

  /** Returns whether a group may have lacked its majority during {@code request}. */
  boolean isInOutage(HistoryEvent request) {
    return outages.stream()
        .anyMatch(
            outage ->
                outage.startNanos <= request.endNanos() && request.startNanos() <= outage.endNanos);
  }
}
