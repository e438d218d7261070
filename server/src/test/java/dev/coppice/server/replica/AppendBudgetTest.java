package dev.coppice.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.junit.jupiter.api.Test;

final class AppendBudgetTest {
  private static final long LIMIT_BYTES = 32 << 20;
  private static final long APPEND_BYTES = 1 << 20;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Long2LongOpenHashMap unsentBytes = new Long2LongOpenHashMap();
  private final AppendBudget budget = new AppendBudget(scheduler, LIMIT_BYTES, unsentBytes::get);

  @Test
  void stalledLearnersLeaveHalfOfTheBudgetToVoters() {
    assertThat(sendAppends(1, 529, false)).isEqualTo(LIMIT_BYTES / 2 + APPEND_BYTES);
    assertThat(sendAppends(1000, 1500, true)).isEqualTo(LIMIT_BYTES / 2);
    scheduler.advanceMillis(1000);
    assertThat(sendAppends(1, 1500, true)).isZero();

    unsentBytes.clear();
    scheduler.advanceMillis(1);
    assertThat(budget.canSend(529, false)).isTrue();
  }

  @Test
  void oneStalledNodeDoesNotDelayTheOthers() {
    assertThat(sendAppends(1, 1, true)).isEqualTo(LIMIT_BYTES / 16 + APPEND_BYTES);
    unsentBytes.addTo(1, 2 * LIMIT_BYTES); // Other messages to the same node.
    scheduler.advanceMillis(1);
    assertThat(budget.canSend(1, true)).isFalse();
    assertThat(budget.canSend(2, false)).isTrue();
  }

  /** Sends to each node in the range as much as the budget allows, and returns the total. */
  private long sendAppends(long firstNodeId, long lastNodeId, boolean isVoter) {
    long totalBytes = 0;
    for (long nodeId = firstNodeId; nodeId <= lastNodeId; nodeId++) {
      while (budget.canSend(nodeId, isVoter)) {
        budget.chargeBytes(nodeId, APPEND_BYTES);
        unsentBytes.addTo(nodeId, APPEND_BYTES);
        totalBytes += APPEND_BYTES;
      }
    }
    return totalBytes;
  }
}
