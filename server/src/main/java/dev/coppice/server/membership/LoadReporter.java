package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.handoff.CellLeader;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.NodeMessage.NodeReport;
import dev.coppice.server.message.NodeMessage.OperationOrder;
import dev.coppice.server.message.NodeMessage.ReportReply;
import dev.coppice.server.message.ReplicaReport;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.query.LoadMeter;
import dev.coppice.server.query.QueryCoordinator;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Measures the node's load, reports it to the directory, and merges the map delta in the reply. */
public final class LoadReporter {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_MEASUREMENT_NANOS = MILLISECONDS.toNanos(400);
  private static final long COMPLETE_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** A steady node reports on every second tick. */
  private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(800);

  /** A change of the utilization by more than this is reported on the next tick. */
  private static final double UTILIZATION_MARGIN = 0.15;

  private final NodeContext context;
  private final NodeStore store;
  private final NodeRecord self;
  private final ReplicaSet replicas;
  private final QueryCoordinator coordinator;

  private final double capacityCores;
  private final RateTable rates = new RateTable();

  private Map<Long, ReplicaReport> lastReports = Map.of();
  private NodeLoad load = new NodeLoad(1, 0, 0, 0, 0, 0, 0, 0, 0, 1);
  private NodeLoad lastSentLoad = load;
  private long lastSendNanos;
  private long lastMeasurementNanos;
  private long nextCompleteNanos;
  private boolean isScheduled;
  private boolean isInFlight;

  public LoadReporter(
      NodeContext context,
      NodeStore store,
      NodeRecord self,
      ReplicaSet replicas,
      QueryCoordinator coordinator,
      double cpuCapacity) {
    capacityCores = Math.min(cpuCapacity, context.workers().getCoreCount());
    this.context = context;
    this.store = store;
    this.self = self;
    this.replicas = replicas;
    this.coordinator = coordinator;
    lastMeasurementNanos = context.nanoTime();
  }

  public NodeStats getStats() {
    List<NodeStats.Counter> counters =
        Arrays.stream(Counter.values())
            .filter(counter -> counter != Counter.COPIED_BYTES)
            .map(
                counter ->
                    new NodeStats.Counter(
                        counter.name().toLowerCase(Locale.ROOT), context.counters().get(counter)))
            .toList();
    return new NodeStats(
        context.nodeId(),
        context.workers().getProcessCpuNanos(),
        context.counters().get(Counter.COPIED_BYTES),
        load,
        counters);
  }

  public void scheduleReport() {
    if (!isScheduled) {
      isScheduled = true;
      context.scheduler().schedule(MIN_INTERVAL_NANOS, this::report);
    }
  }

  private void report() {
    isScheduled = false;
    if (context.nanoTime() - lastMeasurementNanos >= MIN_MEASUREMENT_NANOS) {
      measure();
    }
    if (isInFlight) {
      return;
    }
    boolean isComplete = context.nanoTime() >= nextCompleteNanos;
    var reports = new LinkedHashMap<Long, ReplicaReport>();
    replicas.getAll().forEach(replica -> reports.put(replica.getGroupId(), describe(replica)));
    isComplete |= !reports.keySet().containsAll(lastReports.keySet());
    if (!isComplete && !hasNews(reports)) {
      return;
    }
    lastSendNanos = context.nanoTime();
    lastSentLoad = load;
    Map<Long, ReplicaReport> previous = isComplete ? Map.of() : lastReports;
    lastReports = reports;
    if (isComplete) {
      nextCompleteNanos = context.nanoTime() + COMPLETE_INTERVAL_NANOS;
    }
    List<ReplicaReport> changed =
        reports.values().stream()
            .filter(report -> !report.equals(previous.get(report.groupId())))
            .toList();
    ClusterMap map = context.map();
    var message =
        new NodeReport(
            self,
            store.getPosition(),
            load,
            changed,
            isComplete,
            map.getVersion(),
            map.getUnpublishedFacts());
    isInFlight = true;
    context
        .caller()
        .callLeader(
            Ids.DIRECTORY,
            () -> message,
            context.nanoTime() + SECONDS.toNanos(1),
            outcome -> {
              isInFlight = false;
              if (outcome.reply() instanceof ReportReply reply) {
                map.merge(reply.delta());
                reply
                    .orders()
                    .forEach(
                        order -> context.sendToNode(context.nodeId(), new OperationOrder(order)));
              }
              if (!(outcome.reply() instanceof ReportReply reply) || reply.needsCompleteReport()) {
                nextCompleteNanos = 0;
              }
            });
  }

