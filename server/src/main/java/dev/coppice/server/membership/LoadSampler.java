package dev.coppice.server.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.planner.message.ReplicaReport;
import dev.coppice.planner.message.ReplicaReport.LeaderReport;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellLeader;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardRepair;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.query.QueryCoordinator;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.TimeSlices;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the load of a node and of its replicas, over the interval between two samples.
 *
 * <p>A scan costs its measured time plus an equal part of the event loops' other busy time, which
 * is mostly spent on its messages. That part differs tenfold between networks, so it is measured
 * too.
 */
final class LoadSampler {
  /** Bounds the work that is attributed to the few scans of a node that does something else. */
  private static final double MAX_MESSAGE_NANOS = 1_000_000;

  /**
   * A surge is served in large batches, and costs up to this much more once it is spread over
   * enough replicas.
   */
  private static final double MAX_BATCHING_FACTOR = 4;

  /** Exceeds the longest time for which a client of a saturated node reports no demand. */
  private static final double SATURATED_WINDOW_SECONDS = 2;

  /** Above this rate, scans do not outweigh the earlier ones in the steady cost. */
  private static final double STEADY_SCAN_RATE = 1000;

  private static final double STEADY_WINDOW_NANOS = SECONDS.toNanos(20);

  /** A scan rate of this many times the last sample's is a surge. */
  private static final double SURGE_RATIO = 1.5;

  /** Fewer scans than this above that rate are noise. */
  private static final int MIN_SURGE_SCAN_COUNT = 16;

  /** The busiest cells whose queries are examined during a surge. */
  private static final int SURGE_CELL_COUNT = 4;

  /** What one written point costs a replica, its segment builds included. */
  private static final double WRITE_NANOS = 35_000;

  /** What sending it to one more member costs the leader. */
  private static final double REPLICATION_NANOS = 2_000;

  /**
   * The rates of one replica in the last interval.
   *
   * @param meanScanRate the mean since the node became saturated
   */
  private record Rates(
      double scanRate,
      double meanScanRate,
      double meanScanNanos,
      double writeRate,
      double writeCores) {
    static final Rates ZERO = new Rates(0, 0, 0, 0, 0);
  }

  /**
   * What a sample has read from one replica or cache.
   *
   * @param scanCount the offered scans so far
   * @param writeCount the written points so far
   */
  private record Reading(
      StateMachine machine,
      long timeNanos,
      long scanCount,
      long writeCount,
      long pointCount,
      int unexaminedQueryCount,
      boolean isServing,
      Rates rates) {}

  private final NodeContext context;
  private final NodeStore store;
  private final ReplicaSet replicas;
  private final QueryCoordinator coordinator;
  private final double capacityCores;
  private final CoVisitSampler coVisitSampler;
  private final RateTable rates = new RateTable();

  /** Those who wait for the sample that is being taken; empty if there is none. */
  private final List<Runnable> sampleListeners = new ArrayList<>();

