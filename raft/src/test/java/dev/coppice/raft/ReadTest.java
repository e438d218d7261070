package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.ReadContext;
import dev.coppice.raft.RaftMessage.ReadRequest;
import org.junit.jupiter.api.Test;

/** ReadIndex and leases in a simulated group. Durations are virtual. */
final class ReadTest {

  @Test
  void earlierConfirmationDoesNotServeLaterRead() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    SimulatedMember leader = group.getMember(1);
    group.network.getLink(2, 1).delayNanos = 100 * MILLISECOND;
    group.network.getLink(3, 1).isBlocked = true;
    leader.startRead();
    group.scheduler.runFor(MILLISECOND);
    group.partition(1);
    group.getMember(2).submit(RaftNode::suspectLeader);
    group.getMember(3).submit(RaftNode::suspectLeader);
    assertThat(group.writeUntilReported(2, 3)).isLessThan(90 * MILLISECOND);
    leader.startRead();
    group.scheduler.runFor(5 * SECOND);
    assertThat(leader.hasPendingReads()).isTrue();
  }

  @Test
  void newLeaderServesNothingBeforeItsFirstCommit() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.writeUntilReported(1);
    group.getMembers().forEach(SimulatedMember::crash);
    group.getMembers().forEach(SimulatedMember::restart);
    group.network.filter =
        (_, _, message) -> message instanceof AppendRequest request && !request.entries().isEmpty();
    SimulatedMember member = group.getMember(1);
    member.startRead();
    group.waitUntil("election", () -> group.findLeader().isPresent());
    SimulatedMember leader = group.findLeader().orElseThrow();
    leader.submit(RaftNode::requestLease);
    group.scheduler.runFor(200 * MILLISECOND);
    assertThat(leader.node.hasReadLease()).isFalse();
    assertThat(member.hasPendingReads()).isTrue();
    group.network.healLinks();
    group.waitUntilIdle();
    assertThat(member.hasPendingReads()).isFalse();
  }

  @Test
  void readsContinueThroughFailover() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    group.acquireLease(4);
    group.getMember(1).crash();
    for (int i = 0; i < 3000; i++) {
      assertThat(group.getNode(4).hasReadLease()).as("lease after %d ms", i).isTrue();
      group.getMember(4).submit(RaftNode::requestLease);
      group.scheduler.runFor(MILLISECOND);
    }
  }

  @Test
  void newLeaderLearnsOfLeaseFromVoter() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.partition(3);
    group.acquireLease(1);
    group.network.healLinks();
    group.partition(1);
    group.getMember(2).submit(RaftNode::suspectLeader);
    group.getMember(3).submit(RaftNode::campaign);
    group.waitUntil("election", () -> group.getNode(3).isLeader());
    group.writeUntilReported(3);
    assertThat(group.getNode(1).hasReadLease()).isFalse();
  }

  @Test
  void failoverWithoutRecentLeasesDoesNotWait() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.acquireLease(1);
    group.scheduler.runFor(2 * SECOND);
    group.getMember(1).crash();
    assertThat(group.writeUntilReported(2, 3)).isLessThan(450 * MILLISECOND);
  }

  @Test
  void holderThatReceivesNoEntriesIsNotRenewed() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    group.acquireLease(4);
    group.network.filter = (_, toId, message) -> toId == 4 && message instanceof AppendRequest;
    group.submitWrite(1, 10);
    for (int i = 0; i < 150; i++) {
      group.getMember(4).submit(RaftNode::requestLease);
      group.scheduler.runFor(10 * MILLISECOND);
    }
    assertThat(group.getNode(4).hasReadLease()).isFalse();
    assertThat(group.checker.getReportedIndex()).isEqualTo(group.getNode(1).getLastIndex());
  }

  @Test
  void disabledLeasesCauseNoWait() {
    RaftOptions options = RaftOptions.createDefault().withLeases(false, SECOND);
    SimulatedGroup group = SimulatedGroup.createIdle(1, options, 3, 0);
    group.getMember(2).submit(RaftNode::requestLease);
    group.waitUntilIdle();
    assertThat(group.getNode(2).hasReadLease()).isFalse();
    group.getMembers().forEach(SimulatedMember::crash);
    group.getMembers().forEach(SimulatedMember::restart);
    assertThat(group.writeUntilReported(1, 2, 3)).isLessThan(450 * MILLISECOND);
  }

  @Test
  void disabledLeasesCauseNoWaitAfterTwoOfThreeRestart() {
    RaftOptions options = RaftOptions.createDefault().withLeases(false, SECOND);
    SimulatedGroup group = SimulatedGroup.createIdle(1, options, 3, 0);
    group.getMembers().forEach(SimulatedMember::keepIntactIndex);
    group.getMember(2).submit(RaftNode::requestLease);
    group.waitUntilIdle();
    group.getMembers().forEach(SimulatedMember::crash);
    group.getMember(2).restart();
    group.getMember(3).restart();
    assertThat(group.writeUntilReported(2, 3)).isLessThan(450 * MILLISECOND);
  }

  @Test
  void unansweredRenewalsDoNotProlongTheWaitOfTheNextLeader() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.acquireLease(2);
    long grantNanos = group.scheduler.getNowNanos();
    group.getMember(1).crash();
    group.scheduler.runFor(300 * MILLISECOND);
    group.getMember(2).submit(RaftNode::requestLease);
    group.writeUntilReported(2, 3);
    assertThat(group.scheduler.getNowNanos() - grantNanos).isLessThan(1100 * MILLISECOND);
  }

  @Test
  void concurrentReadsShareOneRound() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 5, 0);
    long messageCount = group.network.messageCount;
    for (int i = 0; i < 1000; i++) {
      group.getMember(2).startRead();
    }
    group.waitUntilIdle();
    assertThat(group.getMember(2).hasPendingReads()).isFalse();
    assertThat(group.network.messageCount - messageCount).isEqualTo(2 + 2 * 4);
  }

  @Test
  void followerOfThreeVotersConfirmsItsOwnReads() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    long messageCount = group.network.messageCount;
    for (int i = 0; i < 1000; i++) {
      group.getMember(2).startRead();
    }
    group.waitUntilIdle();
    assertThat(group.getMember(2).hasPendingReads()).isFalse();
    assertThat(group.network.messageCount - messageCount).isEqualTo(2);
  }

  @Test
  void leaderBoundsItsReadQueue() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    ReadRequest request = new ReadRequest(0, new ReadContext(0, 1, 0, false), 0, false);
    for (int i = 0; i < 20_000; i++) {
      group.getMember(1).submit(node -> node.step(2, request));
    }
    assertThat(group.getCount(Event.READ_QUEUE_OVERFLOWED)).isPositive();
    assertThat(group.readUntilReady(3)).isLessThan(200 * MILLISECOND);
  }
}
