package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.ReadContext;
import dev.coppice.raft.RaftMessage.ReadRequest;
import dev.coppice.raft.RaftMessage.VoteGrant;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** ReadIndex in a simulated group. Durations are virtual. */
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
  void soleVoterWithAFastClockLeavesNoStaleReadToALearner() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 1, 1);
    SimulatedMember learner = group.getMember(2);
    group.readUntilReady(2);
    group.partition(2);
    group.getMember(1).setClockRate(30);
    assertThat(group.writeUntilReported(1)).isLessThan(100 * MILLISECOND);

    learner.startRead();
    group.scheduler.runFor(5 * SECOND);

    assertThat(learner.hasPendingReads()).isTrue();
    group.network.healLinks();
    group.waitUntil("read", () -> !learner.hasPendingReads());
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
    leader.startRead();
    group.scheduler.runFor(200 * MILLISECOND);
    assertThat(leader.hasPendingReads()).isTrue();
    assertThat(member.hasPendingReads()).isTrue();
    group.network.healLinks();
    group.waitUntilIdle();
    assertThat(member.hasPendingReads()).isFalse();
  }

  @Test
  void voteOfAMemberThatMayBackALeaseDoesNotCount() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    var grants = new ArrayList<VoteGrant>();
    group.network.filter =
        (fromId, _, message) ->
            message instanceof VoteGrant grant && (fromId != 1 || grants.add(grant));
    group.getMember(1).submit(node -> node.transferLeadership(2));
    group.waitUntil("votes", () -> !grants.isEmpty());
    VoteGrant grant = grants.getFirst();

    var leaseGrant =
        new VoteGrant(
            grant.term(), grant.isPreVote(), SECOND, grant.candidateBootId(), grant.status());

    var hasStepped = new AtomicBoolean();
    group
        .getMember(2)
        .submit(
            node -> {
              node.step(1, leaseGrant);
              hasStepped.set(true);
            });
    group.waitUntil("the step", hasStepped::get);
    assertThat(group.getNode(2).isLeader()).isFalse();

    group.getMember(2).submit(node -> node.step(1, grant));
    group.waitUntil("election", () -> group.getNode(2).isLeader());
  }

  @Test
  void failoverDoesNotWaitForTheFailedReader() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.readUntilReady(1);
    group.getMember(1).crash();
    assertThat(group.writeUntilReported(2, 3)).isLessThan(450 * MILLISECOND);
  }

  @Test
  void readerThatReceivesNoEntriesDelaysNoWriteAndServesNoRead() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    group.readUntilReady(4);
    group.network.filter = (_, toId, message) -> toId == 4 && message instanceof AppendRequest;
    assertThat(group.writeUntilReported(1)).isLessThan(10 * MILLISECOND);
    group.getMember(4).startRead();
    group.scheduler.runFor(2 * SECOND);
    assertThat(group.getMember(4).hasPendingReads()).isTrue();
  }

  @Test
  void writesResumePromptlyAfterAllRestart() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.getMember(2).startRead();
    group.waitUntilIdle();

    group.getMembers().forEach(SimulatedMember::crash);
    group.getMembers().forEach(SimulatedMember::restart);
    assertThat(group.writeUntilReported(1, 2, 3)).isLessThan(450 * MILLISECOND);
  }

  @Test
  void writesResumePromptlyAfterTwoOfThreeRestart() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.getMembers().forEach(SimulatedMember::keepIntactIndex);
    group.getMember(2).startRead();
    group.waitUntilIdle();
    group.getMembers().forEach(SimulatedMember::crash);
    group.getMember(2).restart();
    group.getMember(3).restart();
    assertThat(group.writeUntilReported(2, 3)).isLessThan(450 * MILLISECOND);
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
