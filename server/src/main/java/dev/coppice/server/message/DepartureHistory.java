package dev.coppice.server.message;

import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A donor's recent departures, which move with its leaves.
 *
 * @param ageNanos unused
 * @param coveredNanos unused
 * @param isCompleteSinceStage {@code departures} has all that the donor applied after it sent
 *     {@code Stage}
 * @param directoryCursor if not null, {@code departures} also has all that were committed after the
 *     directory's leader issued this cursor
 */
public record DepartureHistory(
    List<Departure> departures,
    long[] ageNanos,
    long coveredNanos,
    @Added boolean isCompleteSinceStage,
    @Added @Nullable DepartureCursor directoryCursor) {
  /** Returns a history that covers nothing before the activation. */
  public static DepartureHistory createEmpty() {
    return new DepartureHistory(List.of(), new long[0], 0, false, null);
  }

  /** Returns the history of all {@code departures} since {@code Stage}. */
  public static DepartureHistory createComplete(
      List<Departure> departures, @Nullable DepartureCursor directoryCursor) {
    return new DepartureHistory(departures, new long[0], 0, true, directoryCursor);
  }
}
