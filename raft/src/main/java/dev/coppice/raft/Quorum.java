package dev.coppice.raft;

import dev.coppice.raft.state.Configuration;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The quorum rule of elections, commits and reads.
 *
 * <p>A quorum is a majority that includes half of all voters as recovered, a majority of recovered
 * and intact voters, or all voters if none of them is empty. Each intersects every majority in a
 * voter that has lost no state, provided that fewer than a majority of the voters have lost state
 * and not yet recovered.
 */
final class Quorum {
  private Quorum() {}

  /**
   * Returns whether the participants are a quorum of the latest configuration and, until that is
   * known to be committed, of the previous one. The two may overlap in only one voter, whose disk
   * may be old.
   *
   * @param getState returns the state of a participant, and null for any other member
   */
  static boolean isReached(Replica replica, LongFunction<@Nullable RecoveryState> getState) {
    Configuration latest = replica.getConfiguration();
    Configuration committed = replica.getCommittedConfiguration();
    return isReached(latest, getState)
        && (committed.version() == latest.version() || isReached(committed, getState));
  }

  static boolean isReached(
      Configuration configuration, LongFunction<@Nullable RecoveryState> getState) {
    int participantCount = 0;
    int recoveredCount = 0;
    int intactCount = 0;
    int emptyCount = 0;
    for (long voterId : configuration.voters()) {
      RecoveryState state = getState.apply(voterId);
      participantCount += state != null ? 1 : 0;
      recoveredCount += state == RecoveryState.RECOVERED ? 1 : 0;
      intactCount += state == RecoveryState.INTACT ? 1 : 0;
      emptyCount += state == RecoveryState.EMPTY ? 1 : 0;
    }
    int voterCount = configuration.voters().length;
    boolean isUnanimous = participantCount == voterCount && emptyCount == 0;
    // Half would not do: the only other voter with the fence of a copy may have lost it.
    boolean hasIntactMajority = recoveredCount + intactCount >= configuration.getQuorumSize();
    return participantCount >= configuration.getQuorumSize()
        && (2 * recoveredCount >= voterCount || isUnanimous || hasIntactMajority);
  }
}
