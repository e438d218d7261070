package dev.coppice.server.departure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.raft.ClockDrift;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import java.util.OptionalLong;

/**
 * The departure window of release 0.6.0, which has no cursors and compares durations on two clocks.
 * It serves only the scans between that release and this one, and only below feature level 4.
 */
final class TimedDepartureWindow {
  /** The first allowance for the transit of a scan and its reply. Each restart quadruples it. */
  private static final long INITIAL_SLACK_NANOS = MILLISECONDS.toNanos(100);

  private static final int MAX_QUADRUPLING_COUNT = 3;

  /** Some of a wide query's many scans are always slow, and a restart would repeat all of them. */
  private static final long WIDE_SLACK_NANOS = SECONDS.toNanos(1);

  private TimedDepartureWindow() {}

  private static boolean isAllowed(ClusterMap map) {
    return map.getFeatureLevel() < FeatureLevel.CLOCK_FREE;
  }

  /** Returns {@code ScanRequest.lookbackNanos} for a query that is {@code ageNanos} old. */
  static long computeLookbackNanos(long ageNanos, int restartCount, boolean isWide) {
    long slackNanos = INITIAL_SLACK_NANOS << (2 * Math.min(restartCount, MAX_QUADRUPLING_COUNT));
    return ClockDrift.computeMaxNanos(ageNanos)
        + Math.clamp(slackNanos, isWide ? WIDE_SLACK_NANOS : 0, Limits.MAX_CELL_WAIT_NANOS);
  }

  /** Returns whether a reply without a cursor covers a query that is {@code ageNanos} old. */
  static boolean coversQuery(ClusterMap map, ScanReply reply, long ageNanos) {
    return isAllowed(map) && ClockDrift.computeMaxNanos(ageNanos) <= reply.coveredNanos();
  }

  /** Returns the value above which a request without a window asks for departures. */
  static OptionalLong findStartValue(ClusterMap map, ScanRequest request, long arrivalNanos) {
    return isAllowed(map)
        ? OptionalLong.of(arrivalNanos - request.lookbackNanos())
        : OptionalLong.empty();
  }

  /** Errs low, because no value of the counter is below the time at which it was issued. */
  static long computeCoveredNanos(long horizon, long nowNanos) {
    return nowNanos - horizon - 1;
  }
}
