package dev.coppice.server.message;

import dev.coppice.protocol.codec.Added;
import java.util.List;

/**
 * A donor's recent departures, which move with its leaves.
 *
 * @param ageNanos read only by release 0.6.0, which requires an age for each of {@code departures}
 * @param coveredNanos read only by release 0.6.0; 0 starts its horizon at the activation
 * @param isCompleteSinceStage {@code departures} has all that the donor applied after it sent
 *     {@code Stage}; false below feature level 4
 */
public record DepartureHistory(
    List<Departure> departures,
    long[] ageNanos,
    long coveredNanos,
    @Added boolean isCompleteSinceStage) {
  /** Returns a history that covers nothing before the activation. Every release can read it. */
  public static DepartureHistory createEmpty() {
    return new DepartureHistory(List.of(), new long[0], 0, false);
  }

  /**
   * Returns the history of all {@code departures} since {@code Stage}. It needs feature level 4.
   */
  public static DepartureHistory createComplete(List<Departure> departures) {
    return new DepartureHistory(departures, new long[0], 0, true);
  }
}
