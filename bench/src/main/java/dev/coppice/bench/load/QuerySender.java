package dev.coppice.bench.load;

import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.oracle.IdFilter;
import dev.coppice.bench.report.Measurement;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;

/**
 * Sends one thread's share of the queries as a Poisson process. It never waits for a reply, and
 * latency counts from the scheduled time, so a stalled cluster or generator cannot hide a delay.
 */
final class QuerySender {
  /** Bounds the memory of an overloaded run. A query beyond it fails without being sent. */
  private static final int MAX_IN_FLIGHT_COUNT = 50_000;

  /** An answer counts toward an interval's throughput until this long after its end. */
  private static final long COMPLETION_MARGIN_NANOS = 100_000_000;

  private final List<PointService> services;
  private final int k;
  private final int senderIndex;
  private final int senderCount;
  private final SplittableRandom random;
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);

  /**
   * Creates a sender that takes every {@code senderCount}-th query row from {@code senderIndex} on.
   */
  QuerySender(List<PointService> services, int k, int senderIndex, int senderCount) {
    this.services = services;
    this.k = k;
    this.senderIndex = senderIndex;
    this.senderCount = senderCount;
    random = new SplittableRandom(senderIndex).split();
  }

  /**
   * Sends {@code rate} queries per second during {@code interval}, and adds {@code sampleCount}
   * evenly spaced answers to {@code answers}.
   */
  void sendQueries(
      Interval interval,
      long startNanos,
      double rate,
      int sampleCount,
      Measurement measurement,
      Collection<Answer> answers) {
    if (rate == 0 || interval.queries().count() == 0) {
      return;
    }
    long durationNanos = interval.getDurationNanos();
    double meanGapNanos = RunClock.NANOS_PER_SECOND / rate;
    long row = senderIndex;
    int sampledCount = 0;
    for (double offsetNanos = meanGapNanos * random.nextExponential();
        offsetNanos < durationNanos;
        offsetNanos += meanGapNanos * random.nextExponential()) {
      var query =
          new Query(
              interval.queries().readRow(row % interval.queries().count()),
              k,
              false,
              interval.timeout());
      row += senderCount;
      long scheduledNanos = startNanos + (long) offsetNanos;
      int second = (int) ((long) offsetNanos / RunClock.NANOS_PER_SECOND);
      RunClock.sleepUntil(scheduledNanos);
      if (!permits.tryAcquire()) {
        measurement.recordQueryError(second, interval.timeout().toNanos(), "GENERATOR_QUEUE_FULL");
        continue;
      }
      boolean isSampled = sampledCount < sampleCount * offsetNanos / durationNanos;
      sampledCount += isSampled ? 1 : 0;
      long sentNanos = isSampled ? RunClock.getNanos() : scheduledNanos;
      PointService service = services.get(random.nextInt(services.size()));
      var _ =
          service
              .search(query)
              .handle(
                  (result, failure) -> {
                    long nowNanos = RunClock.getNanos();
                    long latencyNanos = nowNanos - scheduledNanos;
                    try {
                      if (result instanceof SearchResult.Exact exact) {
                        measurement.recordAnswer(
                            second,
                            latencyNanos,
                            nowNanos <= startNanos + durationNanos + COMPLETION_MARGIN_NANOS,
                            exact.stats());
                        if (isSampled) {
                          answers.add(
                              createAnswer(query, service.getFilter(), exact, sentNanos, nowNanos));
                        }
                      } else {
                        measurement.recordQueryError(
                            second,
                            Math.max(latencyNanos, interval.timeout().toNanos()),
                            failure == null ? "PARTIAL" : PointService.getErrorCode(failure));
                      }
                    } finally {
                      permits.release();
                    }
                    return null;
                  });
    }
  }

  /** Returns when every sent query has completed. */
  void awaitReplies() {
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
    permits.release(MAX_IN_FLIGHT_COUNT);
  }

  static Answer createAnswer(
      Query query, IdFilter filter, SearchResult result, long startNanos, long endNanos) {
    return new Answer(
        query.vector(),
        query.k(),
        startNanos,
        endNanos,
        result.neighbors().stream().mapToLong(SearchResult.Neighbor::id).toArray(),
        result.neighbors().stream().mapToDouble(SearchResult.Neighbor::squaredDistance).toArray(),
        filter);
  }
}
