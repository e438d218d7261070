package dev.coppice.server.departure;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.runtime.CacheBudget;
import dev.coppice.server.runtime.DepartureCounter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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

  /** A charge outlives its records, so several share one. Each costs the garbage collector time. */
  private static final int MIN_CHARGE_BYTES = 8 << 10;

  private static final int RECORD_OVERHEAD_BYTES = 120;

  /** Limits the size of a handoff's {@code Activate} entry. */
  private static final int MAX_HISTORY_BYTES = 256 << 10;

  /** A departure, and the value of the node's counter with which this replica applied it. */
  public record NumberedDeparture(long value, Departure departure) {}

  /**
   * The horizon of the leaves of the last handoff. It does not apply to a query that started with
   * {@code directoryCursor} or a later one, because the donor's history reached back that far.
   */
  private record HandoffHorizon(long value, @Nullable DepartureCursor directoryCursor) {}

  private final DepartureCounter counter;
  private final CacheBudget budget;
  private final Deque<NumberedDeparture> records = new ArrayDeque<>();

  /** The horizon that this copy's creation and its dropped records set. */
  private volatile long horizon;

  private volatile HandoffHorizon handoffHorizon = new HandoffHorizon(0, null);

  /** Lets most reads skip the lock. */
  private volatile long lastRecordValue;

  /** A value that was issued after the last {@code Stage} entry had been committed. */
  private long stageValue;

  private long unchargedBytes;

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
    unchargedBytes += departure.getBytes() + RECORD_OVERHEAD_BYTES;
    if (unchargedBytes >= MIN_CHARGE_BYTES) {
      budget.chargeEntry(unchargedBytes, () -> dropRecordsUntil(value));
      unchargedBytes = 0;
    }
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
      horizon = Math.max(horizon, records.remove().value());
    }
  }

  /**
   * Returns the newest departures for a handoff's recipient, or an empty history if they do not
   * reach back to {@code stageSentValue}, the value of the counter before the donor sent {@code
   * Stage}.
   */
  public synchronized DepartureHistory createHistory(long stageSentValue) {
    var departures = new ArrayList<Departure>();
    long historyHorizon = horizon;
    long byteCount = 0;
    for (NumberedDeparture numbered : records.reversed()) {
      byteCount += numbered.departure().getBytes();
      if (byteCount > MAX_HISTORY_BYTES) {
        historyHorizon = Math.max(historyHorizon, numbered.value());
        break;
      }
      departures.add(numbered.departure());
    }
    return Math.max(historyHorizon, handoffHorizon.value()) <= stageSentValue
        ? DepartureHistory.createComplete(
            List.copyOf(departures.reversed()), findDirectoryCursor(historyHorizon))
        : DepartureHistory.createEmpty();
  }

  /**
   * Returns a cursor of the directory that follows {@code value} and the last handoff's horizon.
   */
  private @Nullable DepartureCursor findDirectoryCursor(long value) {
    DepartureCursor ownCursor = counter.findDirectoryCursorAfter(value);
    DepartureCursor inheritedCursor = handoffHorizon.directoryCursor();
    if (ownCursor != null
        && inheritedCursor != null
        && ownCursor.runId() == inheritedCursor.runId()) {
      return ownCursor.isAtLeast(inheritedCursor) ? ownCursor : inheritedCursor;
    }
    return counter.findDirectoryCursorAfter(Math.max(value, handoffHorizon.value()));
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
   * @param hadLeaves whether the cell's earlier horizons still apply
   */
  public void importHistory(@Nullable DepartureHistory history, boolean hadLeaves) {
    horizon = hadLeaves ? Math.max(horizon, handoffHorizon.value()) : 0;
    if (history != null && history.isCompleteSinceStage()) {
      handoffHorizon = new HandoffHorizon(stageValue, history.directoryCursor());
      history.departures().forEach(this::addDeparture);
    } else {
      handoffHorizon = new HandoffHorizon(counter.advanceCursor().value(), null);
    }
  }

  /** Returns the horizon for a query that started with {@code directoryCursor}. */
  public long getHorizon(@Nullable DepartureCursor directoryCursor) {
    // An import folds this into the other horizon before it replaces it, so it is read first.
    HandoffHorizon handoff = handoffHorizon;
    DepartureCursor minCursor = handoff.directoryCursor();
    return directoryCursor != null && minCursor != null && directoryCursor.isAtLeast(minCursor)
        ? horizon
        : Math.max(horizon, handoff.value());
  }

  /** Returns the departures above {@code sinceValue} whose two vectors lie in the closed ball. */
  public List<NumberedDeparture> findInBall(long sinceValue, float[] center, double squaredRadius) {
    return lastRecordValue <= sinceValue
        ? List.of()
        : filterRecords(sinceValue, center, squaredRadius);
  }

  private synchronized List<NumberedDeparture> filterRecords(
      long sinceValue, float[] center, double squaredRadius) {
    var matches = new ArrayList<NumberedDeparture>();
    for (NumberedDeparture numbered : records.reversed()) {
      if (numbered.value() <= sinceValue) {
        break;
      }
      if (numbered.departure().isInBall(center, squaredRadius)) {
        matches.add(numbered);
      }
    }
    return matches;
  }
}
