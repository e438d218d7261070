package dev.coppice.server.cell;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.raft.ClockDrift;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.runtime.CacheBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The points that recently moved from one of this replica's leaves to any other leaf. Moves within
 * the cell count too, because a handoff may separate the two leaves while a query follows the
 * point.
 *
 * <p>A query can read the new leaf before the insertion and the old one after the removal. Only a
 * removal after the query's start can cause that, so the log is local and timed by the local clock.
 * It is complete since its <em>horizon</em>; a query that started earlier starts again. A restart,
 * a snapshot or an eviction just moves the horizon. A handoff carries the records along, because a
 * query over many cells would otherwise never finish during a series of handoffs.
 *
 * <p>The owner thread writes the log, and any thread may read it.
 */
public final class DepartureLog {
  private static final long RETENTION_NANOS = SECONDS.toNanos(5);
  private static final int MAX_RECORD_COUNT = 20_000;

  /** Limits the vectors that a handoff carries to 256 KiB. */
  private static final int MAX_TRANSFERRED_COMPONENT_COUNT = 1 << 16;

  public record TimedDeparture(long timeNanos, Departure departure) {}

  private final CacheBudget budget;
  private final Deque<TimedDeparture> records = new ArrayDeque<>();
  private volatile long horizonNanos;

  /** Lets most reads skip the lock. */
  private volatile long lastRecordNanos = Long.MIN_VALUE;

  public DepartureLog(long nowNanos, CacheBudget budget) {
    horizonNanos = nowNanos;
    this.budget = budget;
  }

  public void add(Departure departure, long nowNanos) {
    appendRecord(departure, nowNanos);
    chargeRecord(departure, nowNanos);
  }

  private void chargeRecord(Departure departure, long timeNanos) {
    budget.chargeEntry(departure.getBytes(), () -> dropRecordsUntil(timeNanos));
  }

  synchronized void dropRecordsUntil(long timeNanos) {
    while (!records.isEmpty() && records.element().timeNanos() <= timeNanos) {
      dropOldestRecord();
    }
  }

  private void dropOldestRecord() {
    horizonNanos = Math.max(horizonNanos, records.remove().timeNanos() + 1);
  }

  private synchronized void appendRecord(Departure departure, long nowNanos) {
    lastRecordNanos = Math.max(lastRecordNanos, nowNanos);
    records.add(new TimedDeparture(nowNanos, departure));
    while (records.size() > MAX_RECORD_COUNT
        || nowNanos - records.element().timeNanos() > RETENTION_NANOS) {
      dropOldestRecord();
    }
  }

  /** Returns the newest records, for the recipient of leaves that this cell has sealed. */
  public synchronized DepartureHistory createHistory(long nowNanos) {
    var departures = new ArrayList<Departure>();
    var ageNanos = new LongArrayList();
    long sinceNanos = Math.max(horizonNanos, nowNanos - RETENTION_NANOS);
    int componentCount = 0;
    for (TimedDeparture timed : records.reversed()) {
      componentCount += 2 * timed.departure().oldVector().length;
      if (timed.timeNanos() < sinceNanos || componentCount > MAX_TRANSFERRED_COMPONENT_COUNT) {
        sinceNanos = Math.max(sinceNanos, timed.timeNanos() + 1);
        break;
      }
      departures.add(timed.departure());
      ageNanos.add(nowNanos - timed.timeNanos());
    }
    return new DepartureHistory(departures, ageNanos.toLongArray(), nowNanos - sinceNanos);
  }

  /**
   * Takes over the records of acquired leaves. The transit time makes each record and the horizon
   * seem later than they were, which is safe.
   *
   * @param history null in a log entry of release 0.1.0
   * @param hadLeaves whether the cell's own horizon still applies
   */
  void importHistory(@Nullable DepartureHistory history, boolean hadLeaves, long nowNanos) {
    if (history == null) {
      horizonNanos = nowNanos;
      return;
    }
    var imported = new ArrayList<TimedDeparture>();
    for (int index = 0; index < history.ageNanos().length; index++) {
      imported.add(
          new TimedDeparture(
              convertAge(history.ageNanos()[index], nowNanos), history.departures().get(index)));
    }
    mergeRecords(imported, convertAge(history.coveredNanos(), nowNanos), hadLeaves);
    imported.forEach(timed -> chargeRecord(timed.departure(), timed.timeNanos()));
  }

  private synchronized void mergeRecords(
      List<TimedDeparture> imported, long donorHorizonNanos, boolean hadLeaves) {
    horizonNanos = hadLeaves ? Math.max(horizonNanos, donorHorizonNanos) : donorHorizonNanos;
    var merged = new ArrayList<>(records);
    merged.addAll(imported);
    merged.sort(Comparator.comparingLong(TimedDeparture::timeNanos));
    records.clear();
    merged.forEach(timed -> appendRecord(timed.departure(), timed.timeNanos()));
  }

  private static long convertAge(long ageNanos, long nowNanos) {
    return nowNanos - ClockDrift.computeMinNanos(ageNanos);
  }

  public long getHorizonNanos() {
    return horizonNanos;
  }

  /** Returns the departures since {@code sinceNanos} whose two vectors lie in the closed ball. */
  public List<TimedDeparture> findInBall(long sinceNanos, float[] center, double squaredRadius) {
    return lastRecordNanos < sinceNanos
        ? List.of()
        : filterRecords(sinceNanos, center, squaredRadius);
  }

  private synchronized List<TimedDeparture> filterRecords(
      long sinceNanos, float[] center, double squaredRadius) {
    var departures = new ArrayList<TimedDeparture>();
    for (TimedDeparture timed : records.reversed()) {
      if (timed.timeNanos() < sinceNanos) {
        break;
      }
      if (timed.departure().isInBall(center, squaredRadius)) {
        departures.add(timed);
      }
    }
    return departures;
  }
}
