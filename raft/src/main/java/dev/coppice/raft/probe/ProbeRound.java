package dev.coppice.raft.probe;

import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.Configuration;

/**
 * Derives a read index from the answers of a majority of the voters, without a clock or a leader.
 *
 * <p>All answers must be to probes that were sent after the read began. An entry that was committed
 * before then is in the log of a majority, and so in that of a voter which has answered. The
 * highest index therefore covers it. If no answer has a higher term than a leader's, no later
 * leader had committed anything, and that leader's commit index is enough.
 */
public final class ProbeRound {
  private final Configuration configuration;

  /** One bit for each index into the voters. */
  private long answerMask;

  private long maxTerm;
  private long maxIndex;
  private long leaderTerm;
  private long leaderIndex;

  ProbeRound(Configuration configuration) {
    this.configuration = configuration;
  }

  /** Returns false if {@code answer} cannot count: it is not from a voter of this configuration. */
  public boolean addAnswer(ProbeAnswer answer) {
    int voterIndex = findVoterIndex(answer.memberId());
    if (voterIndex < 0 || answer.configurationVersion() != configuration.version()) {
      return false;
    }
    answerMask |= 1L << voterIndex;
    maxTerm = Math.max(maxTerm, answer.term());
    maxIndex = Math.max(maxIndex, answer.index());
    if (answer.isLeader() && answer.term() > leaderTerm) {
      leaderTerm = answer.term();
      leaderIndex = answer.index();
    }
    return true;
  }

  /** Returns how many further voters must answer. The other getters are valid once this is 0. */
  public int getMissingCount() {
    return Math.max(0, configuration.getQuorumSize() - Long.bitCount(answerMask));
  }

  /** Returns the index that the reader must have applied. */
  public long getTargetIndex() {
    return getCommitTerm() != 0 ? leaderIndex : maxIndex;
  }

  /**
   * Returns the term whose leader has committed the target index, for {@link RaftNode#learnCommit}.
   * If it is 0, that index may never be committed, and a reader that lacks it needs ReadIndex.
   */
  public long getCommitTerm() {
    return leaderTerm == maxTerm ? leaderTerm : 0;
  }

  private int findVoterIndex(long memberId) {
    long[] voters = configuration.voters();
    int voterIndex = voters.length - 1;
    while (voterIndex >= 0 && voters[voterIndex] != memberId) {
      voterIndex--;
    }
    return voterIndex;
  }
}
