package dev.coppice.server.message;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.schema.Added;
import dev.coppice.raft.state.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The copies and pulls of caches. */
public sealed interface CacheMessage extends NodeMessage {
  /**
   * Tells the voters and caches of a cell its new cache set, before their next reports would. The
   * caches pass it on, because the handshakes with all of them would stall the directory's leader.
   * It has no reply.
   *
   * @param placement null for the new cell of a split, which the directory does not know yet
   * @param isStaged the notice is from the donor of that split, and the voters of the new cell have
   *     indexed its points
   */
  @Added
  record CacheNotice(Fact.CacheSet cacheSet, Fact.@Nullable Placement placement, boolean isStaged)
      implements CacheMessage {
    private static final int FAN_OUT = 4;

    /**
     * Returns the caches that the one at {@code index} in the set notifies; -1 is the first sender.
     */
    public LongStream streamRecipients(int index) {
      return Arrays.stream(cacheSet.nodeIds()).skip(FAN_OUT * (index + 1L)).limit(FAN_OUT);
    }
  }

  /**
   * Asks a voter, or an earlier cache of the set, for a {@code SnapshotOffer}.
   *
   * @param cacheSet the sender's version, which may arrive before the {@link CacheNotice}
   * @param nodeId the sender
   * @param allowsLeader false while another voter may be able to send the copy
   */
  @Added
  record CacheCopyRequest(Fact.CacheSet cacheSet, long nodeId, boolean allowsLeader)
      implements CacheMessage {}

  /**
   * Asks for the committed entries after those that a cache has applied. Unless its reply is full,
   * the receiver answers only after a confirmation that it has started after the pull arrived.
   *
   * @param appliedTerm that of the entry at {@code appliedIndex}
   * @param depth the sender's level in the pull tree. A cache serves only deeper ones, so that
   *     nodes with different versions of the set form no cycle.
   * @param allowsLeader false unless the sender knows that the receiver leads, and has no other
   *     source
   * @param nodeId the sender
   * @param isOverlapping the sender has another open pull at the receiver, whose entries the reply
   *     omits
   */
  @Added
  record CachePull(
      long label,
      long appliedIndex,
      long appliedTerm,
      int depth,
      boolean allowsLeader,
      long nodeId,
      boolean isOverlapping)
      implements CacheMessage {}

  /**
   * The answer to a {@link CachePull}.
   *
   * @param entries consecutive, from the one after {@code previousIndex}
   * @param leaderNodeId the cell's leader as far as the sender knows, or 0
   */
  @Added
  record CachePullReply(
      PullStatus status, long previousIndex, List<Entry> entries, long leaderNodeId)
      implements CacheMessage {}

  /** What a {@link CachePullReply} says about the cache. */
  enum PullStatus {
    /** With the entries, it has all that was committed before the pull was sent. */
    CURRENT,
    /** The reply is full, and more entries follow. */
    BEHIND,
    /** The sender no longer has the next entry. */
    TRUNCATED,
    /** It has applied an entry that the group lacks, because a majority has lost data. */
    DIVERGED
  }
}
