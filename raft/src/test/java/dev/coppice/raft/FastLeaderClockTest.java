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

    expectKnownFailure(group, replaceLeader(group));
  }

  @Test
  void newLeaderOutwaitsARemovedHolder() {
    SimulatedGroup group = createGroupWithUnreachableHolder(3);
    removeHolder(group);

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
