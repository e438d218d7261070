package dev.coppice.server.membership;

/** Measures the node's load, reports it to the directory, and merges the map delta in the reply. */
public final class LoadReporter {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_MEASUREMENT_NANOS = MILLISECONDS.toNanos(400);
  private static final long COMPLETE_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final NodeContext context;
  private final NodeStore store;
  private final NodeRecord self;
  private final ReplicaSet replicas;
  private final QueryCoordinator coordinator;

  /** The last value and the last rate of each measured count. */
  private Map<Object, double[]> rates = new HashMap<>();

  private Map<Long, ReplicaReport> lastReports = Map.of();
  private NodeLoad load = new NodeLoad(1, 0, 0, 0, 0, 0, 0, 0, 0);
  private long lastMeasurementNanos;
  private long nextCompleteNanos;
  private boolean isScheduled;
  private boolean isInFlight;

  public LoadReporter(NodeContext context, NodeStore store, NodeRecord self, ReplicaSet replicas, QueryCoordinator coordinator) {
    this.context = context;
    this.store = store;
    this.self = self;
    this.replicas = replicas;
    this.coordinator = coordinator;
    lastMeasurementNanos = context.nanoTime();
  }

  public NodeStats getStats() {
    List<NodeStats.Counter> counters =
        Arrays.stream(Counter.values()).map(counter -> new NodeStats.Counter(counter.name().toLowerCase(Locale.ROOT), context.counters().get(counter))).toList();
    return new NodeStats(context.nodeId(), context.workers().getProcessCpuNanos(), context.counters().get(Counter.COPIED_BYTES), load, counters);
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
    Map<Long, ReplicaReport> previous = isComplete ? Map.of() : lastReports;
    lastReports = reports;
    if (isComplete) {
      nextCompleteNanos = context.nanoTime() + COMPLETE_INTERVAL_NANOS;
    }
    List<ReplicaReport> changed = reports.values().stream().filter(report -> !report.equals(previous.get(report.groupId()))).toList();
    ClusterMap map = context.map();
    var message = new NodeReport(self, store.getPosition(), load, changed, isComplete, map.getVersion(), map.getUnpublishedFacts());
    isInFlight = true;
    context.caller().callLeader(
        Ids.DIRECTORY,
        () -> message,
        context.nanoTime() + SECONDS.toNanos(1),
        outcome -> {
          isInFlight = false;
          if (outcome.reply() instanceof ReportReply reply) {
            map.merge(reply.delta());
          }
          if (!(outcome.reply() instanceof ReportReply reply) || reply.needsCompleteReport()) {
            nextCompleteNanos = 0;
          }
        });
  }

  private void measure() {
    double seconds = (context.nanoTime() - lastMeasurementNanos) / 1e9;
    lastMeasurementNanos = context.nanoTime();
    Map<Object, double[]> previous = rates;
    rates = new HashMap<>();
    ToDoubleBiFunction<Object, Long> updateRate =
        (key, value) -> {
          double[] last = previous.get(key);
          double rate = last == null ? 0 : Math.max(0, value - last[0]) / seconds;
          rates.put(key, new double[] {value, rate});
          return rate;
        };
    long pointCount = 0;
    for (Replica replica : replicas.getAll()) {
      if (replica.getMachine() instanceof Cell cell) {
        pointCount += cell.getPoints().getRowCount();
        updateRate.applyAsDouble(cell.getLoad(), cell.getLoad().getOfferedScanCount());
        updateRate.applyAsDouble(cell, cell.getLoad().getWriteCount());
      } else if (replica.getMachine() instanceof IdShard shard) {
        updateRate.applyAsDouble(shard, shard.getLastVersion());
      }
    }
    Counters counters = context.counters();
    int coreCount = context.workers().getCoreCount();
    double[] latencies = coordinator.takeLatencyPercentiles();
    load =
        new NodeLoad(
            coreCount,
            updateRate.applyAsDouble(context.workers(), context.workers().getProcessCpuNanos()) / 1e9 / coreCount,
            updateRate.applyAsDouble(Counter.QUERIES, counters.get(Counter.QUERIES)),
            updateRate.applyAsDouble(Counter.QUERIES_SHED, counters.get(Counter.QUERIES_SHED) + counters.get(Counter.SCANS_SHED)),
            updateRate.applyAsDouble(Counter.POINTS_WRITTEN, counters.get(Counter.POINTS_WRITTEN)),
            latencies[0],
            latencies[1],
            pointCount,
            store.getSegments().getTotalBytes());
  }

  private double getRate(Object key) {
    double[] entry = rates.get(key);
    return entry == null ? 0 : entry[1];
  }

  private ReplicaReport describe(Replica replica) {
    StateMachine machine = replica.getMachine();
    List<PointStore> stores = machine.getStores();
    double scanRate = 0;
    double scanCores = 0;
    ReplicaReport.LeaderReport leader =
        replica.getLeaderRole() == null ? null : new ReplicaReport.LeaderReport(replica.getTerm(), replica.isReconfiguring(), 0, 1, 0, 0);
    if (machine instanceof Cell cell) {
      scanRate = getRate(cell.getLoad());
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
        getRate(machine),
        replica.isServing(),
        leader);
  }
}
