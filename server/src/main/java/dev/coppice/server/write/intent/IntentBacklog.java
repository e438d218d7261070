package dev.coppice.server.write.intent;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/**
 * The unfinished tasks of all shards that this node leads. A task is recent for {@link
 * CellMonitor#AVAILABLE_NANOS}, and then overdue at the leaf of its current step.
 */
public final class IntentBacklog {
  private final Scheduler scheduler;

  /** In the order of their starts. */
  private final ObjectLinkedOpenHashSet<IntentTask> recentTasks = new ObjectLinkedOpenHashSet<>();

  private final Object2LongMap<IntentTask> leafIdsByOverdueTask = new Object2LongOpenHashMap<>();
  private final Long2IntOpenHashMap overdueCountsByLeafId = new Long2IntOpenHashMap();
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
    return overdueCountsByLeafId.containsKey(leaf.id());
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
    leafIdsByOverdueTask.put(task, task.getLastLeaf().id());
    overdueCountsByLeafId.addTo(task.getLastLeaf().id(), 1);
  }

  private boolean removeOverdueTask(IntentTask task) {
    if (!leafIdsByOverdueTask.containsKey(task)) {
      return false;
    }
    long leafId = leafIdsByOverdueTask.removeLong(task);
    if (overdueCountsByLeafId.addTo(leafId, -1) == 1) {
      overdueCountsByLeafId.remove(leafId);
    }
    return true;
  }
}
