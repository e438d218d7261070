package dev.coppice.server.cell;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.message.Departure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The points that recently moved from this replica's cell to another.
 *
 * <p>A query can read the new cell before the insertion and the old one after the removal. Only a
 * removal after the query's start can cause that, so the log is local and timed by the local clock.
 * It is complete since its <em>horizon</em>; a query that started earlier starts again. A restart,
 * a snapshot or a change of leaves just moves the horizon, so records are neither stored nor
 * copied.
 */
public final class DepartureLog {
  private static final long RETENTION_NANOS = SECONDS.toNanos(5);
  private static final int MAX_RECORD_COUNT = 20_000;

  private record TimedDeparture(long timeNanos, Departure departure) {}

  private final Deque<TimedDeparture> records = new ArrayDeque<>();
  private long horizonNanos;

  DepartureLog(long nowNanos) {
    horizonNanos = nowNanos;
  }

  void add(Departure departure, long nowNanos) {
    records.add(new TimedDeparture(nowNanos, departure));
    while (records.size() > MAX_RECORD_COUNT
        || nowNanos - records.element().timeNanos() > RETENTION_NANOS) {
      horizonNanos = records.remove().timeNanos() + 1;
    }
  }

  void reset(long nowNanos) {
    records.clear();
    horizonNanos = nowNanos;
  }

  public long getHorizonNanos() {
    return horizonNanos;
  }

  /** Returns the departures since {@code sinceNanos} whose two vectors lie in the closed ball. */
  public List<Departure> findInBall(long sinceNanos, float[] center, double squaredRadius) {
    if (records.isEmpty() || records.getLast().timeNanos() < sinceNanos) {
      return List.of();
    }
    var departures = new ArrayList<Departure>();
    for (TimedDeparture timed : records.reversed()) {
      if (timed.timeNanos() < sinceNanos) {
        break;
      }
      if (timed.departure().isInBall(center, squaredRadius)) {
        departures.add(timed.departure());
      }
    }
    return departures;
  }
}
