package dev.coppice.repair.eviction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStage;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The refusals that need a deposed leader or an old retry, which the simulator rarely has. */
final class RepairFenceTest {
  private static final long LOST_LABEL = 7;
  private static final long LIVE_LABEL = 8;

  private final CellFixture fixture = new CellFixture();
  private final RepairFence fence = new RepairFence(fixture.context);

  @Test
  void handoffOfALostDonorIsRefused() {
    fixture
        .context
        .map()
        .learnFacts(
            List.of(
                new Recovery(1, new long[] {LOST_LABEL}, new long[0]),
                Placement.createRetired(LOST_LABEL)));

    assertThat(fence.findRefusal(new HandoffStage(2, new HandoffAttempt(LOST_LABEL, 5, 2))))
        .isEqualTo(new HandoffReply(HandoffStatus.REFUSED));
    assertThat(fence.findRefusal(new HandoffStage(2, new HandoffAttempt(LIVE_LABEL, 5, 2))))
        .isNull();
  }

  @Test
  void rebuiltShardRefusesWritesUntilRetriesHaveExpired() {
    fixture
        .context
        .map()
        .learnFacts(List.of(new Recovery(1, new long[0], new long[] {Ids.getShardGroupId(0)})));
    var write = new WriteRequest(0, "client", 1, 1, new long[] {3}, new float[] {1}, 1000);
    fence.tick();

    fixture.scheduler.advanceMillis(NANOSECONDS.toMillis(RepairFence.READ_ONLY_NANOS) - 1000);
    fence.tick();
    assertThat(fence.findRefusal(write)).isInstanceOf(WriteReply.class);

    fixture.scheduler.advanceMillis(2000);
    fence.tick();
    assertThat(fence.findRefusal(write)).isNull();
  }

  @Test
  void restartDoesNotStartTheReadOnlyPeriodAgain() {
    var recovery = new Recovery(1, new long[0], new long[] {Ids.getShardGroupId(0)});
    fixture.context.map().learnFacts(List.of(recovery));
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      assertThat(fixture.context.map().getRecovery().readOnlyGroupIds()).isNotEmpty();
      var restartedFence = new RepairFence(fixture.context);
      restartedFence.tick();
      fixture.scheduler.advanceMillis(NANOSECONDS.toMillis(RepairFence.READ_ONLY_NANOS) / 4);
      restartedFence.tick();
    }
    assertThat(fixture.context.map().getRecovery().readOnlyGroupIds()).isEmpty();
  }
}
