package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a reboot of all voters, an election needs the slowest one. */
final class SlowVoterTest {
  @ParameterizedTest
  @CsvSource({"3, 500", "3, 1000", "3, 2000", "3, 4000", "5, 1000", "5, 2000", "5, 4000"})
  void rebootedVotersServeWithinThirtyRoundTripsOfTheSlowest(int voterCount, long roundTripMillis) {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGroup group = SimulatedGroup.createIdle(seed, voterCount, 0);
      long slowId = 1 + seed % voterCount;
      group.getMembers().forEach(SimulatedMember::reboot);
      group.getMembers().forEach(SimulatedMember::restart);
      group.getMembers().forEach(SimulatedMember::startRead);
      for (long memberId = 1; memberId <= voterCount; memberId++) {
        group.network.getLink(memberId, slowId).delayNanos = roundTripMillis * MILLISECOND / 2;
        group.network.getLink(slowId, memberId).delayNanos = roundTripMillis * MILLISECOND / 2;
      }

      group.scheduler.runFor(30 * roundTripMillis * MILLISECOND);

      assertThat(group.getMembers())
          .as("seed %d", seed)
          .filteredOn(member -> member.memberId != slowId)
          .noneMatch(SimulatedMember::hasPendingReads);
    }
  }
}
