package dev.coppice.server.replica.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.coppice.index.PointStore;
import dev.coppice.planner.message.Operation;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the vectors that were deleted or overwritten before a purge began from the files of a
 * node: first from the segments of one replica after another, then from the WAL. A purge begins
 * once a day and on request, because merges and checkpoints alone may never rewrite a file.
 *
 * <p>A replica that fails or waits delays no other. The WAL is then purged without it, and again
 * after it.
 */
public final class Purger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Purger.class);

  /** Less than a day, so that a daily downtime does not cover every purge. */
  private static final long INTERVAL_NANOS = HOURS.toNanos(23);

  private static final long MIN_UPTIME_NANOS = HOURS.toNanos(1);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long STALLED_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(1000);
  private static final long REQUESTER_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);
  private static final int MAX_REMEMBERED_ID_COUNT = 64;
  private static final int MAX_NAMED_GROUP_COUNT = 10;

  /** After a replica has waited this long, the next one starts. */
  private static final long START_DELAY_NANOS = SECONDS.toNanos(1);

  /** After a replica has waited this long, the WAL is purged without it. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /** After a replica has failed for this long, a requester stops waiting. */
  private static final long FAILURE_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** The promised time within which a removed vector leaves the files. */
  private static final long MAX_RETENTION_MILLIS = HOURS.toMillis(48);

  /** A node that has been down needs this long to make up for a missed purge. */
  private static final long OVERDUE_DELAY_NANOS = MINUTES.toNanos(10);

  private final ReplicaSet replicas;
  private final BooleanSupplier hasOpenExport;
  private final BooleanSupplier hasDivergedData;
  private final NodeContext context;
  private final LongLinkedOpenHashSet purgeIds = new LongLinkedOpenHashSet();

  /**
   * The {@link StateMachine#getTransferCount} at each machine's purge. A snapshot, which brings a
   * new machine, or a handoff may come from a node that is not purged yet.
   */
  private final Map<StateMachine, Long> purgedMachines = new WeakHashMap<>();

  /** The machines that the node had when the purge began, and has not purged yet. */
  private final Set<StateMachine> initialMachines = Collections.newSetFromMap(new WeakHashMap<>());

  /** The segment files that no store used when the last replica had been purged. */
  private final LongSet obsoleteFileIds = new LongOpenHashSet();

  private final Map<StateMachine, ReplicaPurge> replicaPurges = new LinkedHashMap<>();
  private final Map<StateMachine, Long> firstFailureNanos = new WeakHashMap<>();

  /** The first sequence of the log files that may stay; 0 if the log must be expired again. */
  private long logBoundary;

  /** Whether a replica has been unpurged since {@link #logBoundary} was set. */
  private boolean isLogBoundaryPartial;

  private long completedLogBoundary;
  private String blockedGroups = "";

  private boolean deletesQuarantine;
  private boolean hasDamagedFiles;
  private boolean isRunning;
  private long retryNanos;
  private OptionalLong lastDeferralNanos = OptionalLong.empty();

  /** When the first purge since {@link #lastPurgeMillis} began in this run. */
  private OptionalLong firstAttemptNanos = OptionalLong.empty();

  /** When the last purge began that has left no file with a removed vector. */
  private long lastPurgeMillis;

  private int purgeCount;
  private long purgeTimeMillis;
  private String pendingStep = "";

  /** {@code hasOpenExport} also covers the uploads of backups. */
  public Purger(
      ReplicaSet replicas, BooleanSupplier hasOpenExport, BooleanSupplier hasDivergedData) {
    this.replicas = replicas;
    this.hasOpenExport = hasOpenExport;
    this.hasDivergedData = hasDivergedData;
    context = replicas.context;
    long nodeId = context.nodeId();
    long nowMillis = context.scheduler().currentTimeMillis();
    context
        .scheduler()
        .schedule(computeFirstDelayNanos(nodeId, nowMillis), this::purgePeriodically);
    lastPurgeMillis = replicas.store.getSegments().findPurgeTimeMillis().orElse(nowMillis);
    findOverdueDelayNanos(nodeId, nowMillis, lastPurgeMillis)
        .ifPresent(delayNanos -> context.scheduler().schedule(delayNanos, this::beginPurge));
  }

  /** Begins a purge if its id is new, and returns the progress. */
  public PurgeReply handleRequest(PurgeRequest request) {
    // The rows of a deleted collection's replica would count as live, and stay in the log.
    if (context.map().getVersion() < request.minMapVersion()
        || replicas.getAll().stream()
            .anyMatch(
                replica ->
                    !replica.isHalted()
                        && context
                            .map()
                            .getCollections()
                            .isDeleted(Ids.getCollectionId(replica.getGroupId())))) {
      return new PurgeReply(
          false,
          "the removal of a deleted collection",
          /* isBlocked= */ false,
          /* hasOwnWork= */ true,
          hasDivergedData.getAsBoolean(),
          hasDamagedFiles);
    }
    if (purgeIds.add(request.purgeId())) {
      if (purgeIds.size() > MAX_REMEMBERED_ID_COUNT) {
        purgeIds.removeFirstLong();
      }
      deletesQuarantine |= !request.keepsDamagedFiles();
      beginPurge();
    } else if (!findUnpurgedReplicas().isEmpty()) {
      startPolling();
    }
    boolean hasOwnWork = hasOwnWork();
    if (!hasOwnWork && !request.allowsTransfers()) {
      lastDeferralNanos = OptionalLong.of(context.nanoTime());
    }
    boolean isBlocked = !blockedGroups.isEmpty();
    return new PurgeReply(
        !isRunning && !isBlocked,
        isBlocked ? blockedGroups : isRunning ? pendingStep : "",
        isBlocked,
        hasOwnWork,
        hasDivergedData.getAsBoolean(),
        hasDamagedFiles);
  }

  /**
   * See {@link PurgeReply#hasOwnWork}. It can last for hours, so it must not defer any transfer.
   */
  private boolean hasOwnWork() {
    return replicas.getAll().stream()
            .anyMatch(replica -> initialMachines.contains(replica.getMachine()))
        || (hasOpenExport.getAsBoolean()
            && obsoleteFileIds.longStream().anyMatch(replicas.store.getSegments()::contains));
  }

  /**
   * Returns whether a leader on this node should not start {@code operation} now. Each handoff and
   * each new replica makes a node purge again, and a requester needs all nodes to be done at once.
   */
  public boolean defersOperation(Operation operation) {
    if (!isElapsedBelow(lastDeferralNanos, REQUESTER_TIMEOUT_NANOS)) {
      return false;
    }
    Placement placement = context.map().getPlacement(operation.groupId());
    return !(operation instanceof Operation.Reconfigure target)
        || (placement != null
            && operation.groupId() != Ids.DIRECTORY
            && !LongStream.concat(
                    LongStream.of(target.voterNodeIds()), LongStream.of(target.learnerNodeIds()))
                .allMatch(placement::hasNode));
  }

  /** Returns whether files may hold vectors that were removed too long ago, despite a purge. */
  public boolean isOverdue() {
    return firstAttemptNanos.isPresent()
        && !isElapsedBelow(firstAttemptNanos, OVERDUE_DELAY_NANOS)
        && context.scheduler().currentTimeMillis() - lastPurgeMillis > MAX_RETENTION_MILLIS;
  }

  private boolean isElapsedBelow(OptionalLong startNanos, long limitNanos) {
    return startNanos.isPresent() && context.nanoTime() - startNanos.getAsLong() < limitNanos;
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
    firstAttemptNanos = OptionalLong.of(firstAttemptNanos.orElse(context.nanoTime()));
    purgedMachines.clear();
    initialMachines.clear();
    findUnpurgedReplicas().forEach(replica -> initialMachines.add(replica.getMachine()));
    replicaPurges.clear();
    firstFailureNanos.clear();
    blockedGroups = "";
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
    advanceReplicas();
    List<Replica> remaining = findUnpurgedReplicas();
    startNextReplica(remaining);
    blockedGroups = "";
    isLogBoundaryPartial |= !remaining.isEmpty();
    long delayNanos = POLL_INTERVAL_NANOS;
    if (remaining.stream().allMatch(this::isStalled) && advanceFiles(!remaining.isEmpty())) {
      if (remaining.isEmpty()) {
        finishPurge();
        return;
      }
      finishPartialPurge(remaining);
      delayNanos = STALLED_POLL_INTERVAL_NANOS;
    }
    context.scheduler().schedule(delayNanos, this::poll);
  }

  /** Any number of replicas may wait, but only one rewrites at a time. */
  private void advanceReplicas() {
    if (replicaPurges.values().stream().anyMatch(ReplicaPurge::isRewriting)) {
      return;
    }
    for (ReplicaPurge purge : List.copyOf(replicaPurges.values())) {
      ReplicaPurge.Progress progress = purge.advancePurge();
      StateMachine machine = purge.getMachine();
      if (progress == ReplicaPurge.Progress.DONE) {
        replicaPurges.remove(machine);
        purgedMachines.put(machine, purge.getTransferCount());
        initialMachines.remove(machine);
        firstFailureNanos.remove(machine);
        logBoundary = 0;
      } else if (progress == ReplicaPurge.Progress.FAILED) {
        replicaPurges.remove(machine);
        firstFailureNanos.putIfAbsent(machine, context.nanoTime());
        retryNanos = context.nanoTime() + RETRY_DELAY_NANOS;
      } else if (purge.isRewriting()) {
        return;
      }
    }
  }

  /** The replicas that have failed come last, and in random order. */
  private void startNextReplica(List<Replica> remaining) {
    if (replicaPurges.values().stream().anyMatch(each -> each.getWaitNanos() < START_DELAY_NANOS)) {
      return;
    }
    Map<Boolean, List<Replica>> byFailure =
        remaining.stream()
            .filter(replica -> !replicaPurges.containsKey(replica.getMachine()))
            .collect(
                partitioningBy(replica -> firstFailureNanos.containsKey(replica.getMachine())));
    boolean isRetry = requireNonNull(byFailure.get(false)).isEmpty();
    List<Replica> candidates = requireNonNull(byFailure.get(isRetry));
    if (candidates.isEmpty() || (isRetry && context.nanoTime() < retryNanos)) {
      return;
    }
    Replica replica = candidates.get(context.scheduler().getRandom().nextInt(candidates.size()));
    pendingStep =
        "%s, one of %d replicas".formatted(Ids.formatGroup(replica.getGroupId()), remaining.size());
    replicaPurges.put(
        replica.getMachine(), new ReplicaPurge(replicas, replica, () -> logBoundary = 0));
  }

  /** Returns whether the other replicas' files should not wait for {@code replica}. */
  private boolean isStalled(Replica replica) {
    ReplicaPurge purge = replicaPurges.get(replica.getMachine());
    return firstFailureNanos.containsKey(replica.getMachine())
        || (purge != null && purge.getWaitNanos() >= STALL_TIMEOUT_NANOS);
  }

  /** Completes the purge of all but the {@code stalled} replicas, and reports those. */
  private void finishPartialPurge(List<Replica> stalled) {
    pendingStep = formatGroups(stalled);
    long nowNanos = context.nanoTime();
    blockedGroups =
        formatGroups(
            stalled.stream()
                .filter(
                    replica ->
                        nowNanos - firstFailureNanos.getOrDefault(replica.getMachine(), nowNanos)
                            >= FAILURE_TIMEOUT_NANOS)
                .toList());
    if (completedLogBoundary != logBoundary) {
      completedLogBoundary = logBoundary;
      LOGGER.warn("The purge is complete except for {}, and will go on trying", pendingStep);
      context
          .workers()
          .submit(
              Workers.Lane.LOG,
              () -> {
                replicas.store.getSegments().completeDeletions(false);
                return true;
              },
              _ -> {});
    }
  }

  private static String formatGroups(List<Replica> groups) {
    String names =
        groups.stream()
            .limit(MAX_NAMED_GROUP_COUNT)
            .map(replica -> Ids.formatGroup(replica.getGroupId()))
            .collect(joining(", "));
    return groups.size() > MAX_NAMED_GROUP_COUNT
        ? "%s and %d more".formatted(names, groups.size() - MAX_NAMED_GROUP_COUNT)
        : names;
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
  private boolean advanceFiles(boolean isPartial) {
    if (logBoundary == 0 || (isLogBoundaryPartial && !isPartial)) {
      isLogBoundaryPartial = isPartial;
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
              boolean isComplete = !replicas.store.getSegments().hasDamagedFiles();
              if (isComplete) {
                replicas.store.getSegments().storePurgeTime(finishedPurgeMillis);
              }
              return isComplete;
            },
            isComplete -> {
              hasDamagedFiles = !isComplete;
              if (isComplete) {
                lastPurgeMillis = finishedPurgeMillis;
                firstAttemptNanos =
                    purgeCount == finishedPurgeCount ? OptionalLong.empty() : firstAttemptNanos;
              }
              isRunning = false;
              if (purgeCount != finishedPurgeCount) {
                startPolling();
              }
            });
  }
}
