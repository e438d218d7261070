package dev.coppice.server.message;

import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.codec.Added;
import dev.coppice.raft.Entry;
import java.util.List;

/** The copies and pulls of caches. They need {@code FeatureLevel.CLOCK_FREE}. */
public sealed interface CacheMessage extends NodeMessage {
  /** Tells the caches and voters of a cell its new cache set and its placement. It has no reply. */
  @Added
  record CacheNotice(List<Fact> facts) implements CacheMessage {}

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
   * Asks for the committed entries after those that a cache has applied. The receiver answers only
   * after a confirmation that it has started after the pull arrived.
   *
   * @param appliedTerm that of the entry at {@code appliedIndex}
   * @param depth the sender's level in the pull tree. A cache serves only deeper ones, so that
   *     nodes with different versions of the set form no cycle.
   * @param allowsLeader false unless the sender knows that the receiver leads, and has no other
   *     source
   */
  @Added
  record CachePull(long label, long appliedIndex, long appliedTerm, int depth, boolean allowsLeader)
      implements CacheMessage {}

  /**
   * The answer to a {@link CachePull}.
   *
   * @param entries consecutive, from the one after the pull's {@code appliedIndex}
   * @param leaderNodeId the cell's leader as far as the sender knows, or 0
   */
  @Added
  record CachePullReply(PullStatus status, List<Entry> entries, long leaderNodeId)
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
