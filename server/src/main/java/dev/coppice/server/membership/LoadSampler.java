package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.handoff.CellLeader;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.NodeMessage.QuerySampleUpdate;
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
import java.util.List;

/** Measures the load of a node and of its replicas, over the interval between two samples. */
final class LoadSampler {
  /** Rates over a shorter interval are too noisy for the planner. */
  private static final long MIN_MEASUREMENT_NANOS = MILLISECONDS.toNanos(400);

  private final NodeContext context;
  private final NodeStore store;
  private final ReplicaSet replicas;
  private final QueryCoordinator coordinator;
  private final double capacityCores;
  private final RateTable rates = new RateTable();
  private NodeLoad load = new NodeLoad(1, 0, 0, 0, 0, 0, 0, 0, 0, 1);
  private long lastMeasurementNanos;

  LoadSampler(
      NodeContext context,
      NodeStore store,
      ReplicaSet replicas,
      QueryCoordinator coordinator,
      double cpuCapacity) {
    this.context = context;
    this.store = store;
    this.replicas = replicas;
    this.coordinator = coordinator;
    capacityCores = Math.min(cpuCapacity, context.workers().getCoreCount());
    lastMeasurementNanos = context.nanoTime();
  }

  NodeLoad getLoad() {
    return load;
  }

  /** Returns the current state of each replica, with the rates of the last interval. */
  List<ReplicaReport> describeReplicas() {
    return replicas.getAll().stream().map(this::describeReplica).toList();
  }

  /** Ends the interval, unless it is too short. */
  void takeSample() {
    if (context.nanoTime() - lastMeasurementNanos < MIN_MEASUREMENT_NANOS) {
      return;
    }
    double seconds = (context.nanoTime() - lastMeasurementNanos) / 1e9;
    lastMeasurementNanos = context.nanoTime();
    rates.startInterval(seconds);
    long pointCount = 0;
    for (Replica replica : replicas.getAll()) {
      if (replica.getMachine() instanceof Cell cell) {
        pointCount += cell.getPoints().getRowCount();
        rates.update(cell.getLoad(), cell.getLoad().getOfferedScanCount());
        rates.update(cell, cell.getLoad().getWriteCount());
        if (replica.getLeaderRole() == null && cell.getLoad().tryReportSample(replica.getTerm())) {
          sendQuerySample(cell);
        }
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

  private void sendQuerySample(Cell cell) {
    var update = new QuerySampleUpdate(cell.getLabel(), cell.getLoad().getQuerySample());
    context
        .caller()
        .callLeader(
            cell.getLabel(), () -> update, context.nanoTime() + SECONDS.toNanos(2), _ -> {});
  }

  private ReplicaReport describeReplica(Replica replica) {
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
