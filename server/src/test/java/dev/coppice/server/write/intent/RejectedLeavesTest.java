package dev.coppice.server.write.intent;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.write.intent.CellMonitor.Health;
import org.junit.jupiter.api.Test;

/** A cell rejects the writes of a leaf, whether or not it lists that leaf as read-only. */
final class RejectedLeavesTest {
  private static final TreeNode LEAF = TreeNode.createLeaf(TreeNode.ROOT_ID, 1);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final RejectedLeaves leaves = new RejectedLeaves(scheduler);

  @Test
  void writesWaitAndAreThenRefusedUntilTheLeafAcceptsOne() {
    rejectRetries(300);
    assertThat(leaves.checkHealth(LEAF)).isEqualTo(Health.AVAILABLE);
    rejectRetries(300);
    assertThat(leaves.checkHealth(LEAF)).isEqualTo(Health.UNDECIDED);
    rejectRetries(11_000);
    assertThat(leaves.checkHealth(LEAF)).isEqualTo(Health.UNAVAILABLE);
    leaves.recordAcceptance(LEAF);
    assertThat(leaves.checkHealth(LEAF)).isEqualTo(Health.AVAILABLE);
  }

  @Test
  void rootOfAnotherCollectionDoesNotEndTheRejections() {
    TreeNode otherRoot = TreeNode.createLeaf(TreeNode.ROOT_ID, Ids.createLabel(1, Ids.FIRST_LABEL));
    rejectRetries(600);
    leaves.recordAcceptance(otherRoot);
    assertThat(leaves.checkHealth(LEAF)).isEqualTo(Health.UNDECIDED);
  }

  @Test
  void retriesBackOff() {
    rejectRetries(10_000);
    assertThat(rejectRetries(2000)).isBetween(2, 4);
  }

  /** Rejects each retry for {@code durationMillis}, and returns their count. */
  private int rejectRetries(long durationMillis) {
    int retryCount = 0;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; retryCount++) {
      long delayMillis = NANOSECONDS.toMillis(leaves.recordRejection(LEAF));
      scheduler.advanceMillis(delayMillis);
      elapsedMillis += delayMillis;
    }
    return retryCount;
  }
}
