package dev.coppice.server.runtime;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureWindow;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Orders the departures that one run of a node applies, and finds those that follow the start of
 * another node's query. The owner thread writes it, and any thread may read it.
 *
 * <p>Each value exceeds all earlier ones, whatever the clock does. The counter also skips ahead to
 * the monotonic time, so that a value tells the approximate age of its record.
 */
public final class DepartureCounter {
  /**
   * This node's reports to one leader of the directory.
   *
   * @param latestCursor the directory's cursor in the last reply
   * @param localCursors this node's cursor before each report, by the value in the reply
   */
  private record Reports(DepartureCursor latestCursor, CursorHistory localCursors) {}

  private final Scheduler scheduler;
  private volatile DepartureCursor cursor;
  private volatile @Nullable Reports reports;

  public DepartureCounter(Scheduler scheduler) {
    this.scheduler = scheduler;
    cursor = new DepartureCursor(scheduler.getRandom().nextLong(), 0);
  }

  /** Returns the cursor with the highest value so far. */
  public DepartureCursor getCursor() {
    return cursor;
  }

  /** Returns a cursor with a new value. */
  public DepartureCursor advanceCursor() {
    DepartureCursor previous = cursor;
    var next =
        new DepartureCursor(previous.runId(), Math.max(previous.value() + 1, scheduler.nanoTime()));
    cursor = next;
    return next;
  }

  /** Returns the last cursor that the directory's leader has sent to this node, if any. */
  public @Nullable DepartureCursor getDirectoryCursor() {
    Reports current = reports;
    return current == null ? null : current.latestCursor();
  }

  /**
   * Records that the directory's leader issued {@code directoryCursor} after this node had read
   * {@code localCursor}. A query that starts with that or a later cursor of the leader therefore
   * follows {@code localCursor}, even if its coordinator has never heard from this node.
   */
  public void recordReport(DepartureCursor localCursor, DepartureCursor directoryCursor) {
    Reports previous = reports;
    CursorHistory localCursors =
        previous != null && previous.latestCursor().runId() == directoryCursor.runId()
            ? previous.localCursors()
            : new CursorHistory();
    localCursors.addCursor(directoryCursor.value(), localCursor);
    reports = new Reports(directoryCursor, localCursors);
  }

  /** Returns the highest value that {@code window} proves to precede its query, if any. */
  public OptionalLong findValueBefore(DepartureWindow window) {
    long value =
        Math.max(
            getValue(window.nodeCursor()), getValue(translateCursor(window.directoryCursor())));
    return value < 0 ? OptionalLong.empty() : OptionalLong.of(value);
  }

  /** Returns an early cursor that the directory's leader issued after {@code value}, if any. */
  public @Nullable DepartureCursor findDirectoryCursorAfter(long value) {
    Reports current = reports;
    if (current == null) {
      return null;
    }
    OptionalLong directoryValue = current.localCursors().findLogicalTime(value);
    return directoryValue.isEmpty()
        ? null
        : new DepartureCursor(current.latestCursor().runId(), directoryValue.getAsLong());
  }

  /** Returns -1 unless {@code candidate} is a cursor of this counter. */
  private long getValue(@Nullable DepartureCursor candidate) {
    return candidate != null && candidate.runId() == cursor.runId() ? candidate.value() : -1;
  }

  private @Nullable DepartureCursor translateCursor(@Nullable DepartureCursor directoryCursor) {
    Reports current = reports;
    return directoryCursor != null
            && current != null
            && current.latestCursor().runId() == directoryCursor.runId()
        ? current.localCursors().findCursor(directoryCursor.value())
        : null;
  }
}
