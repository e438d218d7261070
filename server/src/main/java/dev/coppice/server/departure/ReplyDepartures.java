package dev.coppice.server.departure;

import static java.util.Objects.requireNonNull;

import dev.coppice.server.departure.DepartureLog.NumberedDeparture;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureWindow;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The departures that one scan reply reports, and whether they reach back to the query's start. */
public final class ReplyDepartures {
  /**
   * A quarter of a frame. Beyond it the oldest records go, which a query is least likely to need.
   */
  static final int MAX_BYTES = 16 << 20;

  /** Above every value of the counter, so that the reply carries no departure. */
  private static final long UNKNOWN_VALUE = Long.MAX_VALUE;

  private final List<NumberedDeparture> records = new ArrayList<>(0);
  private final long startValue;
  private final @Nullable DepartureCursor directoryCursor;

  /** The reply has every departure in the ball above this value. */
  private long horizon;

  private long byteCount;

  /** {@code startValue} is a value of the node's counter that precedes the query, if known. */
  ReplyDepartures(OptionalLong startValue, @Nullable DepartureCursor directoryCursor) {
    this.directoryCursor = directoryCursor;
    this.startValue = startValue.orElse(UNKNOWN_VALUE);
    horizon = this.startValue;
  }

  /** Starts the reply to {@code request}. */
  public static ReplyDepartures create(NodeContext context, ScanRequest request) {
    DepartureWindow window = requireNonNull(request.window());
    return new ReplyDepartures(
        context.caches().departureCounter().findValueBefore(window), window.directoryCursor());
  }

  /**
   * Adds the departures of a cell that are in the ball and qualify. Call it after the cell's scan.
   */
  public void addFromLog(
      DepartureLog log, float[] center, double squaredRadius, Predicate<Departure> qualifies) {
    for (NumberedDeparture numbered : log.findInBall(horizon, center, squaredRadius)) {
      if (qualifies.test(numbered.departure())) {
        records.add(numbered);
        byteCount += numbered.departure().getBytes();
      }
    }
    // The horizon is read last, because the owner thread may drop records at any time.
    horizon = Math.max(horizon, log.getHorizon(directoryCursor));
    if (byteCount > MAX_BYTES) {
      records.sort(Comparator.comparingLong(NumberedDeparture::value).reversed());
    }
    while (byteCount > MAX_BYTES) {
      NumberedDeparture oldest = records.removeLast();
      byteCount -= oldest.departure().getBytes();
      horizon = Math.max(horizon, oldest.value());
    }
  }

  public List<Departure> toList() {
    return records.isEmpty()
        ? List.of()
        : records.stream().map(NumberedDeparture::departure).toList();
  }

  /** Returns whether the reply has every departure in the ball since the query's start. */
  public boolean isComplete() {
    return startValue != UNKNOWN_VALUE && horizon == startValue;
  }
}