  private Long2ObjectMap<Reading> readingsByGroupId = new Long2ObjectLinkedOpenHashMap<>();
  private NodeLoad load = new NodeLoad(1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0);
  private final MovingAverage steadyWeight = new MovingAverage(0, STEADY_WINDOW_NANOS);
  private final MovingAverage weightedMessageNanos = new MovingAverage(0, STEADY_WINDOW_NANOS);
  private double scanRate;
  private double messageNanos;
  private double queryLoopMessageNanos;
  private double scanCores;
  private double saturatedSeconds;
  private long lastSampleNanos;
  private long lastCheckNanos;
  private long scanCountAtCheck;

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
    coVisitSampler = new CoVisitSampler(context.map(), context.scheduler());
    lastSampleNanos = context.nanoTime();
  }

  NodeLoad getLoad() {
    return load;
  }

  long getIntervalNanos() {
    return context.nanoTime() - lastSampleNanos;
  }

  boolean hasScans() {
    return scanRate > 0;
  }

  /** Passes the state of each replica, with the rates of the last interval, to {@code onDone}. */
  void describeReplicas(Consumer<List<ReplicaReport>> onDone) {
    var reports = new ArrayList<ReplicaReport>();
    long[] pendingLabels = streamPendingCacheLabels().toArray();
    forEachOpenCopy(
        copy -> reports.add(describeReplica(copy)),
        () -> {
          for (long label : pendingLabels) {
            reports.add(new ReplicaReport(label, 0, 0, 0, 0, 0, 0, false, null, null, true, 0));
          }
          onDone.accept(reports);
        });
  }

  private void forEachOpenCopy(Consumer<GroupCopy> action, Runnable onDone) {
    TimeSlices.forEach(
        context.scheduler(),
        replicas.getCopies(),
        listed -> {
          // The copy may have been removed or replaced since the first slice.
          GroupCopy copy = listed.isClosed() ? replicas.findCopy(listed.getGroupId()) : listed;
          if (copy != null) {
            action.accept(copy);
          }
        },
        onDone);
  }

  /** Returns the cells of which this node should have a cache, and has no copy yet. */
  private LongStream streamPendingCacheLabels() {
    return context.map().getCacheSets().stream()
        .filter(cacheSet -> LongArrayList.wrap(cacheSet.nodeIds()).contains(context.nodeId()))
        .filter(cacheSet -> !replicas.getCacheRegistry().listsCopyOfEarlierRun(cacheSet))
        .mapToLong(CacheSet::label)
        .filter(label -> replicas.findCopy(label) == null);
  }

  void onReportSent() {
    coVisitSampler.clearUnreported();
  }

  /**
   * Returns whether the scans since the previous call far exceed the rate of the last sample. A
   * saturated node has no surges: its clients report their waiting queries in bursts.
   */
  boolean checkSurge() {
    long scanCount = context.counters().get(Counter.SCANS_OFFERED);
    double expectedCount = scanRate * (context.nanoTime() - lastCheckNanos) / 1e9;
    boolean isSurge =
        scanCount - scanCountAtCheck > SURGE_RATIO * expectedCount + MIN_SURGE_SCAN_COUNT;
    scanCountAtCheck = scanCount;
    lastCheckNanos = context.nanoTime();
    return isSurge && scanCores <= capacityCores;
  }

  /**
   * Ends the interval, unless a sample is already being taken, and runs {@code onDone} when the
   * sample is complete. The planner needs the co-visits of a surge with its first report.
   */
  void takeSample(boolean isSurge, Runnable onDone) {
    sampleListeners.add(onDone);
    if (sampleListeners.size() > 1) {
      return;
    }
    double intervalSeconds = Math.max(1, getIntervalNanos()) / 1e9;
    double intervalWeight = intervalSeconds / (saturatedSeconds + intervalSeconds);
    var readings = new Long2ObjectLinkedOpenHashMap<Reading>(readingsByGroupId.size());
    forEachOpenCopy(
        copy -> readings.put(copy.getGroupId(), readCopy(copy, intervalWeight)),
        () -> {
          readingsByGroupId = readings;
          measureNode();
          coVisitSampler.examineCells(chooseExaminedCells(isSurge), this::notifySampleListeners);
        });
  }

  private void notifySampleListeners() {
    List<Runnable> listeners = List.copyOf(sampleListeners);
    sampleListeners.clear();
    listeners.forEach(Runnable::run);
  }

  /** Outside a surge, that is the cell that has gathered the most queries since its last turn. */
  private List<Cell> chooseExaminedCells(boolean isSurge) {
    Stream<Reading> cells = streamReadings().filter(reading -> reading.machine() instanceof Cell);
    Stream<Reading> chosen =
        isSurge
            ? cells
                .sorted(Comparator.comparingDouble(reading -> -reading.rates().scanRate()))
                .limit(SURGE_CELL_COUNT)
            : cells
                .max(Comparator.comparingInt(Reading::unexaminedQueryCount))
                .filter(reading -> reading.unexaminedQueryCount() >= CoVisitSampler.QUERY_COUNT)
                .stream();
    return chosen.map(reading -> (Cell) reading.machine()).toList();
  }

  private void measureNode() {
    long intervalNanos = Math.max(1, getIntervalNanos());
    double intervalSeconds = intervalNanos / 1e9;
    rates.startInterval(intervalSeconds);
    lastSampleNanos = context.nanoTime();
    scanRate = sumRates(Rates::scanRate);
    Counters counters = context.counters();
    double refusalRate =
        rates.update(
            Counter.QUERIES_SHED,
            counters.get(Counter.QUERIES_SHED) + counters.get(Counter.SCANS_SHED));
    measureMessageCost(refusalRate);
    double weight = Math.min(scanRate, STEADY_SCAN_RATE);
    steadyWeight.addSample(weight, (double) intervalNanos);
    weightedMessageNanos.addSample(
        weight * (messageNanos + queryLoopMessageNanos), (double) intervalNanos);
    scanCores = sumRates(this::computeScanCores);
    // An interval in which few clients report does not end the saturation.
    double meanScanRate = sumRates(Rates::meanScanRate);
    saturatedSeconds =
        scanCores * meanScanRate > capacityCores * scanRate
            ? Math.min(saturatedSeconds + intervalSeconds, SATURATED_WINDOW_SECONDS)
            : 0;
    int coreCount = context.workers().getCoreCount();
    double[] latencies = coordinator.takeLatencyPercentiles();
    load =
        new NodeLoad(
            coreCount,
            rates.update(context.workers(), context.workers().getProcessCpuNanos())
                / 1e9
                / coreCount,
            measureRate(Counter.QUERIES_ANSWERED),
            refusalRate,
            measureRate(Counter.POINTS_WRITTEN),
            latencies[0],
            latencies[1],
            streamReadings().mapToLong(Reading::pointCount).sum(),
            store.getSegments().getTotalBytes(),
            capacityCores,
            context.tuning().getNewCacheLimitBytes(),
            replicas.getCacheRegistry().getCaches().size());
  }

  private Stream<Reading> streamReadings() {
    return readingsByGroupId.values().stream();
  }

  private double sumRates(ToDoubleFunction<Rates> getValue) {
    return streamReadings().map(Reading::rates).mapToDouble(getValue).sum();
  }

  private Rates getRates(long groupId) {
    Reading reading = readingsByGroupId.get(groupId);
    return reading == null ? Rates.ZERO : reading.rates();
  }

  private double measureRate(Counter counter) {
    return rates.update(counter, context.counters().get(counter));
  }

  private Reading readCopy(GroupCopy copy, double intervalWeight) {
    StateMachine machine = copy.getMachine();
    long scanCount = 0;
    long writeCount = 0;
    long pointCount = 0;
    int unexaminedQueryCount = 0;
    double meanScanNanos = 0;
    if (machine instanceof Cell cell) {
      scanCount = cell.getLoad().getOfferedScanCount();
      writeCount = cell.getLoad().getWriteCount();
      pointCount = cell.getPoints().getRowCount();
      unexaminedQueryCount = cell.getLoad().getUnexaminedQueryCount();
      meanScanNanos = cell.getLoad().takeIntervalMeanScanNanos();
    } else if (machine instanceof IdShard shard) {
      writeCount = ShardRepair.getWriteCount(shard);
    }
    long nowNanos = context.nanoTime();
    double offeredRate = 0;
    double writeRate = 0;
    Reading previous = readingsByGroupId.get(copy.getGroupId());
    if (previous != null && previous.machine().equals(machine)) {
      double intervalSeconds = Math.max(1, nowNanos - previous.timeNanos()) / 1e9;
      offeredRate = (scanCount - previous.scanCount()) / intervalSeconds;
      writeRate = Math.max(0, writeCount - previous.writeCount()) / intervalSeconds;
    }
    Placement placement = context.map().getPlacement(copy.getGroupId());
    int recipientCount =
        placement == null || !(copy instanceof Replica replica) || replica.getLeaderRole() == null
            ? 0
            : placement.voterNodeIds().length + placement.learnerNodeIds().length - 1;
    // Large batches are cheaper per point, so the estimate can exceed what the node has.
    double writeCores =
        Math.min(1, writeRate * (WRITE_NANOS + recipientCount * REPLICATION_NANOS) / 1e9);
    // A paused client reports the queries of its whole pause at once, so one interval of a
    // saturated node can show several times the demand. The mean since the saturation began cannot.
    double meanRate = getRates(copy.getGroupId()).meanScanRate();
    meanRate += intervalWeight * (offeredRate - meanRate);
    return new Reading(
        machine,
        nowNanos,
        scanCount,
        writeCount,
        pointCount,
        unexaminedQueryCount,
        copy.isServing(),
        new Rates(Math.min(offeredRate, meanRate), meanRate, meanScanNanos, writeRate, writeCores));
  }

  private void measureMessageCost(double refusalRate) {
    double loopNanos = rates.update(context.scheduler(), context.workers().getLoopBusyNanos());
    double scanNanos = measureRate(Counter.SCAN_NANOS);
    double writeNanos = 1e9 * sumRates(Rates::writeCores);
    double otherNanos =
        loopNanos - writeNanos - (context.workers().getCoreCount() == 1 ? scanNanos : 0);
    double scansPerSecond = Math.max(1, measureRate(Counter.SCANS));
    // Replies are marked only while queries form a backlog, which then takes the node's time. A
    // refusal costs as many messages as an answer.
    double requestRate = scansPerSecond + refusalRate;
    boolean isCongested = 2 * measureRate(Counter.QUERIES_CONGESTED) > requestRate;
    double measuredNanos =
        Math.clamp(otherNanos / requestRate, 0, isCongested ? Double.MAX_VALUE : MAX_MESSAGE_NANOS);
    double measuredQueryLoopNanos =
        Math.min(measureRate(Counter.QUERY_LOOP_MESSAGE_NANOS) / scansPerSecond, MAX_MESSAGE_NANOS);
    // The cost of a copy must not count as demand, which would cause more copies.
    boolean isCopying =
        measureRate(Counter.COPIED_BYTES) + measureRate(Counter.SNAPSHOTS_INSTALLED) > 0
            || streamPendingCacheLabels().findAny().isPresent()
            || !streamReadings().allMatch(Reading::isServing);
    messageNanos = isCopying ? Math.min(messageNanos, measuredNanos) : measuredNanos;
    queryLoopMessageNanos =
        isCopying
            ? Math.min(queryLoopMessageNanos, measuredQueryLoopNanos)
            : measuredQueryLoopNanos;
  }

  private double computeScanCores(Rates measured) {
    double currentNanos = measured.meanScanNanos() + messageNanos + queryLoopMessageNanos;
    double steadyNanos = measured.meanScanNanos() + getSteadyMessageNanos();
    double scanNanos = Math.clamp(steadyNanos, currentNanos, MAX_BATCHING_FACTOR * currentNanos);
    // A node is full when its owner thread is, however many cores it has.
    return measured.scanRate() * Math.max(scanNanos, capacityCores * messageNanos) / 1e9;
  }

  private double getSteadyMessageNanos() {
    return weightedMessageNanos.getMean() / Math.max(Double.MIN_NORMAL, steadyWeight.getMean());
  }

  private ReplicaReport describeReplica(GroupCopy copy) {
    List<PointStore> stores = copy.getMachine().getStores();
    Rates measured = getRates(copy.getGroupId());
    Replica replica = copy instanceof Replica member ? member : null;
    return new ReplicaReport(
        copy.getGroupId(),
        stores.isEmpty() ? 0 : stores.getFirst().getRowCount(),
        stores.stream().mapToLong(PointStore::getByteCount).sum()
            + (replica == null ? 0 : replica.getFetchedBytes()),
        measured.scanRate(),
        computeScanCores(measured),
        measured.writeRate(),
        measured.writeCores(),
        copy.isServing(),
        replica == null ? null : describeLeader(replica),
        coVisitSampler.getUnreported(copy.getGroupId()),
        replica == null,
        stores.isEmpty() ? 0 : stores.getFirst().estimateLivePayloadBytes());
  }

  private @Nullable LeaderReport describeLeader(Replica replica) {
    if (replica.getLeaderRole() instanceof CellLeader role
        && replica.getMachine() instanceof Cell cell) {
      return new LeaderReport(
          replica.getTerm(),
          role.getOperations().isBusy() || replica.isReconfiguring(),
          cell.getRegions().leafIds().length,
          Math.max(1, cell.getRegions().plannedGroups().size()),
          /* emptyScanRatio= */ 0,
          role.getOperations().getUnsplittablePointCount(),
          /* maxMemberCount= */ 0,
          !cell.getRegions().assignments().isEmpty());
    }
    return replica.getLeaderRole() == null
        ? null
        : new LeaderReport(replica.getTerm(), replica.isReconfiguring(), 0, 1, 0, 0, 0, false);
  }
}
