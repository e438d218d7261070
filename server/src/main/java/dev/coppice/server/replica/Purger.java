package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.PurgeReply;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.Workers;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Removes the vectors that were deleted or overwritten before a purge began from the files of a
 * node: first from the segments of one replica after another, then from the WAL. A purge begins
 * once a day and on request. See journal/erasure.md.
 */
public final class Purger {
  private static final long INTERVAL_NANOS = HOURS.toNanos(24);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(1000);
  private static final int MAX_REMEMBERED_ID_COUNT = 64;

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final LongLinkedOpenHashSet purgeIds = new LongLinkedOpenHashSet();

  /** A snapshot brings a new machine, whose files may come from a node that is not purged yet. */
  private final Set<StateMachine> purgedMachines = Collections.newSetFromMap(new WeakHashMap<>());

  /** The segment files that no store used when the last replica had been purged. */
  private final LongSet obsoleteFileIds = new LongOpenHashSet();

  private @Nullable ReplicaPurge replicaPurge;

  /** The first sequence of the log files that may stay; 0 while replicas are being purged. */
  private long logBoundary;

  private boolean deletesQuarantine;
  private boolean isRunning;
  private long retryNanos;
  private int purgeCount;
  private String pendingStep = "";

  public Purger(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
    // Node ids are random, so the nodes take turns.
    context.scheduler().schedule(hashToPhaseNanos(context.nodeId()), this::purgePeriodically);
  }

  /** Begins a purge if {@code purgeId} is new, and returns the progress. */
  public PurgeReply handleRequest(long purgeId) {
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

  private static long hashToPhaseNanos(long nodeId) {
    return INTERVAL_NANOS
        - Math.floorMod(HashCommon.mix(nodeId), INTERVAL_NANOS - HOURS.toNanos(1));
  }

  private void purgePeriodically() {
    context.scheduler().schedule(INTERVAL_NANOS, this::purgePeriodically);
    beginPurge();
  }

  private void beginPurge() {
    purgeCount++;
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
        purgedMachines.add(replicaPurge.getMachine());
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
        .filter(replica -> !purgedMachines.contains(replica.getMachine()))
        .toList();
  }

  /** Returns whether the old log files and the replaced segment files are gone. */
  private boolean advanceFiles() {
    if (logBoundary == 0) {
      logBoundary = replicas.store.expireLog();
      obsoleteFileIds.addAll(LongSet.of(replicas.store.getSegments().listFileIds()));
    }
    replicas.getAll().stream()
        .flatMap(replica -> replica.getMachine().getStores().stream())
        .flatMapToLong(PointStore::getFileIds)
        .forEach(obsoleteFileIds::remove);
    obsoleteFileIds.removeIf((long fileId) -> !replicas.store.getSegments().contains(fileId));
    pendingStep =
        "the old log files, and %d segment files that a checkpoint, copy or export still uses"
            .formatted(obsoleteFileIds.size());
    return obsoleteFileIds.isEmpty() && replicas.store.getWal().getFirstSequence() >= logBoundary;
  }

  /** The {@code LOG} lane is ordered, so this task follows the deletion of the log files. */
  private void finishPurge() {
    int finishedPurgeCount = purgeCount;
    boolean isQuarantineDeleted = deletesQuarantine;
    deletesQuarantine = false;
    context
        .workers()
        .submit(
            Workers.Lane.LOG,
            () -> {
              replicas.store.getSegments().completeDeletions(isQuarantineDeleted);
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
