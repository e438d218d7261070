package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.protocol.status.NodeLoad;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides when a node reports and what it omits. Each report costs the directory's leader CPU. */
final class ReportFilter {
  private static final long COMPLETE_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** A steady node reports on every second tick. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(800);

  /** A change of the utilization by more than this is reported on the next tick. */
  private static final double UTILIZATION_MARGIN = 0.15;

  /** A smaller change of a replica's demand waits for the next complete report. */
  private static final double MIN_REPORTED_CHANGE_CORES = 0.005;

  /** The replicas to report: all of them if {@code isComplete}, and otherwise the changed ones. */
  record Selection(List<ReplicaReport> replicas, boolean isComplete) {}

  private final int maxCellSize;
  private final Long2ObjectMap<ReplicaReport> lastReports = new Long2ObjectOpenHashMap<>();
  private double lastCpuUtilization;
  private long lastSendNanos;
  private long nextCompleteNanos = Long.MIN_VALUE;

  ReportFilter(int maxCellSize) {
    this.maxCellSize = maxCellSize;
  }

  /** Makes the next report complete, because the planner may lack an earlier one. */
  void requireCompleteReport() {
    nextCompleteNanos = Long.MIN_VALUE;
  }

  /** Returns what to send now, and records it as sent; or null if the planner needs no report. */
  @Nullable Selection selectReport(
      NodeLoad load, List<ReplicaReport> replicas, boolean hasUnpublishedFacts, long nowNanos) {
    var groupIds = new LongOpenHashSet(replicas.size());
    replicas.forEach(report -> groupIds.add(report.groupId()));
    // Only a complete report shows that a replica has gone.
    boolean isComplete =
        nowNanos >= nextCompleteNanos || !groupIds.containsAll(lastReports.keySet());
    if (!isComplete
        && !hasUnpublishedFacts
        && nowNanos - lastSendNanos < MAX_INTERVAL_NANOS
        && !hasMaterialChange(load, replicas)) {
      return null;
    }
    List<ReplicaReport> selected =
        replicas.stream()
            .filter(report -> isComplete || hasChanged(lastReports.get(report.groupId()), report))
            .toList();
    if (isComplete) {
      lastReports.clear();
    }
    selected.forEach(report -> lastReports.put(report.groupId(), report));
    lastCpuUtilization = load.cpuUtilization();
    lastSendNanos = nowNanos;
    if (isComplete) {
      nextCompleteNanos = nowNanos + COMPLETE_INTERVAL_NANOS;
    }
    return new Selection(selected, isComplete);
  }

  private boolean hasMaterialChange(NodeLoad load, List<ReplicaReport> replicas) {
    double marginCores = UTILIZATION_MARGIN * load.capacityCores();
    return load.shedRate() > 0
        || Math.abs(load.cpuUtilization() - lastCpuUtilization) * load.coreCount() > marginCores
        || replicas.stream()
            .anyMatch(
                report -> isMaterialChange(lastReports.get(report.groupId()), report, marginCores));
  }

  private boolean hasChanged(@Nullable ReplicaReport previous, ReplicaReport current) {
    return previous == null
        || isMaterialChange(previous, current, MIN_REPORTED_CHANGE_CORES)
        || previous.pointCount() != current.pointCount()
        || previous.byteCount() != current.byteCount()
        || previous.writeRate() != current.writeRate()
        || current.coVisits() != null;
  }

  private boolean isMaterialChange(
      @Nullable ReplicaReport previous, ReplicaReport current, double marginCores) {
    return previous == null
        || previous.isServing() != current.isServing()
        || previous.isCache() != current.isCache()
        || !Objects.equals(getStructure(previous), getStructure(current))
        || Math.abs(previous.scanCores() - current.scanCores()) > marginCores
        || current.computeCellSize() > Math.max(previous.computeCellSize(), maxCellSize);
  }

  /** Returns the leader's part of {@code report} without the figures that vary with the load. */
  private static ReplicaReport.@Nullable LeaderReport getStructure(ReplicaReport report) {
    ReplicaReport.LeaderReport leader = report.leader();
    return leader == null
        ? null
        : new ReplicaReport.LeaderReport(
            leader.term(),
            leader.isBusy(),
            leader.leafCount(),
            leader.plannedCellCount(),
            0,
            leader.unsplittablePointCount(),
            0,
            leader.hasAssignments());
  }
}
