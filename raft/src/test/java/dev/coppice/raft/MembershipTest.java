package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.state.PersistentState;
import org.junit.jupiter.api.Test;

/** Configuration changes in a simulated group. */
final class MembershipTest {
  @Test
  void twoOfFourVotersDoNotCommit() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 4, 1);
    long commitIndex = group.getNode(1).getCommitIndex();
    group.partition(1, 2, 5);
    group.submitWrite(1, 10);
    group.scheduler.runFor(5 * SECOND);
    assertThat(group.getNode(2).getLastIndex()).isEqualTo(commitIndex + 1);
    assertThat(group.checker.getAppliedIndex()).isEqualTo(commitIndex);
  }

  @Test
  void demotedVoterWithLongestLogRestoresProgressWithoutItsOwnVote() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 4, 0);
    group.partition(1, 4);
    proposeConfiguration(group, new long[] {1, 2, 3}, new long[] {4});
    group.scheduler.runFor(10 * MILLISECOND);
    group.getMember(1).crash();
    group.network.healLinks();
    group.partition(3);
    group.scheduler.runFor(5 * SECOND);
    assertThat(group.findLeader()).isEmpty();
    group.network.healLinks();
    group.writeUntilReported(2, 3);
    group.scheduler.runFor(2 * SECOND);
    assertThat(group.getCount(Event.ELECTION_WON_AS_NON_VOTER)).isEqualTo(1);
    assertThat(group.findLeader().orElseThrow().memberId).isIn(2L, 3L);
  }

  @Test
  void refusesUnsafeChanges() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 2);
    RaftNode leader = group.getNode(1);
    long[] none = {};
    assertThat(leader.proposeConfiguration(new long[] {1, 2, 3, 4, 5}, none)).isFalse();
    assertThat(leader.proposeConfiguration(new long[] {1, 2, 4}, none)).isFalse();
    assertThat(leader.proposeConfiguration(new long[] {2, 3}, none)).isFalse();
    assertThat(leader.proposeConfiguration(new long[] {1, 2, 3, 9}, none)).isFalse();
    group.partition(3);
    group.writeUntilReported(1);
    group.scheduler.runFor(SECOND);
    assertThat(leader.proposeConfiguration(new long[] {1, 3}, new long[] {2})).isFalse();
    assertThat(leader.proposeConfiguration(new long[] {1, 2}, none)).isFalse();
    assertThat(leader.proposeConfiguration(new long[] {1, 2}, new long[] {3})).isTrue();
    assertThat(leader.proposeConfiguration(new long[] {1}, new long[] {2, 3})).isFalse();
  }

  @Test
  void transferToMemberBeingRemovedIsIgnored() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    proposeConfiguration(group, new long[] {1, 2}, new long[] {3});
    group.getMember(1).submit(node -> node.transferLeadership(3));
    assertThat(group.getNode(1).isReadyLeader()).isTrue();
    group.waitUntilIdle();
    assertThat(group.getNode(1).isReadyLeader()).isTrue();
    proposeConfiguration(group, new long[] {1, 2}, new long[0]);
    group.waitUntilIdle();
    assertThat(group.getMember(3).isRemoved()).isTrue();
  }

  @Test
  void absentMemberLearnsOfRemovalOnItsNextRead() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    group.partition(4);
    proposeConfiguration(group, new long[] {1, 2, 3}, new long[0]);
    group.waitUntilIdle();
    group.network.healLinks();
    assertThat(group.getMember(4).isRemoved()).isFalse();
    group.getMember(4).startRead();
    group.waitUntilIdle();
    assertThat(group.getMember(4).isRemoved()).isTrue();
  }

  @Test
  void unreachableRemovedReaderDelaysNoWrite() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    group.readUntilReady(4);
    group.partition(4);
    proposeConfiguration(group, new long[] {1, 2, 3}, new long[0]);
    assertThat(group.writeUntilReported(1)).isLessThan(10 * MILLISECOND);
  }

  @Test
  void learnerIsNotContactedBeforeItsAdditionIsCommitted() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    RaftNode learner = group.addMember(PersistentState.createEmpty()).node;
    group.partition(2, 3);
    proposeConfiguration(group, new long[] {1, 2, 3}, new long[] {4});
    group.scheduler.runFor(200 * MILLISECOND);
    assertThat(learner.getTerm()).isZero();
    group.network.healLinks();
    group.waitUntilIdle();
    assertThat(learner.getAppliedConfiguration().isLearner(4)).isTrue();
  }

  private static void proposeConfiguration(SimulatedGroup group, long[] voters, long[] learners) {
    group
        .getMember(1)
        .submit(node -> assertThat(node.proposeConfiguration(voters, learners)).isTrue());
  }
}
