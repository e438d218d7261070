package dev.coppice.server.message;

import java.util.List;

/**
 * A donor's recent departures, which move with its leaves. Times are ages, because the clocks of
 * two nodes have different origins.
 *
 * @param ageNanos the age of each of {@code departures}
 * @param coveredNanos {@code departures} is complete up to this age
 */
public record DepartureHistory(List<Departure> departures, long[] ageNanos, long coveredNanos) {}
