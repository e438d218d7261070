package dev.coppice.raft.state;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The members of a group. Member ids are opaque, non-zero and never reused within a group.
 *
 * @param version increases by one with each change; 0 only in {@link #EMPTY}
 * @param voters members that count towards quorums
 * @param learners members that only receive the log and serve reads
 * @param demotedVoters the learners that were voters until they became absent; the core only stores
 *     them
 */
public record Configuration(long version, long[] voters, long[] learners, long[] demotedVoters) {
  /** The configuration of a replica that has received nothing yet. */
  public static final Configuration EMPTY = new Configuration(0, new long[0], new long[0]);

  /** Rejects zero and duplicate member ids, and demoted voters that are not learners. */
  public Configuration {
    long distinctCount =
        LongStream.concat(Arrays.stream(voters), Arrays.stream(learners))
            .filter(memberId -> memberId != 0)
            .distinct()
            .count();
    if (distinctCount != voters.length + learners.length) {
      throw new IllegalArgumentException(
          "voters=%s and learners=%s must hold distinct non-zero member ids"
              .formatted(Arrays.toString(voters), Arrays.toString(learners)));
    }
    if (!Arrays.stream(demotedVoters).allMatch(memberId -> containsId(learners, memberId))) {
      throw new IllegalArgumentException(
          "demotedVoters=%s must be among learners=%s"
              .formatted(Arrays.toString(demotedVoters), Arrays.toString(learners)));
    }
  }

  public Configuration(long version, long[] voters, long[] learners) {
    this(version, voters, learners, new long[0]);
  }

  public boolean isDemoted(long memberId) {
    return containsId(demotedVoters, memberId);
  }

  /** Returns the voters followed by the demoted voters. */
  public long[] getNominalVoters() {
    return LongStream.concat(Arrays.stream(voters), Arrays.stream(demotedVoters)).toArray();
  }

  public boolean isVoter(long memberId) {
    return containsId(voters, memberId);
  }

  public boolean isLearner(long memberId) {
    return containsId(learners, memberId);
  }

  public boolean contains(long memberId) {
    return isVoter(memberId) || isLearner(memberId);
  }

  /** Returns the voters followed by the learners. */
  public long[] getMembers() {
    long[] members = Arrays.copyOf(voters, voters.length + learners.length);
    System.arraycopy(learners, 0, members, voters.length, learners.length);
    return members;
  }

  /** Returns the size of a majority of the voters. */
  public int getQuorumSize() {
    return voters.length / 2 + 1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Configuration that
        && version == that.version
        && Arrays.equals(voters, that.voters)
        && Arrays.equals(learners, that.learners)
        && Arrays.equals(demotedVoters, that.demotedVoters);
  }

  @Override
  public int hashCode() {
    return (Long.hashCode(version) * 31 + Arrays.hashCode(voters)) * 31 + Arrays.hashCode(learners);
  }

  @Override
  public String toString() {
    return "Configuration[version=%d, voters=%s, learners=%s, demotedVoters=%s]"
        .formatted(
            version,
            Arrays.toString(voters),
            Arrays.toString(learners),
            Arrays.toString(demotedVoters));
  }

  private static boolean containsId(long[] memberIds, long memberId) {
    for (long candidate : memberIds) {
      if (candidate == memberId) {
        return true;
      }
    }
    return false;
  }
}
