package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.RaftMessage.HaltNotice;
import dev.coppice.raft.probe.ProbeRound;
import org.junit.jupiter.api.Test;

/**
 * One schedule for each clause of the rule of {@link ProbeRound}. Member 1 leads voters 1 to 3 and
 * learner 4 at the start. {@link ProbedRead} also fails a test whose target index is too low.
 */
final class ProbeTest {
  private final SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);

  @Test
  void voterNeedsOneOtherVoterAndLearnerNeedsTwo() {
    assertThat(startRead(2).hasMajority()).isFalse();
    assertThat(startRead(2).probeMembers(2, 4).hasMajority()).isFalse();
    assertThat(startRead(2).probeMembers(3).isReady()).isTrue();
    assertThat(startRead(4).probeMembers(1, 1).hasMajority()).isFalse();
    assertThat(startRead(4).probeMembers(2, 3).isReady()).isTrue();
  }

  @Test
  void readNeedsNoLeader() {
    group.getMember(1).crash();

    assertThat(startRead(2).probeMembers(1, 3).isReady()).isTrue();
  }

  @Test
  void followerAnswersWithAnEntryThatItDoesNotKnowToBeCommitted() {
    group.partition(3);
    group.writeUntilReported(1);
    assertThat(group.getNode(2).getCommitIndex()).isLessThan(group.checker.getReportedIndex());

    ProbedRead read = startRead(3).probeMembers(2);

    assertThat(read.getTargetIndex()).isEqualTo(group.checker.getReportedIndex());
    assertThat(read.isReady()).isFalse();
  }

  @Test
  void uncommittedEntriesDoNotDelayAReadThatTheLeaderHasAnswered() {
    group.network.filter = (_, toId, _) -> toId == 1;
    group.submitWrite(1, 1);
    group.scheduler.runFor(10 * MILLISECOND);

    assertThat(startRead(2).probeMembers(1).isReady()).isTrue();
    assertThat(startRead(2).probeMembers(3).isReady()).isFalse();
  }

  @Test
  void commitIndexOfADeposedLeaderIsNotTheTarget() {
    electSuccessor();
    assertThat(group.getNode(1).isLeader()).isTrue();

    assertThat(startRead(1).probeMembers(2).isReady()).isFalse();
    assertThat(startRead(4).probeMembers(2, 1).getTargetIndex())
        .isEqualTo(group.checker.getReportedIndex());
  }

  @Test
  void newLeaderAnswersWithItsLastIndexUntilItHasCommitted() {
    group.writeUntilReported(1);
    group.getMember(1).crash();
    group.network.filter = (_, _, message) -> message instanceof AppendRequest;
    group.getMember(2).submit(RaftNode::suspectLeader);
    group.getMember(3).submit(RaftNode::suspectLeader);
    group.waitUntil("election", () -> group.findLeader().isPresent());
    RaftNode leader = group.findLeader().orElseThrow().node;
    assertThat(leader.getCommitIndex()).isLessThan(group.checker.getReportedIndex());

    assertThat(startRead(2).probeMembers(3).getTargetIndex()).isEqualTo(leader.getLastIndex());
  }

  @Test
  void recoveringVoterNeitherAnswersNorReads() {
    SimulatedMember member = group.getMember(2);
    int writeCount = member.disk.getDurableWriteCount();
    electSuccessor();
    group.network.healLinks();
    group.partition(3);
    member.rollBack(writeCount);
    member.restart();
    group.getMember(1).submit(node -> node.probeMember(2));
    group.waitUntil("contact", () -> member.node.getLeaderId() == 1);
    group.scheduler.runFor(10 * MILLISECOND);

    assertThat(startRead(1).probeMembers(2).hasMajority()).isFalse();
    assertThat(startRead(2).isStarted()).isFalse();
  }

  @Test
  void trustedDiskCountsOnlyOnceThereIsALeader() {
    group.getMembers().forEach(SimulatedMember::crash);
    group.partition(2);
    group.getMember(2).restart();
    group.getMember(2).submit(RaftNode::trustDisk);
    group.scheduler.runFor(SECOND);
    assertThat(startRead(2).isStarted()).isFalse();

    group.network.healLinks();
    group.getMembers().forEach(SimulatedMember::restart);
    group.waitUntilIdle();

    assertThat(startRead(2).probeMembers(3).isReady()).isTrue();
  }

  @Test
  void haltedVoterDoesNotAnswer() {
    group.getNode(2).step(3, new HaltNotice(1));

    assertThat(group.getNode(2).getProbeState()).isNull();
  }

  /** Members 1 and 4 end up as a majority that has no voter in common with members 2 and 3. */
  @Test
  void answerWithAnotherConfigurationDoesNotCount() {
    group.partition(3);
    changeConfiguration(new long[] {1, 2, 3, 4}, new long[0]);
    changeConfiguration(new long[] {1, 2, 4}, new long[] {3});
    group.partition(2);
    group.writeUntilReported(1);

    assertThat(startRead(3).probeMembers(2).hasMajority()).isFalse();
  }

  @Test
  void readerWithAnUncommittedConfigurationStartsNoRound() {
    group.partition(1);
    group
        .getMember(1)
        .submit(node -> node.proposeConfiguration(new long[] {1, 2}, new long[] {3, 4}));
    group.scheduler.runFor(MILLISECOND);

    assertThat(group.getNode(1).getConfiguration().version()).isEqualTo(2);
    assertThat(startRead(1).isStarted()).isFalse();
  }

  @Test
  void leadersAnswerCommitsAnEntryThatArrivesAfterIt() {
    group.network.getLink(1, 3).delayNanos = 10 * MILLISECOND;
    group.writeUntilReported(1);

    ProbedRead read = startRead(3).probeMembers(1);

    // The leader itself would announce the commit after 42 ms.
    assertThat(group.waitUntil("read", read::isReady)).isLessThan(12 * MILLISECOND);
  }

  @Test
  void commitIndexOfAnotherTermCommitsNothing() {
    group.network.filter = (_, toId, _) -> toId == 1;
    group.submitWrite(1, 1);
    group.scheduler.runFor(10 * MILLISECOND);
    RaftNode follower = group.getNode(2);

    follower.learnCommit(follower.getTerm() + 1, follower.getLastIndex());

    assertThat(follower.getCommitIndex()).isLessThan(follower.getLastIndex());
  }

  private ProbedRead startRead(long readerId) {
    return new ProbedRead(group, readerId);
  }

  /** Member 3 leads and commits a write, of which members 1 and 4 know nothing. */
  private void electSuccessor() {
    group.scheduler.runFor(SECOND);
    group.partition(1, 4);
    group.getMember(3).submit(RaftNode::campaign);
    group.writeUntilReported(3);
  }

  private void changeConfiguration(long[] voters, long[] learners) {
    group
        .getMember(1)
        .submit(node -> assertThat(node.proposeConfiguration(voters, learners)).isTrue());
    group.scheduler.runFor(20 * MILLISECOND);
  }
}
