package dev.coppice.server.replica.maintenance;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Rewrites the segments of one replica that hold removed rows. */
final class ReplicaPurge {
  /** The state of the purge. */
  enum Progress {
    RUNNING,
    DONE,
    /** The group has no majority, the disk is full, or the replica was replaced. */
    FAILED
  }

  /** An ID shard's intent for an unavailable cell stays open for as long as that outage. */
  private static final long OPEN_WORK_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final ReplicaSet replicas;
  private final Replica replica;
  private final StateMachine machine;
  private final Runnable onRewritten;

  /** Null until the replica has applied every acknowledged write. */
  private @Nullable BooleanSupplier hasOpenWorkEnded;

  /** The stores that are being rewritten, or null during a wait. */
  private @Nullable List<PointStore> stores;

  /** Whether no open intent or handoff held a removed row when {@link #stores} was set. */
  private boolean isFinalPass;

  private boolean hasRunEarlyPass;
  private long lastProgressNanos;
  private long transferCount;
  private boolean isRewriting;
  private boolean hasFailed;

  ReplicaPurge(ReplicaSet replicas, Replica replica, Runnable onRewritten) {
    this.onRewritten = onRewritten;
    lastProgressNanos = replicas.context.nanoTime();
    this.replicas = replicas;
    this.replica = replica;
    machine = replica.getMachine();
    replica.read(
        isCurrent -> {
          hasFailed = !isCurrent;
          hasOpenWorkEnded = machine.trackOpenWork();
        });
  }

  StateMachine getMachine() {
    return machine;
  }

  /** Returns how many of the machine's transfers this purge covers. */
  long getTransferCount() {
    return transferCount;
  }

  boolean isRewriting() {
    return isRewriting;
  }

  /** Returns for how long this purge has done nothing but wait. */
  long getWaitNanos() {
    return isRewriting ? 0 : replicas.context.nanoTime() - lastProgressNanos;
  }

  Progress advancePurge() {
    if (hasFailed || replica.isClosed() || !replica.getMachine().equals(machine)) {
      return Progress.FAILED;
    }
    if (isRewriting || hasOpenWorkEnded == null) {
      return Progress.RUNNING;
    }
    if (stores == null) {
      isFinalPass = hasOpenWorkEnded.getAsBoolean();
      if (isFinalPass) {
        transferCount = machine.getTransferCount();
        machine.dropRemovedVectors();
      } else if (hasRunEarlyPass
          || getWaitNanos() < OPEN_WORK_TIMEOUT_NANOS
          || machine.defersLargeRewrites()) {
        return Progress.RUNNING;
      }
      stores = machine.getStores();
      stores.forEach(PointStore::beginPurge);
    }
    for (PointStore store : stores) {
      if (!store.isPurged()) {
        startRewrite(store);
        return Progress.RUNNING;
      }
    }
    if (isFinalPass) {
      return Progress.DONE;
    }
    hasRunEarlyPass = true;
    stores = null;
    onRewritten.run();
    return Progress.RUNNING;
  }

  private void startRewrite(PointStore store) {
    MaintenanceTask task = store.startPurgeRewrite();
    if (task == null) {
      return;
    }
    isRewriting = true;
    replicas
        .context
        .workers()
        .submit(
            Workers.Lane.BACKGROUND,
            () -> StoreMaintainer.tryRun(task),
            failure -> {
              isRewriting = false;
              lastProgressNanos = replicas.context.nanoTime();
              hasFailed = failure.isPresent();
              store.finishMaintenance(task);
              if (failure.orElse(null) instanceof CorruptSegmentException corruption) {
                replicas.getScrubber().removeUsers(corruption.getFileId());
              } else if (!hasFailed && !replica.isClosed()) {
                replica.writeCheckpoint(); // Frees the replaced file.
              }
            });
  }
}
