package dev.coppice.server.write;

import dev.coppice.geometry.TreeNode;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.write.admission.AdmissionBudget;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.order.IdReservations;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the acceptance of a write needs to know of its shard and of the cells. */
interface ShardView {
  IdShard getShard();

  IdReservations getReservations();

  /** See {@link AdmissionBudget#getSessionLimitBytes}. */
  long getSessionLimitBytes();

  /** Returns the id's task unless the cells have applied it, even if that is not logged yet. */
  @Nullable IntentTask getOpenTask(long id);

  /** See {@link CellMonitor#checkHealth}. A new round follows the end of a probe. */
  Health checkCellHealth(long label, long arrivalNanos);

  /** See {@link CellWriter#checkLeafHealth} and {@link AdmissionBudget#hasRoom}. */
  Health checkLeafHealth(TreeNode leaf);

  /** Passes to {@code onDone} whether the shard has its quorum, and then starts a new round. */
  void confirmQuorum(Consumer<Boolean> onDone);

  /** Returns whether full disks keep the shard, or the cell {@code label}, from taking upserts. */
  default boolean refusesUpserts(long label) {
    return false;
  }

  /**
   * Returns whether the steps that the cell has not answered exceed {@code maxUtilization} or
   * {@code maxDelayNanos}; see {@link CellWindows}. If so, a new round follows its next answer.
   */
  default boolean checkCellBacklog(long label, double maxUtilization, long maxDelayNanos) {
    return false;
  }

  /** See {@link CellMonitor#isStalled}. */
  boolean isCellStalled(long label);
}
