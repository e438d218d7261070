package dev.coppice.server.departure;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.runtime.CacheBudget;
import dev.coppice.server.runtime.DepartureCounter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The points that recently moved from one of this replica's leaves to any other leaf. Moves within
 * the cell count too, because a handoff may separate the two leaves while a query follows the
 * point.
 *
 * <p>A query can read the new leaf before the insertion and the old one after the removal. Only a
 * removal after the query's start can cause that, so the log is local, and ordered by the node's
 * {@link DepartureCounter}. It has every departure above its <em>horizon</em>; a query without a
 * cursor from after the horizon starts again. A new copy of the cell or a dropped record advances
 * the horizon. A handoff carries the records along, because a query over many cells would otherwise
 * never finish during a series of handoffs.
 *
 * <p>The owner thread writes the log, and any thread may read it.
 */
public final class DepartureLog {
  /** In values of the counter. It only saves heap: a dropped record can cause only a restart. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(5);

  private static final int MAX_RECORD_COUNT = 20_000;

  /** Limits the size of a handoff's {@code Activate} entry. */
  private static final int MAX_HISTORY_BYTES = 256 << 10;

  /** A departure, and the value of the node's counter with which this replica applied it. */
  public record NumberedDeparture(long value, Departure departure) {}

  private final DepartureCounter counter;
  private final CacheBudget budget;
  private final Deque<NumberedDeparture> records = new ArrayDeque<>();
  private volatile long horizon;

  /** Lets most reads skip the lock. */
  private volatile long lastRecordValue;

  /** A value that was issued after the last {@code Stage} entry had been committed. */
  private long stageValue;

  public DepartureLog(DepartureCounter counter, CacheBudget budget) {
    this.counter = counter;
    this.budget = budget;
    horizon = counter.advanceCursor().value();
    stageValue = horizon;
  }

  /** Call it before any scan can see the removal. */
  public void addDeparture(Departure departure) {
    long value = counter.advanceCursor().value();
    appendRecord(new NumberedDeparture(value, departure));
    budget.chargeEntry(departure.getBytes(), () -> dropRecordsUntil(value));
  }

  private synchronized void appendRecord(NumberedDeparture added) {
    lastRecordValue = added.value();
    records.add(added);
    dropRecordsUntil(
        records.size() > MAX_RECORD_COUNT
            ? records.element().value()
            : added.value() - RETENTION_NANOS);
  }

  public void dropAllRecords() {
    dropRecordsUntil(Long.MAX_VALUE);
  }

  private synchronized void dropRecordsUntil(long maxValue) {
    while (!records.isEmpty() && records.element().value() <= maxValue) {
      advanceHorizon(records.remove().value());
    }
  }

  private synchronized void advanceHorizon(long value) {
    horizon = Math.max(horizon, value);
  }

  /**
   * Returns the departures above {@code sinceValue} for a handoff's recipient, or an empty history
   * if some were dropped or they are too many.
   *
   * @param sinceValue the value of the counter before the donor sent {@code Stage}
   */
  public synchronized DepartureHistory createHistory(long sinceValue) {
    List<Departure> departures =
        filterRecords(sinceValue, _ -> true).reversed().stream()
            .map(NumberedDeparture::departure)
            .toList();
    return horizon <= sinceValue
            && departures.stream().mapToLong(Departure::getBytes).sum() <= MAX_HISTORY_BYTES
        ? DepartureHistory.createComplete(departures)
        : DepartureHistory.createEmpty();
  }

  /** Notes that this replica has applied a {@code Stage} entry. */
  public void recordStage() {
    stageValue = counter.advanceCursor().value();
  }

  /**
   * Takes over the departures of the leaves that a handoff activates. They count as new, because
   * the donor's values mean nothing here. A departure that is committed after this replica has
   * applied {@code Stage} follows the donor's sending of it, so a complete history contains it.
   *
   * @param history null in a log entry of release 0.1.0
   */
  public void importHistory(@Nullable DepartureHistory history) {
    if (history != null && history.isCompleteSinceStage()) {
      advanceHorizon(stageValue);
      history.departures().forEach(this::addDeparture);
    } else {
      advanceHorizon(counter.advanceCursor().value());
    }
  }

  public long getHorizon() {
    return horizon;
  }

  /** Returns the departures above {@code sinceValue} whose two vectors lie in the closed ball. */
  public List<NumberedDeparture> findInBall(long sinceValue, float[] center, double squaredRadius) {
    return lastRecordValue <= sinceValue
        ? List.of()
        : filterRecords(sinceValue, departure -> departure.isInBall(center, squaredRadius));
  }

  /** Returns the matching records above {@code sinceValue}, newest first. */
  private synchronized List<NumberedDeparture> filterRecords(
      long sinceValue, Predicate<Departure> isMatch) {
    var matches = new ArrayList<NumberedDeparture>();
    for (NumberedDeparture numbered : records.reversed()) {
      if (numbered.value() <= sinceValue) {
        break;
      }
      if (isMatch.test(numbered.departure())) {
        matches.add(numbered);
      }
    }
    return matches;
  }
}
