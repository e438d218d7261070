package dev.coppice.bench.history;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.bench.history.HistoryEvent.ClusterFailure;
import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.FailedRead;
import dev.coppice.bench.history.HistoryEvent.Fault;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.PayloadRead;
import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.bench.history.HistoryReport.FaultSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks histories against the five promises. Together they must contain every write that the
 * cluster has ever received. Writes are held in memory, and reads are streamed.
 *
 * <p>The check is sound: if the clocks obey the skew bound, it accepts every history that keeps the
 * promises. Two events of one history are ordered exactly; events of different histories count as
 * concurrent if they are closer than the bound.
 */
public final class HistoryChecker {
  private static final int MAX_VIOLATIONS_PER_PROMISE = 20;

  private final List<Fault> faults = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, FaultSummary> faultSummaries = new TreeMap<>();
  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final List<Violation> violations = new ArrayList<>();

  private HistoryChecker() {
    for (Promise promise : Promise.values()) {
      violationCounts.put(promise, 0L);
    }
  }

  /** Checks the events of a single clock. */
  public static HistoryReport checkEvents(List<HistoryEvent> events) {
    return checkHistories(List.of(events::forEach), Duration.ZERO);
  }

  /** Checks histories whose clocks never differ from each other by more than {@code maxSkew}. */
  public static HistoryReport checkHistories(List<? extends History> histories, Duration maxSkew) {
    var checker = new HistoryChecker();
    checker.checkAll(histories, maxSkew.toNanos());
    return new HistoryReport(
        checker.counts,
        checker.faultSummaries,
        !checker.faults.isEmpty(),
        checker.violationCounts,
        checker.violations);
  }

  private void checkAll(List<? extends History> histories, long skewNanos) {
    var writes = new ObservedWrites();
    var shapeChecker = new ShapeChecker();
    for (int index = 0; index < histories.size(); index++) {
      int historyIndex = index;
      var requests = new ArrayList<WriteRequest>();
      histories
          .get(index)
          .readEvents(
              event -> {
                shapeChecker.checkEvent(event);
                if (event instanceof WriteRequest request) {
                  requests.add(request);
                } else if (event instanceof PayloadUpdate update) {
                  writes.addUpdate(historyIndex, update);
                } else if (event instanceof Fault fault) {
                  faults.add(fault);
                }
              });
      writes.addRequests(index, requests);
    }
    var timeline = new FaultTimeline(faults, skewNanos);
    for (int index = 0; index < histories.size(); index++) {
      var reads =
          new ReadChecker(writes.getIds(), writes.getWrites(index, skewNanos), this::addViolation);
      var revisions =
          new RevisionChecker(writes.getRevisionWrites(index, skewNanos), this::addViolation);
      histories.get(index).readEvents(event -> checkEvent(event, reads, revisions, timeline));
      reads.checkPendingSearches();
    }
  }

  private void checkEvent(
      HistoryEvent event, ReadChecker reads, RevisionChecker revisions, FaultTimeline timeline) {
    switch (event) {
      case WriteRequest write -> {
        int failedCount = write.refusedIds().length + write.unknownIds().length;
        addCount("acknowledged_writes", write.ids().length - failedCount);
        addCount("refused_writes", write.refusedIds().length);
        addCount("unknown_writes", write.unknownIds().length);
        checkAvailability(
            write, failedCount == 0 ? "" : "a write failed: " + write.error(), timeline);
      }
      case Get get -> {
        addCount("gets", 1);
        reads.checkGet(get);
        checkAvailability(get, "", timeline);
      }
      case Search search -> {
        addCount(search.partial() ? "partial_searches" : "exact_searches", 1);
        reads.addSearch(search);
        checkAvailability(search, search.partial() ? "a result was partial" : "", timeline);
      }
      case PayloadUpdate update -> {
        addCount("payload_updates", 1);
        revisions.checkUpdate(update);
        checkAvailability(
            update,
            update.error().isEmpty() ? "" : "a payload update failed: " + update.error(),
            timeline);
      }
      case PayloadRead read -> {
        addCount("read_payloads", read.ids().length);
        revisions.checkRead(read);
      }
      case FailedRead read -> {
        addCount("failed_reads", 1);
        checkAvailability(read, "a read failed: " + read.error(), timeline);
      }
      case Export export -> {
        addCount("exported_points", export.ids().length);
        reads.checkExport(export);
      }
      case Fault fault ->
          faultSummaries.merge(fault.kind(), new FaultSummary(1, 0, 0), FaultSummary::combine);
      case ClusterFailure failure ->
          addViolation(Violation.create(Promise.AVAILABILITY, failure, failure.reason()));
    }
  }

  /** Accounts for a request, whose {@code error} is empty if it succeeded. */
  private void checkAvailability(HistoryEvent request, String error, FaultTimeline timeline) {
    if (faults.isEmpty() || timeline.isInOutage(request)) {
      return;
    }
    addCount("requests_that_had_to_succeed", 1);
    if (!error.isEmpty()) {
      addViolation(
          Violation.create(
              Promise.AVAILABILITY, request, "with at most one node impaired, " + error));
    }
    long millis = NANOSECONDS.toMillis(request.endNanos() - request.startNanos());
    var latency =
        request instanceof WriteRequest || request instanceof PayloadUpdate
            ? new FaultSummary(0, 0, millis)
            : new FaultSummary(0, millis, 0);
    for (Fault fault : faults) {
      if (fault.startNanos() <= request.endNanos() && request.startNanos() <= fault.endNanos()) {
        faultSummaries.merge(fault.kind(), latency, FaultSummary::combine);
      }
    }
  }

  private void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  private void addViolation(Violation violation) {
    if (violationCounts.merge(violation.promise(), 1L, Long::sum) <= MAX_VIOLATIONS_PER_PROMISE) {
      violations.add(violation);
    }
  }
}