  /** Returns whether the planner needs a report now. Each one costs the directory's leader CPU. */
  private boolean hasNews(Map<Long, ReplicaReport> reports) {
    return context.nanoTime() - lastSendNanos >= MAX_SILENCE_NANOS
        || load.shedRate() > 0
        || Math.abs(load.cpuUtilization() - lastSentLoad.cpuUtilization()) * load.coreCount()
            > UTILIZATION_MARGIN * capacityCores
        || !context.map().getUnpublishedFacts().isEmpty()
        || reports.values().stream()
            .anyMatch(report -> isMaterialChange(lastReports.get(report.groupId()), report));
  }

  private boolean isMaterialChange(@Nullable ReplicaReport previous, ReplicaReport current) {
    return previous == null
        || previous.isServing() != current.isServing()
        || !Objects.equals(getStructure(previous), getStructure(current))
        || Math.abs(previous.scanCores() - current.scanCores()) > UTILIZATION_MARGIN * capacityCores
        || current.pointCount()
            > Math.max(previous.pointCount(), context.getSettings().maxCellSize());
  }

  /**
   * Returns the leader's part of {@code report} without the figure that varies with the queries.
   */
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
            leader.unsplittablePointCount());
  }

  private void measure() {
    double seconds = (context.nanoTime() - lastMeasurementNanos) / 1e9;
    lastMeasurementNanos = context.nanoTime();
    rates.startInterval(seconds);
    long pointCount = 0;
    for (Replica replica : replicas.getAll()) {
      if (replica.getMachine() instanceof Cell cell) {
        pointCount += cell.getPoints().getRowCount();
        rates.update(cell.getLoad(), cell.getLoad().getOfferedScanCount());
        rates.update(cell, cell.getLoad().getWriteCount());
      } else if (replica.getMachine() instanceof IdShard shard) {
        rates.update(shard, shard.getLastVersion());
      }
    }
    Counters counters = context.counters();
    int coreCount = context.workers().getCoreCount();
    double[] latencies = coordinator.takeLatencyPercentiles();
    load =
        new NodeLoad(
            coreCount,
            rates.update(context.workers(), context.workers().getProcessCpuNanos())
                / 1e9
                / coreCount,
            rates.update(Counter.QUERIES, counters.get(Counter.QUERIES)),
            rates.update(
                Counter.QUERIES_SHED,
                counters.get(Counter.QUERIES_SHED) + counters.get(Counter.SCANS_SHED)),
            rates.update(Counter.POINTS_WRITTEN, counters.get(Counter.POINTS_WRITTEN)),
            latencies[0],
            latencies[1],
            pointCount,
            store.getSegments().getTotalBytes(),
            capacityCores);
  }

  private ReplicaReport describe(Replica replica) {
    StateMachine machine = replica.getMachine();
    List<PointStore> stores = machine.getStores();
    double scanRate = 0;
    double scanCores = 0;
    ReplicaReport.LeaderReport leader =
        replica.getLeaderRole() == null
            ? null
            : new ReplicaReport.LeaderReport(
                replica.getTerm(), replica.isReconfiguring(), 0, 1, 0, 0);
    if (machine instanceof Cell cell) {
      scanRate = rates.getRate(cell.getLoad());
      scanCores = scanRate * (cell.getLoad().getMeanScanNanos() + LoadMeter.OVERHEAD_NANOS) / 1e9;
      if (replica.getLeaderRole() instanceof CellLeader role) {
        leader =
            new ReplicaReport.LeaderReport(
                replica.getTerm(),
                role.isBusy() || replica.isReconfiguring(),
                cell.getRegions().leafIds().length,
                Math.max(1, cell.getRegions().plannedGroups().size()),
                cell.getLoad().getVainScanShare(),
                role.getUnsplittablePointCount());
      }
    }
    return new ReplicaReport(
        replica.getGroupId(),
        stores.isEmpty() ? 0 : stores.getFirst().getRowCount(),
        stores.stream().mapToLong(PointStore::getByteCount).sum(),
        scanRate,
        scanCores,
        rates.getRate(machine),
        replica.isServing(),
        leader);
  }
}
