package dev.coppice.server.replica.maintenance;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Removes the vectors that were deleted or overwritten before a purge began from the files of a
 * node: first from the segments of one replica after another, then from the WAL. A purge begins
 * once a day and on request, because merges and checkpoints alone may never rewrite a file.
 */
public final class Purger {
  /** Less than a day, so that a daily downtime does not cover every purge. */
  private static final long INTERVAL_NANOS = HOURS.toNanos(23);

  private static final long MIN_UPTIME_NANOS = HOURS.toNanos(1);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(1000);
  private static final long QUIET_PERIOD_MILLIS = 20_000;
  private static final long REQUESTER_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);
  private static final int MAX_REMEMBERED_ID_COUNT = 64;

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final LongLinkedOpenHashSet purgeIds = new LongLinkedOpenHashSet();

  /**
   * The {@link StateMachine#getTransferCount} at each machine's purge. A snapshot, which brings a
   * new machine, or a handoff may come from a node that is not purged yet.
   */
  private final Map<StateMachine, Long> purgedMachines = new WeakHashMap<>();

  /** The segment files that no store used when the last replica had been purged. */
  private final LongSet obsoleteFileIds = new LongOpenHashSet();

  private @Nullable ReplicaPurge replicaPurge;

  /** The first sequence of the log files that may stay; 0 while replicas are being purged. */
  private long logBoundary;

  private boolean deletesQuarantine;
  private boolean isRunning;
  private long retryNanos;
  private long lastRequestNanos;
  private int purgeCount;
  private long purgeTimeMillis;
  private String pendingStep = "";

  public Purger(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
    long nodeId = context.nodeId();
    long nowMillis = context.scheduler().currentTimeMillis();
    context
        .scheduler()
        .schedule(computeFirstDelayNanos(nodeId, nowMillis), this::purgePeriodically);
    long lastPurgeMillis = replicas.store.getSegments().findPurgeTimeMillis().orElse(nowMillis);
    findOverdueDelayNanos(nodeId, nowMillis, lastPurgeMillis)
        .ifPresent(delayNanos -> context.scheduler().schedule(delayNanos, this::beginPurge));
  }

  /** Begins a purge if {@code purgeId} is new, and returns the progress. */
  public PurgeReply handleRequest(long purgeId, long minMapVersion) {
    // The rows of a deleted collection's replica would count as live, and stay in the log.
    if (context.map().getVersion() < minMapVersion
        || replicas.getAll().stream()
            .anyMatch(
                replica ->
                    !replica.isHalted()
                        && context
                            .map()
                            .getCollections()
                            .isDeleted(Ids.getCollectionId(replica.getGroupId())))) {
      return new PurgeReply(false, "the removal of a deleted collection");
    }
    lastRequestNanos = context.nanoTime();
    if (purgeIds.add(purgeId)) {
      if (purgeIds.size() > MAX_REMEMBERED_ID_COUNT) {
        purgeIds.removeFirstLong();
      }
      deletesQuarantine = true;
      beginPurge();
    } else if (!findUnpurgedReplicas().isEmpty()) {
      startPolling();
    }
    return new PurgeReply(!isRunning, isRunning ? pendingStep : "");
  }

  /**
   * Returns whether the node's cells should start no handoff now. Each handoff makes its recipients
   * purge again, and a requester needs all nodes to be done at once. While it waits, all nodes
   * therefore leave out every second period of the wall clock.
   */
  public boolean defersHandoffs() {
    return !purgeIds.isEmpty()
        && context.nanoTime() - lastRequestNanos < REQUESTER_TIMEOUT_NANOS
        && context.scheduler().currentTimeMillis() / QUIET_PERIOD_MILLIS % 2 == 0;
  }

  /**
   * The schedule follows the wall clock, so a restart does not reset it. Node ids are random, so
   * the nodes take turns.
   */
  static long computeFirstDelayNanos(long nodeId, long startTimeMillis) {
    long elapsedNanos =
        Math.floorMod(computeScheduleNanos(nodeId, startTimeMillis), INTERVAL_NANOS);
    return Math.max(MIN_UPTIME_NANOS, INTERVAL_NANOS - elapsedNanos);
  }

  /**
   * Returns the delay of an extra purge, if one has been due since {@code lastPurgeMillis}. It
   * differs between nodes and between starts, so that it also falls into some of many short runs.
   */
  static OptionalLong findOverdueDelayNanos(
      long nodeId, long startTimeMillis, long lastPurgeMillis) {
    return Math.floorDiv(computeScheduleNanos(nodeId, startTimeMillis), INTERVAL_NANOS)
            == Math.floorDiv(computeScheduleNanos(nodeId, lastPurgeMillis), INTERVAL_NANOS)
        ? OptionalLong.empty()
        : OptionalLong.of(
            Math.floorMod(HashCommon.murmurHash3(nodeId + startTimeMillis), MIN_UPTIME_NANOS));
  }

  /** Returns a time that is a multiple of {@link #INTERVAL_NANOS} whenever a purge is due. */
  private static long computeScheduleNanos(long nodeId, long timeMillis) {
    return MILLISECONDS.toNanos(timeMillis) - Math.floorMod(HashCommon.mix(nodeId), INTERVAL_NANOS);
  }

  private void purgePeriodically() {
    context.scheduler().schedule(INTERVAL_NANOS, this::purgePeriodically);
    beginPurge();
  }

  private void beginPurge() {
    purgeCount++;
    replicas.getCacheRegistry().dropAll();
    purgeTimeMillis = context.scheduler().currentTimeMillis();
    purgedMachines.clear();
    replicaPurge = null;
    logBoundary = 0;
    startPolling();
  }

  private void startPolling() {
    if (!isRunning) {
      isRunning = true;
      pendingStep = "starting";
      context.scheduler().defer(this::poll);
    }
  }

  private void poll() {
    if (advanceReplicas() && advanceFiles()) {
      finishPurge();
    } else {
      context.scheduler().schedule(POLL_INTERVAL_NANOS, this::poll);
    }
  }

  /** Returns whether every replica is purged. */
  private boolean advanceReplicas() {
    if (replicaPurge != null) {
      ReplicaPurge.Progress progress = replicaPurge.advancePurge();
      if (progress == ReplicaPurge.Progress.RUNNING) {
        return false;
      }
      if (progress == ReplicaPurge.Progress.DONE) {
        purgedMachines.put(replicaPurge.getMachine(), replicaPurge.getTransferCount());
      } else {
        retryNanos = context.nanoTime() + RETRY_DELAY_NANOS;
      }
      replicaPurge = null;
    }
    if (context.nanoTime() < retryNanos) {
      return false;
    }
    List<Replica> remaining = findUnpurgedReplicas();
    if (remaining.isEmpty()) {
      return true;
    }
    // At random, so that a group without a majority does not hold up the others.
    Replica replica = remaining.get(context.scheduler().getRandom().nextInt(remaining.size()));
    pendingStep =
        "%s, one of %d replicas".formatted(Ids.formatGroup(replica.getGroupId()), remaining.size());
    replicaPurge = new ReplicaPurge(replicas, replica);
    logBoundary = 0;
    return false;
  }

  private List<Replica> findUnpurgedReplicas() {
    return replicas.getAll().stream()
        .filter(replica -> replica.getGroupId() != Ids.DIRECTORY)
        .filter(replica -> !isPurged(replica.getMachine()))
        .toList();
  }

  private boolean isPurged(StateMachine machine) {
    return purgedMachines.getOrDefault(machine, -1L) == machine.getTransferCount();
  }

  /** Returns whether the old log files and the replaced segment files are gone. */
  private boolean advanceFiles() {
    if (logBoundary == 0) {
      replicas.getSpools().closeAll();
      logBoundary = replicas.store.expireLog();
      obsoleteFileIds.addAll(LongSet.of(replicas.store.getSegments().listFileIds()));
    }
    replicas.getAll().stream()
        .flatMap(replica -> replica.getMachine().getStores().stream())
        .flatMapToLong(PointStore::getFileIds)
        .forEach(obsoleteFileIds::remove);
    obsoleteFileIds.removeIf((long fileId) -> !replicas.store.getSegments().contains(fileId));
    pendingStep =
        ("the old log files, and %d segment files that a checkpoint, copy or export still uses"
                + " (an export holds them until it ends, or for 60 s after its client is killed)")
            .formatted(obsoleteFileIds.size());
    return obsoleteFileIds.isEmpty() && replicas.store.getWal().getFirstSequence() >= logBoundary;
  }

  /** The {@code LOG} lane is ordered, so this task follows the deletion of the log files. */
  private void finishPurge() {
    int finishedPurgeCount = purgeCount;
    long finishedPurgeMillis = purgeTimeMillis;
    boolean isQuarantineDeleted = deletesQuarantine;
    deletesQuarantine = false;
    context
        .workers()
        .submit(
            Workers.Lane.LOG,
            () -> {
              replicas.store.getSegments().completeDeletions(isQuarantineDeleted);
              replicas.store.getSegments().storePurgeTime(finishedPurgeMillis);
              return true;
            },
            _ -> {
              isRunning = false;
              if (purgeCount != finishedPurgeCount) {
                startPolling();
              }
            });
  }
}
