package dev.coppice.server.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.map.MapServer;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.health.HealthMonitor;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.MembershipMessage.NodeReport;
import dev.coppice.server.message.MembershipMessage.ReportReply;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.query.QueryCoordinator;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.restart.StopPermit;
import dev.coppice.server.runtime.DepartureCounter;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;

/**
 * Reports the node's load to the directory, and merges the map delta in the reply. A surge of scans
 * is measured and reported within two checks, without waiting for the node's tick.
 */
public final class LoadReporter {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** Ordinary rates over a shorter interval are too noisy for the planner. */
  private static final long MIN_SAMPLE_NANOS = MILLISECONDS.toNanos(400);

  private static final long SURGE_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The facts of a bulk import's plan can have tens of megabytes. */
  private static final long LARGE_REPORT_TIMEOUT_NANOS = SECONDS.toNanos(4);

  private final NodeContext context;
  private final NodeStore store;
  private final NodeRecord self;
  private final LoadSampler sampler;
  private final ReportFilter filter;
  private final HealthMonitor health;
  private final StopPermit stopPermit;
  private final DirectoryProbe directoryProbe;
  private boolean isScheduled;

  /** A report is being prepared, or is in flight. */
  private boolean isReporting;

  private boolean hasReported;
  private long lastReportMachineNanos = Long.MIN_VALUE;
  private boolean isReportWaiting;

  /** Whether the last report got its delta. If not, unpublished facts may be published by now. */
  private boolean isMapCurrent;

  private boolean isCheckingSurges;

  public LoadReporter(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      ReplicaSet replicas,
      QueryCoordinator coordinator,
      HealthMonitor health,
      double cpuCapacity) {
    this.health = health;
    this.context = context;
    stopPermit = replicas.getStopPermit();
    directoryProbe = new DirectoryProbe(context);
    this.store = store;
    this.self = self;
    sampler = new LoadSampler(context, store, replicas, coordinator, cpuCapacity);
    filter = new ReportFilter(context.getSettings().maxCellSize());
  }

  /** Returns whether the directory has updated the map since the start. */
  public boolean hasReported() {
    return hasReported;
  }

  /** See {@link DirectoryProbe#confirmQuorum}. */
  public void confirmDirectoryQuorum(long minMachineNanos) {
    directoryProbe.confirmQuorum(minMachineNanos);
  }

  /**
   * Returns a time on the machine's clock after which the directory had a quorum, and then answered
   * a report.
   */
  public long getLastReportMachineNanos() {
    return lastReportMachineNanos;
  }

  public NodeLoad getLoad() {
    return sampler.getLoad();
  }

  public void scheduleReport() {
    if (!isScheduled) {
      isScheduled = true;
      context.scheduler().schedule(MIN_INTERVAL_NANOS, this::runReportRound);
    }
  }

  /** A surge starts within an interval, so only the next one measures its full rate. */
  private void scheduleSurgeCheck(boolean wasSurge) {
    isCheckingSurges = sampler.hasScans();
    if (!isCheckingSurges) {
      return;
    }
    context
        .scheduler()
        .schedule(
            SURGE_CHECK_INTERVAL_NANOS,
            () -> {
              boolean isSurge = sampler.checkSurge();
              Runnable continueChecks =
                  () -> {
                    if (wasSurge) {
                      prepareReport();
                    }
                    scheduleSurgeCheck(isSurge);
                  };
              // A sample of a moment, after one of the node's tick, would have random rates.
              if ((isSurge || wasSurge) && sampler.getIntervalNanos() >= MIN_INTERVAL_NANOS) {
                sampler.takeSample(wasSurge, continueChecks);
              } else {
                continueChecks.run();
              }
            });
  }

  private void runReportRound() {
    isScheduled = false;
    if (sampler.getIntervalNanos() >= MIN_SAMPLE_NANOS) {
      sampler.takeSample(false, this::finishReportRound);
    } else {
      finishReportRound();
    }
  }

  private void finishReportRound() {
    if (!isCheckingSurges) {
      sampler.checkSurge();
      scheduleSurgeCheck(false);
    }
    prepareReport();
  }

  private void prepareReport() {
    isReportWaiting = isReporting;
    if (!isReporting) {
      isReporting = true;
      sampler.describeReplicas(this::sendReport);
    }
  }

  private void endReport() {
    isReporting = false;
    if (isReportWaiting) {
      scheduleReport();
    }
  }

  private void sendReport(List<ReplicaReport> replicaReports) {
    ClusterMap map = context.map();
    List<Fact> facts = map.getUnpublishedFacts();
    boolean isLarge = MapServer.isLarge(facts.stream());
    ReportFilter.Selection selection =
        filter.selectReport(
            sampler.getLoad(), replicaReports, !facts.isEmpty(), context.nanoTime());
    if (selection == null) {
      endReport();
      return;
    }
    var message =
        new NodeReport(
            self,
            sampler.getLoad(),
            health.getNodeHealth(),
            selection.replicas(),
            selection.isComplete(),
            map.getVersion(),
            isLarge && !isMapCurrent ? List.of() : facts,
            map.getRecovery().version(),
            /* legacyFeatureLevel= */ 0,
            store.getDurableFeatureLevel(),
            context.getMemory().getHeapBytes(),
            stopPermit.isHeld());

    sampler.onReportSent();
    long confirmedMachineNanos = directoryProbe.getConfirmedMachineNanos();
    DepartureCounter departureCounter = context.caches().departureCounter();
    DepartureCursor localCursor = departureCounter.getCursor();
    context
        .caller()
        .callLeader(
            Ids.DIRECTORY,
            () -> message,
            context.nanoTime()
                + (isLarge && isMapCurrent ? LARGE_REPORT_TIMEOUT_NANOS : TIMEOUT_NANOS),
            outcome -> {
              isMapCurrent = false;
              if (outcome.reply() instanceof ReportReply reply) {
                if (reply.delta() == null) {
                  context.synchronizer().fetchLargeDelta(requireNonNull(outcome.address()));
                } else {
                  map.merge(reply.delta());
                  isMapCurrent = true;
                  hasReported = true;
                  lastReportMachineNanos = confirmedMachineNanos;
                }
                if (reply.departureCursor() != null) {
                  departureCounter.recordReport(localCursor, reply.departureCursor());
                }
                if (reply.health() != null) {
                  health.updateClusterHealth(reply.health());
                }
              }
              if (!(outcome.reply() instanceof ReportReply reply) || reply.needsCompleteReport()) {
                filter.requireCompleteReport();
              }
              endReport();
            });
  }
}
