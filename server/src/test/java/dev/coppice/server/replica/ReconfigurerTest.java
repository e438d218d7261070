package dev.coppice.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.planner.message.Operation.Reconfigure;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.raft.state.Configuration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReconfigurerTest {
  @ParameterizedTest
  @CsvSource({"4194302, 2, true", "4194303, 2, false", "4194303, 1, true"})
  void newMemberNeedsAnIncarnation(long version, long targetNodeId, boolean isExpected) {
    var current = new Configuration(version, new long[] {Ids.createMemberId(1, 0)}, new long[0]);
    var target = new Reconfigure(Ids.FIRST_LABEL, new long[] {targetNodeId}, new long[0], 0);

    assertThat(Reconfigurer.canCreateMembers(current, target)).isEqualTo(isExpected);
  }
}
