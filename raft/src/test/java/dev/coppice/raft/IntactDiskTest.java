package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 1 leads at the start, and no crash is a reboot. */
final class IntactDiskTest {
  private SimulatedGroup group;

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "5, 1", "5, 3"})
  void intactMajorityCommitsWithoutTheOthers(int voterCount, int restartedCount) {
    createGroup(voterCount);
    int absentCount = voterCount / 2;
    group.getMembers().subList(0, absentCount + restartedCount).forEach(SimulatedMember::crash);
    for (int round = 0; round < 2; round++) {
      var restarted = group.getMembers().subList(absentCount, absentCount + restartedCount);
      restarted.forEach(SimulatedMember::crash);
      restarted.forEach(SimulatedMember::restart);
    }
    group.writeUntilReported(LongStream.rangeClosed(absentCount + 1, voterCount).toArray());
  }

  @Test
  void intactVoterMayLagBehindTheRecoveryOfAnother() {
    createGroup(5);
    group.getMember(3).crash();
    group.getMember(4).reboot();
    group.getMember(4).restart();
    group.scheduler.runFor(3 * SECOND);
    group.getMember(1).crash();
    group.getMember(2).crash();
    group.getMember(3).restart();
    group.writeUntilReported(3, 4, 5);
  }

  @Test
  void rebootedVoterWaits() {
    createGroup(3);
    group.getMember(1).crash();
    group.getMember(2).reboot();
    group.getMember(2).restart();
    checkWaitForMemberOne();
  }

  /** The logs of releases before 0.6.0 have no fence, which would void an older intact index. */
  @Test
  void noVoterIsIntactInALogWithoutFences() {
    createGroup(3);
    group.getMembers().forEach(SimulatedMember::writeCheckpoint);
    group.waitUntilIdle();
    for (SimulatedMember member : group.getMembers()) {
      member.crash();
      member.disk.removeFences();
    }
    group.getMember(2).restart();
    group.getMember(3).restart();
    long term = group.getNode(2).getTerm();

    group.scheduler.runFor(5 * SECOND);

    assertThat(group.getNode(2).getTerm()).isEqualTo(term);
    checkWaitForMemberOne();
  }

  /** With {@code isFenceCompacted}, member 3 restarts from a checkpoint that follows the fence. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void originalWaitsAfterItsCopyHasRecovered(boolean isFenceCompacted) {
    createGroup(3);
    SimulatedMember moved = group.getMember(2);
    moved.moveToCopy();
    moved.restart();
    group.waitUntilIdle();
    if (isFenceCompacted) {
      group.getMember(3).writeCheckpoint();
      group.waitUntilIdle();
    }
    group.getMember(3).crash();
    group.writeUntilReported(1);

    group.getMember(1).crash();
    moved.returnToOtherMachine();
    moved.restart();
    group.getMember(3).restart();

    checkWaitForMemberOne();
  }

  @Test
  void originalWaitsAfterItsCopyWasTrusted() {
    createGroup(3);
    SimulatedMember moved = group.getMember(2);
    group.getMember(1).crash();
    moved.moveToCopy();
    moved.restart();
    group.scheduler.runFor(3 * SECOND);
    moved.submit(RaftNode::trustDisk);
    group.writeUntilReported(2, 3);
    group.getMember(1).restart();
    group.waitUntilIdle();
    group.getMember(3).crash();
    group.writeUntilReported(1, 2);

    group.getMember(1).crash();
    moved.returnToOtherMachine();
    moved.restart();
    group.getMember(3).restart();

    checkWaitForMemberOne();
  }

  @Test
  void voterStaysIntactThroughoutItsRecovery() {
    for (long uptimeNanos = 0; uptimeNanos < SECOND / 4; uptimeNanos += SECOND / 2000) {
      createGroup(3);
      SimulatedMember restarted = group.getMember(2);
      group.getMember(3).crash();
      restarted.crash();
      restarted.restart();
      group.scheduler.runFor(uptimeNanos);
      restarted.crash();
      restarted.restart();
      group.writeUntilReported(1, 2);
    }
  }

  /** The copy recovers with members 1 and 3, and member 3 then forgets its fence. */
  @Test
  void intactVoterDoesNotCountAsHalfOfFour() {
    createGroup(4);
    SimulatedMember moved = group.getMember(2);
    int writeCount = group.getMember(3).disk.getDurableWriteCount();
    group.partition(4);
    moved.moveToCopy();
    moved.restart();
    group.writeUntilReported(1);

    group.getMember(1).crash();
    group.network.healLinks();
    moved.returnToOtherMachine();
    moved.restart();
    group.getMember(3).rollBack(writeCount);
    group.getMember(3).restart();

    checkWaitForMemberOne();
  }

  private void createGroup(int voterCount) {
    group = SimulatedGroup.createIdle(1, voterCount, 0);
    group.getMembers().forEach(SimulatedMember::keepIntactIndex);
    group.waitUntilIdle();
  }

  private void checkWaitForMemberOne() {
    group.scheduler.runFor(5 * SECOND);
    assertThat(group.findLeader()).isEmpty();
    assertThat(group.getNode(group.getMembers().size()).getAwaitedVoters()).containsExactly(1);
    group.getMember(1).restart();
    group.writeUntilReported(1, 2, 3);
  }
}
