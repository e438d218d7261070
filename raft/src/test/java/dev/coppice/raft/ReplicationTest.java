package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.RaftCounters.Event;
import dev.coppice.raft.state.PersistentState;
import org.junit.jupiter.api.Test;

/** Message costs, flow control, compaction and snapshots in a simulated group. */
final class ReplicationTest {

  private static final int MEBIBYTE = 1 << 20;

  @Test
  void consecutiveWritesCostFourMessagesEach() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    long messageCount = group.network.messageCount;
    for (int i = 0; i < 100; i++) {
      group.writeUntilReported(1);
    }
    group.waitUntilIdle();
    assertThat(group.network.messageCount - messageCount).isLessThanOrEqualTo(4 * 100 + 4);
    assertThat(group.getNode(1).getLogBytes()).isZero();
    assertThat(group.getNode(2).getLogBytes()).isZero();
  }

  @Test
  void entriesWaitUntilTheHostCanSendThem() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 50);
    long appliedIndex = group.getNode(53).getAppliedIndex();
    group.getMember(1).canSendToLearners = false;
    group.writeUntilReported(1);
    group.scheduler.runFor(1000 * MILLISECOND);
    assertThat(group.getNode(53).getLastIndex()).isEqualTo(appliedIndex);

    group.getMember(1).canSendToLearners = true;
    group.scheduler.runFor(50 * MILLISECOND);
    assertThat(group.getNode(53).getAppliedIndex()).isEqualTo(appliedIndex + 1);
  }

  @Test
  void writeNeedsOneUrgentRoundTripPerFollower() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 5, 0);
    group.urgentMessageCount = 0;
    group.writeUntilReported(1);
    group.waitUntilIdle();
    assertThat(group.urgentMessageCount).isEqualTo(2 * 4);
    assertThat(group.getNode(5).getAppliedIndex()).isEqualTo(group.getNode(1).getLastIndex());
  }

  @Test
  void slowFollowerReceivesEachEntryOnce() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    SimulatedNetwork.Link link = group.network.getLink(1, 3);
    link.sentEntryCount = 0;
    link.delayNanos = 2 * SECOND;
    group.getMember(3).disk.delayNanos = SECOND;
    for (int i = 0; i < 7; i++) {
      group.submitWrite(1, MEBIBYTE);
    }
    group.scheduler.runFor(SECOND);
    assertThat(link.sentEntryCount).isEqualTo(4);
    group.waitUntilIdle();
    assertThat(link.sentEntryCount).isEqualTo(7);
  }

  @Test
  void probesOfUnresponsiveMemberBackOff() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.getMember(3).crash();
    group.writeUntilReported(1);
    group.scheduler.runFor(10 * SECOND);
    long messageCount = group.network.messageCount;
    group.scheduler.runFor(60 * SECOND);
    assertThat(group.network.messageCount - messageCount).isBetween(28L, 32L);
  }

  @Test
  void laggingMemberNeedsOneSnapshotUnderLoad() {
    RaftOptions options = RaftOptions.createDefault().withByteLimits(1000, 4000, 10_000, MEBIBYTE);
    SimulatedGroup group = SimulatedGroup.createIdle(1, options, 3, 0);
    group.snapshotDurationNanos = SECOND;
    group.getMember(3).crash();
    for (int i = 0; i < 1000; i++) {
      group.writeUntilReported(1);
    }
    assertThat(group.getNode(1).getLogBytes()).isLessThanOrEqualTo(10_000);
    group.getMember(3).restart();
    for (int i = 0; i < 5000; i++) {
      group.writeUntilReported(1);
    }
    assertThat(group.getNode(1).isCaughtUp(3)).isTrue();
    assertThat(group.getMember(3).snapshotCount).isEqualTo(1);
  }

  @Test
  void followerThatLostItsLogIsRefilled() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    for (int i = 0; i < 20; i++) {
      group.writeUntilReported(1);
    }
    group.waitUntilIdle();
    SimulatedMember follower = group.getMember(3);
    follower.disk.appendCheckpoint(PersistentState.createEmpty());
    group.waitUntilIdle();
    follower.crash();
    follower.restart();
    group.writeUntilReported(1);
    group.waitUntilIdle();
    assertThat(group.getCount(Event.MATCH_INDEX_REGRESSED)).isPositive();
    assertThat(follower.node.getAppliedIndex()).isEqualTo(group.getNode(1).getLastIndex());
  }
}
