package dev.coppice.server.replica.disk;

import dev.coppice.raft.RaftNode;
import dev.coppice.server.replica.Replica;

/**
 * An empty entry by which a leader tests the disks of its voters. A voter answers its peers without
 * its disk, and notices a stall only seconds after it has tried to write.
 */
public final class SyncProbe {
  private final Replica replica;
  private final RaftNode raft;

  /** The term of the entry, or 0 if there is none. */
  private long term;

  private long index;

  public SyncProbe(Replica replica) {
    this.replica = replica;
    raft = replica.getRaft();
  }

  /** Appends the entry, unless one is pending. The replica must be a ready leader. */
  public void appendEntry() {
    if (!isPending()) {
      term = raft.getTerm();
      replica.updateRaft(node -> index = node.propose(new byte[0]));
    }
  }

  public boolean isCommitted() {
    return isPending() && raft.getCommitIndex() >= index;
  }

  public boolean isSyncedBy(long voter) {
    return isPending() && raft.getMatchIndex(voter) >= index;
  }

  public void discardEntry() {
    term = 0;
  }

  private boolean isPending() {
    return raft.isLeader() && term == raft.getTerm();
  }
}
