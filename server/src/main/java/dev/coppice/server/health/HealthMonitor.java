package dev.coppice.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.FailureReport;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.restart.RecoveryMonitor;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.Disk;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures a node's health, holds its copy of the cluster's, and logs the changes of that copy. */
public final class HealthMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

  /** Covers a report interval and one election. */
  static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(2500);

  private static final long RATE_WINDOW_NANOS = MILLISECONDS.toNanos(3000);

  private record Counts(
      long timeNanos, long offered, long answered, long congested, long failed, long httpFailed) {}

  private final NodeContext context;
  private final Disk disk;
  private final ProcessHealth process;
  private final ReplicaSet replicas;
  private final RecoveryMonitor recoveryMonitor;
  private final ClusterHealth healthWithoutDirectory;
  private final FailureHistory failureHistory = new FailureHistory();
  private final Deque<Counts> window = new ArrayDeque<>();
  private final Set<Kind> loggedKinds = EnumSet.noneOf(Kind.class);
  private NodeHealth nodeHealth;
  private long lastUpdateNanos;
  private volatile ClusterHealth clusterHealth;
  private volatile boolean isIsolated;
  private Supplier<List<String>> siblingAddressSupplier = List::of;
  private BooleanSupplier isPurgeOverdue = () -> false;

  public HealthMonitor(
      NodeContext context,
      Disk disk,
      ProcessHealth process,
      ReplicaSet replicas,
      RecoveryMonitor recoveryMonitor) {
    this.context = context;
    this.disk = disk;
    this.process = process;
    this.replicas = replicas;
    this.recoveryMonitor = recoveryMonitor;
    healthWithoutDirectory =
        new ClusterHealth(List.of(ProblemFinder.createDirectoryProblem(context.rpc())), false);
    clusterHealth = healthWithoutDirectory;
    nodeHealth = measureNode();
  }

  /** See {@link NodeHealth#siblingAddresses}. */
  public void setSiblingAddressSupplier(Supplier<List<String>> siblingAddressSupplier) {
    this.siblingAddressSupplier = siblingAddressSupplier;
  }

  /** See {@link NodeHealth#isPurgeOverdue}. */
  public void setOverduePurgeCheck(BooleanSupplier check) {
    isPurgeOverdue = check;
  }

  public boolean hasDivergedData() {
    return process.hasDivergedData.getAsBoolean();
  }

  /** Call it when the node begins to report. */
  public void start() {
    lastUpdateNanos = context.nanoTime();
    nodeHealth = measureNode();
  }

  public NodeHealth getNodeHealth() {
    return nodeHealth;
  }

  /** Thread-safe. */
  public ClusterHealth getClusterHealth() {
    return clusterHealth;
  }

  /**
   * Returns whether the node reaches neither the directory nor a majority of any ID shard or of any
   * of its own groups.
   */
  public boolean isIsolated() {
    return isIsolated;
  }

  /** Takes the health from a reply of the directory. */
  public void updateClusterHealth(ClusterHealth health) {
    lastUpdateNanos = context.nanoTime();
    setClusterHealth(health);
  }

  public void recordFailures(FailureReport report) {
    context.counters().add(Counter.CLIENT_FAILURES, report.count());
    failureHistory.addFailures(
        report.count(), report.ageMillis(), context.scheduler().currentTimeMillis());
  }

  public void tick() {
    nodeHealth = measureNode();
    if (context.nanoTime() - lastUpdateNanos > MAX_AGE_NANOS) {
      setClusterHealth(healthWithoutDirectory);
    }
  }

  public NodeStats createStats(NodeLoad load) {
    Counters counters = context.counters();
    return new NodeStats(
        context.nodeId(),
        recoveryMonitor.isRecovered(),
        context.workers().getProcessCpuNanos(),
        counters.get(Counter.COPIED_BYTES),
        load,
        Arrays.stream(Counter.values())
            .filter(counter -> counter != Counter.COPIED_BYTES)
            .map(
                counter ->
                    new NodeStats.Counter(
                        counter.name().toLowerCase(Locale.ROOT), counters.get(counter)))
            .toList(),
        List.of(
            counters.getQueryLatency().createSnapshot("query"),
            counters.getWriteLatency().createSnapshot("write")),
        nodeHealth,
        clusterHealth,
        CollectionSummaries.summarizeReplicas(context.map().getCollections(), replicas.getAll()));
  }

  private void setClusterHealth(ClusterHealth health) {
    clusterHealth = health;
    isIsolated =
        health.hasProblem(Kind.DIRECTORY_UNAVAILABLE)
            && replicas.getAll().stream().allMatch(replica -> lacksMajority(replica.getGroupId()))
            && context.map().getActivePlacements().stream()
                .map(Placement::groupId)
                .filter(Ids::isShard)
                .allMatch(this::lacksMajority);
    for (Problem problem : health.problems()) {
      // Groups are unknown for a moment after each election of the directory.
      if (problem.kind() != Kind.GROUPS_UNKNOWN && loggedKinds.add(problem.kind())) {
        LOGGER.warn("{}: {}", problem.kind(), problem.message());
      }
    }
    if (health.isComplete() && !health.hasProblem(Kind.GROUPS_UNKNOWN)) {
      for (Kind kind : Kind.values()) {
        if (!health.hasProblem(kind) && loggedKinds.remove(kind)) {
          LOGGER.info("{} has ended; the cluster is {}", kind, health.getLevel());
        }
      }
    }
  }

  private boolean lacksMajority(long groupId) {
    return replicas.getContacts().lacksResponsiveMajority(groupId, MAX_AGE_NANOS / 5);
  }

  private NodeHealth measureNode() {
    Counters counters = context.counters();
    var last =
        new Counts(
            context.nanoTime(),
            counters.get(Counter.QUERIES_OFFERED),
            counters.get(Counter.QUERIES) - counters.get(Counter.QUERIES_SHED),
            counters.get(Counter.QUERIES_CONGESTED),
            counters.get(Counter.QUERIES_FAILED) + counters.get(Counter.WRITES_FAILED),
            process.httpFailureCount.sum());
    window.addLast(last);
    Counts first = window.getFirst();
    while (last.timeNanos() - window.getFirst().timeNanos() >= RATE_WINDOW_NANOS) {
      first = window.removeFirst();
    }
    double seconds = Math.max(RATE_WINDOW_NANOS, last.timeNanos() - first.timeNanos()) / 1e9;
    return new NodeHealth(
        disk.getFreeBytes(),
        process.certificateExpiryMillis,
        (last.offered() - first.offered()) / seconds,
        (last.answered() - first.answered()) / seconds,
        (last.congested() - first.congested()) / seconds,
        (last.failed() - first.failed()) / seconds,
        (last.httpFailed() - first.httpFailed()) / seconds,
        recoveryMonitor.describeOutages(),
        replicas.isDiskStalled(),
        hasDivergedData(),
        siblingAddressSupplier.get(),
        failureHistory.listCounts(context.scheduler().currentTimeMillis()),
        replicas.getCondition().isSlow(),
        replicas.getCondition().getAvoidedShare() > 0,
        isPurgeOverdue.getAsBoolean(),
        replicas.getAll().stream()
            .filter(Replica::isMembershipBlocked)
            .mapToLong(Replica::getGroupId)
            .toArray());
  }
}
