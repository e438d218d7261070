package dev.coppice.server.replica;

import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.PersistentState;
import java.util.List;

/**
 * The state of a replica that will never change again.
 *
 * @param raft its entries are those that {@code machine} has not applied
 */
public record HaltedReplica(
    long groupId, long memberId, PersistentState raft, StateMachine machine) {
  public long getLastTerm() {
    return raft.entries().isEmpty() ? raft.snapshot().term() : raft.entries().getLast().term();
  }

  public long getLastIndex() {
    return raft.snapshot().index() + raft.entries().size();
  }

  /** Returns the commands whose commit the replica has not seen. They may be acknowledged. */
  public List<byte[]> getUnappliedCommands() {
    return raft.entries().stream().map(Entry::command).filter(each -> each.length > 0).toList();
  }
}
