package dev.coppice.server.write.intent;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The unfinished tasks of all shards that this node leads. A task is recent for {@link
 * CellMonitor#AVAILABLE_NANOS}, and then overdue at the leaf of its current step.
 */
public final class IntentBacklog {
  private final Scheduler scheduler;

  /** In the order of their starts. */
  private final ObjectLinkedOpenHashSet<IntentTask> recentTasks = new ObjectLinkedOpenHashSet<>(0);

  private final Map<IntentTask, LeafKey> leavesByOverdueTask = new HashMap<>();
  private final Object2IntOpenHashMap<LeafKey> overdueCountsByLeaf = new Object2IntOpenHashMap<>(0);
  private long recentBytes;

  public IntentBacklog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Records a task whose current step has been routed, for the first time or again. */
  public void recordStep(IntentTask task) {
    if (removeOverdueTask(task)) {
      addOverdueTask(task);
    } else if (recentTasks.add(task)) {
      recentBytes += task.intent.estimateHeapBytes();
    }
  }

  public void removeTask(IntentTask task) {
    if (recentTasks.remove(task)) {
      recentBytes -= task.intent.estimateHeapBytes();
    } else {
      removeOverdueTask(task);
    }
  }

  public long getRecentBytes() {
    markOverdueTasks();
    return recentBytes;
  }

  public boolean hasOverdueTask(TreeNode leaf) {
    markOverdueTasks();
    return overdueCountsByLeaf.containsKey(LeafKey.create(leaf));
  }

  private void markOverdueTasks() {
    long minStartNanos = scheduler.nanoTime() - CellMonitor.AVAILABLE_NANOS;
    while (!recentTasks.isEmpty() && recentTasks.first().startNanos < minStartNanos) {
      IntentTask task = recentTasks.first();
      removeTask(task);
      addOverdueTask(task);
    }
  }

  private void addOverdueTask(IntentTask task) {
    LeafKey key = LeafKey.create(task.getLastLeaf());
    leavesByOverdueTask.put(task, key);
    overdueCountsByLeaf.addTo(key, 1);
  }

  private boolean removeOverdueTask(IntentTask task) {
    LeafKey key = leavesByOverdueTask.remove(task);
    if (key == null) {
      return false;
    }
    if (overdueCountsByLeaf.addTo(key, -1) == 1) {
      overdueCountsByLeaf.removeInt(key);
    }
    return true;
  }
}
