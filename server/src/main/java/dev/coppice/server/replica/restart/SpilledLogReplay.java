package dev.coppice.server.replica.restart;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.server.persistence.SpilledCommands;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.replica.maintenance.StoreMaintainer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the committed entries whose commands are {@link SpilledCommands spilled} one at a time,
 * before their replica starts. The result equals a checkpoint that the earlier run could have
 * written.
 */
public final class SpilledLogReplay {
  /** A store is flushed during the replay at this fraction of the write memory. */
  private static final int FLUSH_DIVISOR = 4;

  /**
   * The state with which the replica starts. It has no placeholder.
   *
   * @param corruption if not null, the machine has applied a part of a command
   */
  public record Result(PersistentState state, @Nullable CorruptSegmentException corruption) {}

  private SpilledLogReplay() {}

  public static Result replayLog(
      SpilledCommands commands,
      long memberId,
      PersistentState state,
      StateMachine machine,
      long writeMemoryBytes) {
    if (state.entries().stream().noneMatch(commands::isSpilled)) {
      return new Result(state, null);
    }
    int appliedCount = 0;
    long maxBufferedBytes = writeMemoryBytes / FLUSH_DIVISOR;
    CorruptSegmentException corruption = null;
    try {
      for (Entry entry : state.entries()) {
        if (needsReplica(entry, state, memberId)) {
          break;
        }
        if (entry.configuration() == null && entry.command().length > 0) {
          var _ = machine.apply(entry.index(), commands.restoreCommand(entry).command());
        }
        appliedCount++;
        if (!tryFlushStores(machine, maxBufferedBytes)) {
          maxBufferedBytes = Long.MAX_VALUE;
        }
      }
    } catch (CorruptSegmentException failure) {
      corruption = failure;
    }
    List<Entry> laterEntries = state.entries().subList(appliedCount, state.entries().size());
    return new Result(
        new PersistentState(
            state.hardState(),
            RaftNode.getSnapshotAt(state, state.snapshot().index() + appliedCount),
            laterEntries.stream().map(commands::restoreCommand).toList()),
        corruption);
  }

  /** Only a running replica can commit an entry, apply an attachment or leave its group. */
  private static boolean needsReplica(Entry entry, PersistentState state, long memberId) {
    return entry.index() > state.hardState().commitIndex()
        || entry.attachmentId() != 0
        || (entry.configuration() != null && !entry.configuration().contains(memberId));
  }

  /** Returns false if the disk has failed. The replica reports that when it flushes again. */
  private static boolean tryFlushStores(StateMachine machine, long maxBufferedBytes) {
    for (PointStore store : machine.getStores()) {
      MaintenanceTask task =
          store.getBufferedBytes() > maxBufferedBytes ? store.startFlush() : null;
      if (task != null) {
        boolean hasFailed = StoreMaintainer.tryRun(task).isPresent();
        store.finishMaintenance(task);
        if (hasFailed) {
          return false;
        }
      }
    }
    return true;
  }
}
