package dev.coppice.server.query;

import dev.coppice.server.cell.DepartureLog;
import dev.coppice.server.cell.DepartureLog.TimedDeparture;
import dev.coppice.server.message.Departure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The departures that one scan reply reports, and the time since which they are complete. */
final class ReplyDepartures {
  /**
   * A quarter of a frame. Beyond it the oldest records go, which a query is least likely to need.
   */
  static final int MAX_BYTES = 16 << 20;

  private final List<TimedDeparture> records = new ArrayList<>(0);
  private long coveredSinceNanos;

  /** Starts with the earliest time that the request asks for. */
  ReplyDepartures(long sinceNanos) {
    coveredSinceNanos = sinceNanos;
  }

  void addFromLog(DepartureLog log, float[] center, double squaredRadius) {
    records.addAll(log.findInBall(coveredSinceNanos, center, squaredRadius));
    // The horizon is read last, because the owner thread may drop records at any time.
    coveredSinceNanos = Math.max(coveredSinceNanos, log.getHorizonNanos());
    int maxCount = records.isEmpty() ? 0 : MAX_BYTES / records.getFirst().departure().getBytes();
    if (records.size() > maxCount) {
      records.sort(Comparator.comparingLong(TimedDeparture::timeNanos).reversed());
      coveredSinceNanos = Math.max(coveredSinceNanos, records.get(maxCount).timeNanos() + 1);
      records.subList(maxCount, records.size()).clear();
    }
  }

  List<Departure> toList() {
    return records.isEmpty() ? List.of() : records.stream().map(TimedDeparture::departure).toList();
  }

  long getCoveredSinceNanos() {
    return coveredSinceNanos;
  }
}
