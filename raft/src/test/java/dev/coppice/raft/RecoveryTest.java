package dev.coppice.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RecoveryTest {
  @ParameterizedTest
  @CsvSource({"3, 1, true", "5, 2, true", "3, 2, false", "2, 1, false"})
  void newGroupStartsOnlyIfAMinorityIsErased(int voterCount, int erasedCount, boolean isExpected) {
    var group = new SimulatedGroup(1, RaftOptions.createDefault(), voterCount, 0);
    List<SimulatedMember> absent = group.getMembers().subList(0, erasedCount);
    absent.forEach(SimulatedMember::crash);
    group.scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(group.findLeader()).isEmpty();

    absent.forEach(member -> member.isErased = true);
    group.scheduler.runFor(3 * Scheduler.SECOND);
    assertThat(group.findLeader().map(leader -> leader.node.isReadyLeader()))
        .isEqualTo(isExpected ? Optional.of(true) : Optional.empty());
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
  @EnumSource
  void keepsInvariants(RecoveryScript script) {
    for (long seed = 0; seed < 50; seed++) {
      long currentSeed = seed;
      assertThatNoException().as("seed=%d", seed).isThrownBy(() -> script.run(currentSeed));
    }
  }
}
