package dev.coppice.raft.probe;

/**
 * What a member tells a reader that probes it; see {@link ProbeRound}.
 *
 * @param configurationVersion that of the latest configuration in the member's log
 * @param index the commit index if {@code isLeader}, and otherwise the last index of the log
 * @param isLeader the member leads {@code term}, and has committed an entry of it
 */
public record ProbeAnswer(
    long memberId, long term, long configurationVersion, long index, boolean isLeader) {
  /** The answer of a node that has no member with a {@link ProbeState}. It counts in no round. */
  public static final ProbeAnswer NONE = new ProbeAnswer(0, 0, 0, 0, false);
}
