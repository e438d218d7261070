package dev.coppice.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoveryTest {
  @ParameterizedTest
  @CsvSource({"3, 1, true", "5, 2, true", "3, 2, false", "2, 1, false"})
  void newGroupOfIntactVotersNeedsOnlyAMajority(int voterCount, int lostCount, boolean isExpected) {
    var group = new SimulatedGroup(1, RaftOptions.createDefault(), voterCount, 0);
    group.getMembers().forEach(member -> member.submit(RaftNode::trustDisk));
    List<SimulatedMember> lost = group.getMembers().subList(0, lostCount);
    lost.forEach(SimulatedMember::crash);
    lost.forEach(member -> member.isErased = true);
    group.getMembers().getLast().submit(RaftNode::probeLeader);
    group.scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(group.findLeader().filter(leader -> leader.node.isReadyLeader()).isPresent())
        .isEqualTo(isExpected);
  }

  /** Their disks may be from before the group, and the erased voter may have had a commit. */
  @Test
  void recoveringVotersWithEmptyLogsWaitForAnErasedOne() {
    var group = new SimulatedGroup(1, RaftOptions.createDefault(), 3, 0);
    group.getMember(1).crash();
    group.getMember(1).isErased = true;
    group.scheduler.runFor(6 * Scheduler.SECOND);
    assertThat(group.findLeader()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void groupIsNotNewForAVoterThatMissedOnlyTheFirstCommitIndex(long seed) {
    var group = new SimulatedGroup(seed, RaftOptions.createDefault(), 3, 0);
    int initialWriteCount = group.getMember(1).disk.getDurableWriteCount();
    group.scheduler.runUntil(
        () -> group.findLeader().filter(leader -> leader.node.isReadyLeader()).isPresent(),
        3 * Scheduler.SECOND);
    SimulatedMember leader = group.findLeader().orElseThrow();
    SimulatedMember lagging = group.getMember(leader.memberId % 3 + 1);
    SimulatedMember restored = group.getMember(lagging.memberId % 3 + 1);
    lagging.crash();
    group.writeUntilReported(leader.memberId);

    leader.crash();
    leader.isErased = true;
    restored.crash();
    restored.rollBack(initialWriteCount);
    restored.restart();
    lagging.restart();
    group.scheduler.runFor(5 * Scheduler.SECOND);

    assertThat(group.findLeader()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void twoOldDisksWithCommitPositionsElectNoLeader(long seed) {
    var group = new SimulatedGroup(seed, RaftOptions.createDefault(), 3, 0);
    group.scheduler.runFor(3 * Scheduler.SECOND);
    SimulatedMember leader = group.findLeader().orElseThrow();
    SimulatedMember lagging = group.getMember(leader.memberId % 3 + 1);
    SimulatedMember follower = group.getMember(lagging.memberId % 3 + 1);
    lagging.crash();
    int leaderWriteCount = leader.disk.getDurableWriteCount();
    int followerWriteCount = follower.disk.getDurableWriteCount();
    group.writeUntilReported(leader.memberId);

    leader.keepsCommitPosition = true;
    leader.rollBack(leaderWriteCount);
    follower.rollBack(followerWriteCount);
    group.getMembers().forEach(SimulatedMember::restart);
    group.getMembers().forEach(member -> member.submit(RaftNode::probeLeader));
    group.scheduler.runFor(5 * Scheduler.SECOND);

    assertThat(group.findLeader()).isEmpty();
    assertThat(leader.node.getAwaitedVoters()).containsExactly(leader.memberId);
  }

  @ParameterizedTest
  @EnumSource
  void keepsInvariants(RecoveryScript script) {
    for (long seed = 0; seed < 50; seed++) {
      long currentSeed = seed;
      assertThatNoException().as("seed=%d", seed).isThrownBy(() -> script.run(currentSeed));
    }
  }
}
