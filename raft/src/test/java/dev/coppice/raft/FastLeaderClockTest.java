package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write must outwait the lease of an unreachable holder. With a fast clock on the leader, some
 * cases are expected to fail; see journal/fast-leader-clock.md.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class FastLeaderClockTest {
  private final boolean isClockFast;

  FastLeaderClockTest(boolean isClockFast) {
    this.isClockFast = isClockFast;
  }

  @Test
  void leaderOutwaitsAHolderThatItHasRemoved() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    removeHolder(group);

    writeAtLeader(group, 1);
  }

  @Test
  void removalEndsNoLeaseThatHasExpiredOnlyOnTheLeader() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    accelerateClock(group, 1);
    group.scheduler.runFor(500 * MILLISECOND);
    removeHolder(group);

    writeAtLeader(group, 1);
  }

  @Test
  void soleVoterOutwaitsALease() {
    expectKnownFailure(createGroupWithUnreachableHolder(1), 1);
  }

  @Test
  void leaderWithAnOldVoterOutwaitsALease() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    group.getMember(2).reportsClock = false;

    expectKnownFailure(group, 1);
  }

  @Test
  void newLeaderOutwaitsALeaseOfThePreviousTerm() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);

    writeAtLeader(group, replaceLeader(group));
  }

  @Test
  void newLeaderOutwaitsARemovedHolder() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    removeHolder(group);

    writeAtLeader(group, replaceLeader(group));
  }

  @Test
  void newLeaderOutwaitsALeaseAlthoughItsVoterRestarts() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    long leaderId = replaceLeader(group);
    accelerateClock(group, leaderId);
    group.scheduler.runFor(100 * MILLISECOND);
    SimulatedMember voter = group.getMember(leaderId == 2 ? 3 : 2);
    voter.keepsCommitPosition = true;
    voter.crash();
    voter.restart();
    group.getMember(1).restart();

    group.writeUntilReported(leaderId);
  }

  @Test
  void newLeaderWithAnOldVoterOutwaitsALease() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    group.getMember(2).reportsClock = false;
    group.getMember(3).reportsClock = false;

    expectKnownFailure(group, replaceLeader(group));
  }

  /** Member 2 has missed the lease, and that has expired on the clock of member 3. */
  @Test
  void leaderWhoseClockWasFastBeforeItsElectionOutwaitsALease() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    group.partition(2);
    group.acquireLease(4);
    group.network.healLinks();
    group.partition(1, 4);
    accelerateClock(group, 3);
    group.scheduler.runFor(400 * MILLISECOND);

    expectKnownFailure(group, replaceLeader(group));
  }

  private static SimulatedGroup createGroupWithUnreachableHolder(int voterCount) {
    SimulatedGroup group = SimulatedGroup.createIdle(1, voterCount, 1);
    group.acquireLease(voterCount + 1L);
    group.partition(voterCount + 1L);
    return group;
  }

  private static void removeHolder(SimulatedGroup group) {
    long[] voterIds = {1, 2, 3};
    group
        .getMember(1)
        .submit(node -> assertThat(node.proposeConfiguration(voterIds, new long[0])).isTrue());
    group.scheduler.runFor(10 * MILLISECOND);
  }

  private static long replaceLeader(SimulatedGroup group) {
    group.getMember(1).crash();
    group.getMember(2).submit(RaftNode::suspectLeader);
    group.getMember(3).submit(RaftNode::campaign);
    group.waitUntil("election", () -> group.findLeader().isPresent());
    return group.findLeader().orElseThrow().memberId;
  }

  private void accelerateClock(SimulatedGroup group, long memberId) {
    if (isClockFast) {
      group.getMember(memberId).setClockRate(3);
    }
  }

  /** {@link SimulatedMember#checkLease} throws if the write is reported during the lease. */
  private void writeAtLeader(SimulatedGroup group, long leaderId) {
    accelerateClock(group, leaderId);
    group.writeUntilReported(leaderId);
  }

  private void expectKnownFailure(SimulatedGroup group, long leaderId) {
    if (isClockFast) {
      assertThatThrownBy(() -> writeAtLeader(group, leaderId), "the known issue no longer shows")
          .hasMessageContaining("holds a lease");
    } else {
      writeAtLeader(group, leaderId);
    }
  }
}
