package dev.coppice.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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
  @EnumSource
  void keepsInvariants(RecoveryScript script) {
    for (long seed = 0; seed < 50; seed++) {
      long currentSeed = seed;
      assertThatNoException().as("seed=%d", seed).isThrownBy(() -> script.run(currentSeed));
    }
  }
}
