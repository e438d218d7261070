package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.raft.RaftCounters.Event;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection, elections and transfers in a simulated group. Durations are virtual. */
final class ElectionTest {

  @Test
  void idleGroupIgnoresFailedLeaderUntilThereIsDemand() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);
    long messageCount = group.network.messageCount;
    group.getMember(1).crash();
    group.scheduler.runFor(600 * SECOND);
    assertThat(group.network.messageCount).isEqualTo(messageCount);
    assertThat(group.readUntilReady(4)).isLessThan(SECOND);
  }

  /** Member 1 leads and fails, and the last {@code slowCount} voters have slow disks. */
  @ParameterizedTest
  @CsvSource({"3, 2, 350", "3, 1, 700", "3, 2, 3000", "3, 1, 3000", "5, 2, 1500", "5, 4, 1500"})
  void majorityElectsLeaderDespiteSlowSyncs(int voterCount, int slowCount, long syncMillis) {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGroup group = SimulatedGroup.createIdle(seed, voterCount, 0);
      for (int memberId = voterCount - slowCount + 1; memberId <= voterCount; memberId++) {
        group.getMember(memberId).disk.delayNanos = syncMillis * MILLISECOND;
      }
      group.getMember(1).crash();
      for (int memberId = 2; memberId <= voterCount; memberId++) {
        group.getMember(memberId).startRead();
      }
      group.scheduler.runFor(20 * syncMillis * MILLISECOND);
      assertThat(group.getMembers())
          .as("seed %d", seed)
          .filteredOn(SimulatedMember::isRunning)
          .noneMatch(SimulatedMember::hasPendingReads);
    }
  }

  /** The vote and the first entry take one sync each. The mean allows for rare split votes. */
  @ParameterizedTest
  @ValueSource(longs = {1800, 3000, 6000})
  void quorumWithOneSlowVoterElectsInOneRound(long syncMillis) {
    long totalNanos = 0;
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGroup group = SimulatedGroup.createIdle(seed, 5, 0);
      group.getMember(5).disk.delayNanos = syncMillis * MILLISECOND;
      group.getMember(1).crash();
      group.getMember(2).crash();
      group.getMember(3).startRead();
      long startNanos = group.scheduler.getNowNanos();
      group.scheduler.runUntil(() -> !group.getMember(3).hasPendingReads(), 300 * SECOND);
      totalNanos += group.scheduler.getNowNanos() - startNanos;
    }
    assertThat(totalNanos / 20).isLessThan(3 * syncMillis * MILLISECOND);
  }

  /**
   * Known issue: slow candidates split the vote. One round takes three syncs, of the candidate's
   * vote, the grants and the first entry, and a repeated one two more.
   */
  @Test
  void fourSlowVotersElectWithinTwoRounds() {
    long syncNanos = 3 * SECOND;
    long[] syncCounts = new long[20];
    for (int seed = 0; seed < syncCounts.length; seed++) {
      SimulatedGroup group = SimulatedGroup.createIdle(seed, 5, 0);
      for (int memberId = 2; memberId <= 5; memberId++) {
        group.getMember(memberId).disk.delayNanos = syncNanos;
      }
      group.getMember(1).crash();
      group.getMember(3).startRead();
      long startNanos = group.scheduler.getNowNanos();
      group.scheduler.runUntil(() -> !group.getMember(3).hasPendingReads(), 300 * SECOND);
      syncCounts[seed] = (group.scheduler.getNowNanos() - startNanos) / syncNanos;
    }
    assertThat(LongStream.of(syncCounts)).allMatch(count -> count <= 30);
    assertThatThrownBy(
            () -> assertThat(LongStream.of(syncCounts)).allMatch(count -> count <= 5),
            "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  /** Known issue: the server tests the disks before a transfer only after a reported stall. */
  @Test
  void transferKeepsReadsWhileAMajorityHasUndetectedStalls() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.getMember(1).disk.delayNanos = 600 * SECOND;
    group.getMember(2).disk.delayNanos = 600 * SECOND;
    group.getMember(1).submit(node -> node.transferLeadership(3));
    group.scheduler.runFor(SECOND);
    assertThatThrownBy(() -> group.readUntilReady(3), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("timeout");
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 400})
  void majorityElectsLeaderDespiteLongRoundTrips(long roundTripMillis) {
    assertThat(countFailovers(3, roundTripMillis)).isEqualTo(20);
    assertThat(countFailovers(5, roundTripMillis)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 550, 700, 1000, 1500, 2000})
  void majorityElectsLeaderDespiteRoundTripsAboveTheElectionTimeout(long roundTripMillis) {
    assertThat(countFailovers(3, roundTripMillis)).isEqualTo(20);
    assertThat(countFailovers(5, roundTripMillis)).isEqualTo(20);
  }

  /**
   * Returns in how many of 20 seeds the followers serve a read within 60 s of the leader's crash.
   */
  private static int countFailovers(int voterCount, long roundTripMillis) {
    int failoverCount = 0;
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGroup group = SimulatedGroup.createIdle(seed, voterCount, 0);
      group.network.latencyNanos = roundTripMillis * MILLISECOND / 2;
      group.getMember(1).crash();
      group.getMember(2).startRead();
      group.getMember(3).startRead();
      group.scheduler.runFor(60 * SECOND);
      if (!group.getMember(2).hasPendingReads() && !group.getMember(3).hasPendingReads()) {
        failoverCount++;
      }
    }
    return failoverCount;
  }

  @Test
  void suspicionShortensFailover() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.getMember(1).crash();
    group.getMember(2).submit(RaftNode::suspectLeader);
    group.getMember(3).submit(RaftNode::suspectLeader);
    assertThat(group.writeUntilReported(2, 3)).isLessThan(50 * MILLISECOND);
  }

  @Test
  void splitVoteIsRepeatedBeforeAnElectionTimeout() {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGroup group = SimulatedGroup.createIdle(seed, 3, 0);
      group.getMember(1).crash();
      group.scheduler.runFor(SECOND);
      group.getMember(2).submit(RaftNode::campaign);
      group.getMember(3).submit(RaftNode::campaign);
      assertThat(group.writeUntilReported(2, 3)).as("seed %d", seed).isLessThan(200 * MILLISECOND);
    }
  }

  @Test
  void leaderThatReceivesNothingIsReplacedAsSoonAsItStepsDown() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.network.getLink(2, 1).isBlocked = true;
    group.network.getLink(3, 1).isBlocked = true;
    group.submitWrite(1, 1);
    group.waitUntil("the step-down", () -> !group.getNode(1).isLeader());
    assertThat(group.writeUntilReported(2, 3)).isLessThan(100 * MILLISECOND);
  }

  @Test
  void falseSuspicionKeepsLeader() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    long term = group.getNode(1).getTerm();
    group.getMember(2).submit(RaftNode::suspectLeader);
    group.waitUntilIdle();
    assertThat(group.getNode(2).getTerm()).isEqualTo(term);
  }

  @Test
  void returningVoterDoesNotDisruptLeader() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    long term = group.getNode(1).getTerm();
    group.partition(3);
    group.getMember(3).startRead();
    group.writeUntilReported(1);
    group.scheduler.runFor(10 * SECOND);
    group.network.healLinks();
    group.waitUntilIdle();
    assertThat(group.getMember(3).hasPendingReads()).isFalse();
    assertThat(group.getNode(3).getTerm()).isEqualTo(term);
  }

  @Test
  void learnersDoNotPreventStepDown() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 2);
    group.partition(1, 4, 5);
    group.getMember(4).startRead();
    group.getMember(1).startRead();
    group.scheduler.runFor(900 * MILLISECOND);
    assertThat(group.getNode(1).isLeader()).isFalse();
    assertThat(group.getMember(1).hasPendingReads()).isTrue();
    assertThat(group.getMember(4).hasPendingReads()).isTrue();
  }

  @Test
  void leaderIsElectedWithLogBeyondAllByteLimits() {
    RaftOptions options = RaftOptions.createDefault().withByteLimits(100, 100, 100, 100);
    SimulatedGroup group = SimulatedGroup.createIdle(1, options, 3, 0);
    group.partition(1);
    for (int i = 0; i < 100; i++) {
      group.submitWrite(1, 10_000);
    }
    group.getMember(3).crash();
    group.scheduler.runFor(2 * SECOND);
    group.network.healLinks();
    group.writeUntilReported(1, 2);
    assertThat(group.checker.getReportedIndex()).isGreaterThan(102);
  }

  @Test
  void transferReportsPendingWrites() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 1);

    group.submitWrite(1, 10);
    long lastIndex = group.getNode(1).getLastIndex();
    group.getMember(1).submit(node -> node.transferLeadership(2));
    group.waitUntil("step-down", () -> !group.getNode(1).isLeader());
    assertThat(group.checker.getReportedIndex()).isEqualTo(lastIndex);
    assertThat(group.writeUntilReported(2)).isLessThan(20 * MILLISECOND);
  }

  @Test
  void transferToUnreachableVoterNeverStopsProposals() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.partition(2);
    group.getMember(1).submit(node -> node.transferLeadership(2));
    assertThat(group.scheduler.runUntil(() -> !group.getNode(1).isReadyLeader(), SECOND)).isFalse();
    assertThat(group.getCount(Event.TRANSFER_TIMED_OUT)).isEqualTo(1);
    assertThat(group.getNode(1).isResponsive(2)).isFalse();
    assertThat(group.writeUntilReported(1)).isLessThan(5 * MILLISECOND);
  }

  @Test
  void transferTimesOutIfTheTargetFailsAfterItsResponse() {
    SimulatedGroup group = SimulatedGroup.createIdle(1, 3, 0);
    group.getMember(1).submit(node -> node.transferLeadership(2));
    group.waitUntil("the end of proposals", () -> !group.getNode(1).isReadyLeader());
    group.getMember(2).crash();
    // The leader's clock may be 3% slow.
    assertThat(group.waitUntil("the timeout", () -> group.getNode(1).isReadyLeader()))
        .isLessThan(group.options.maxElectionTimeoutNanos() * 104 / 100);
    assertThat(group.getCount(Event.TRANSFER_TIMED_OUT)).isEqualTo(1);
    group.waitUntilIdle();
    assertThat(group.getNode(1).isReadyLeader()).isTrue();
  }
}
