package dev.coppice.server.replica.maintenance;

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

  private final ReplicaSet replicas;
  private final Replica replica;
  private final StateMachine machine;

  /** Null until the replica has applied every acknowledged write. */
  private @Nullable BooleanSupplier hasOpenWorkEnded;

  /** Null until no open intent or handoff holds a removed row. */
  private @Nullable List<PointStore> stores;

  private long transferCount;
  private boolean isRewriting;
  private boolean hasFailed;

  ReplicaPurge(ReplicaSet replicas, Replica replica) {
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

  Progress advancePurge() {
    if (hasFailed || replica.isClosed() || !replica.getMachine().equals(machine)) {
      return Progress.FAILED;
    }
    if (isRewriting || hasOpenWorkEnded == null || !hasOpenWorkEnded.getAsBoolean()) {
      return Progress.RUNNING;
    }
    if (stores == null) {
      transferCount = machine.getTransferCount();
      machine.dropRemovedVectors();
      stores = machine.getStores();
      stores.forEach(PointStore::beginPurge);
    }
    for (PointStore store : stores) {
      if (!store.isPurged()) {
        startRewrite(store);
        return Progress.RUNNING;
      }
    }
    return Progress.DONE;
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
