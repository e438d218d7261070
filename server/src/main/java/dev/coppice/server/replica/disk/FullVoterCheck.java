package dev.coppice.server.replica.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.raft.RaftNode;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.HandoffMessage.HandoffChunk;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Decides whether a voter that has space only for deletes must be demoted. It can replace a lost
 * voter for as long as its group takes no insertions and it stores the other entries.
 */
public final class FullVoterCheck {
  /** How long an insertion counts as recent, and how long a voter may lack a committed entry. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** The commit index at {@code timeNanos}, which a voter did not have then. */
  private record MissingEntry(long index, long timeNanos) {}

  private final Scheduler scheduler;
  private final RaftNode raft;
  private final Long2ObjectMap<MissingEntry> missingEntriesByVoter =
      new Long2ObjectOpenHashMap<>(0);
  private long insertionExpiryNanos = Long.MIN_VALUE;

  public FullVoterCheck(Scheduler scheduler, RaftNode raft) {
    this.scheduler = scheduler;
    this.raft = raft;
  }

  /** Records a request to the leader, and returns whether it is the first recent insertion. */
  public boolean recordRequest(Message request) {
    boolean hasInsertions =
        switch (request) {
          case WriteRequest write -> !write.isDelete();
          case CellWrite write -> !write.changes().insertions().isEmpty();
          case HandoffChunk _ -> true;
          default -> false;
        };
    if (!hasInsertions) {
      return false;
    }
    long nowNanos = scheduler.nanoTime();
    boolean isFirst = nowNanos >= insertionExpiryNanos;
    insertionExpiryNanos = nowNanos + TIMEOUT_NANOS;
    return isFirst;
  }

  /** Call it on the leader, periodically while the disk of {@code voter} is full. */
  public boolean needsDemotion(long voter) {
    long nowNanos = scheduler.nanoTime();
    long matchIndex = raft.getMatchIndex(voter);
    MissingEntry missing = missingEntriesByVoter.get(voter);
    if (matchIndex >= raft.getCommitIndex()) {
      missingEntriesByVoter.remove(voter);
    } else if (missing == null || matchIndex >= missing.index()) {
      missingEntriesByVoter.put(voter, new MissingEntry(raft.getCommitIndex(), nowNanos));
    } else if (nowNanos - missing.timeNanos() >= TIMEOUT_NANOS) {
      return true;
    }
    return nowNanos < insertionExpiryNanos;
  }
}
