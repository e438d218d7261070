package dev.coppice.server.write.intent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.message.Watermark;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An overdue task delays only the writes to its own leaf. */
final class IntentBacklogTest {
  private static final class DefaultCollectionOwner implements IntentTask.Owner {
    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public CollectionSpec getCollection() {
      return new ClusterSettings(1, 1, 1000, true).getDefaultCollection();
    }

    @Override
    public Watermark createWatermark(long version) {
      throw new UnsupportedOperationException("the test sends no step");
    }

    @Override
    public void onTaskDone(IntentTask task) {}

    @Override
    public void onStepFenced(IntentTask task) {}

    @Override
    public boolean checkRoute(IntentTask task, long forwardNumber) {
      return true;
    }
  }

  @Test
  void overdueTaskDoesNotCountForTheRootOfAnotherCollection() {
    TreeNode root = TreeNode.createLeaf(TreeNode.ROOT_ID, Ids.FIRST_LABEL);
    TreeNode otherRoot = TreeNode.createLeaf(TreeNode.ROOT_ID, Ids.createLabel(1, Ids.FIRST_LABEL));
    var scheduler = new ManualScheduler();
    var backlog = new IntentBacklog(scheduler);
    var intent = new Intent(7, 1, new float[1], 0, null, Row.NO_PAYLOAD, Row.NO_PAYLOAD);
    var task = new IntentTask(new DefaultCollectionOwner(), intent, scheduler.nanoTime());
    task.routeSteps(RoutingTree.create(1, List.of(root)));
    backlog.recordStep(task);
    scheduler.advanceMillis(1000);

    assertThat(backlog.hasOverdueTask(root)).isTrue();
    assertThat(backlog.hasOverdueTask(otherRoot)).isFalse();
    backlog.removeTask(task);
    assertThat(backlog.hasOverdueTask(root)).isFalse();
  }
}
