package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.message.ClientMessage.WriteReply;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write request at a shard's leader, from its arrival until its reply. Its rows may be admitted
 * in several batches. A row that is not admitted when the reply goes out is refused.
 */
final class PendingWrite {
  /** The reply goes out at this share of the client's timeout, so that it arrives in time. */
  private static final double REPLY_TIME_SHARE = 0.9;

  /** Rows that could be admitted wait this long for the rest, which saves log entries. */
  private static final long PARTIAL_ADMISSION_DELAY_NANOS = MILLISECONDS.toNanos(300);

  final WriteRequest message;

  /**
   * The cells whose probes the request waits for. Its rows are not examined again until they end,
   * or a partial admission is due.
   */
  final LongSet probedLabels = new LongOpenHashSet(2);

  /** The cells that have shown a majority since the last partial admission. */
  final LongSet availableLabels = new LongOpenHashSet(2);

  String refusalReason = "";

  /** The leader has started to rule out that it is the one that is cut off. */
  boolean isConfirmingOutage;

  /** The leader has ruled that out, so rows that need an unavailable cell are refused. */
  boolean isOutageConfirmed;

  /** The rows whose intents are committed. */
  private final BitSet admittedRows = new BitSet();

  /** The admitted ids whose intents the cells have not applied yet. */
  private final LongSet openIds = new LongOpenHashSet();

  /**
   * The leaf of each row's vector in the tree at {@code treeChangeCount}, or null if not routed.
   */
  private final @Nullable TreeNode[] newLeaves;

  private final Request request;
  private final Scheduler.Timer timer;
  private long treeChangeCount;
  private long partialAdmissionNanos;
  private boolean isAdmissionFinished;
  private boolean isAnswered;

  /** Creates a write. {@code onTimeout} runs if it has no reply shortly before its deadline. */
  PendingWrite(
      Scheduler scheduler,
      WriteRequest message,
      Request request,
      Consumer<PendingWrite> onTimeout) {
    this.message = message;
    this.request = request;
    newLeaves = new @Nullable TreeNode[message.ids().length];
    partialAdmissionNanos = scheduler.nanoTime() + PARTIAL_ADMISSION_DELAY_NANOS;
    timer =
        scheduler.schedule(
            (long) (REPLY_TIME_SHARE * MILLISECONDS.toNanos(message.timeoutMillis())),
            () -> onTimeout.accept(this));
  }

  boolean isAnswered() {
    return isAnswered;
  }

  boolean isAdmitted(int row) {
    return admittedRows.get(row);
  }

  boolean isFullyAdmitted() {
    return admittedRows.cardinality() == message.ids().length;
  }

  boolean hasAdmittedRows() {
    return !admittedRows.isEmpty();
  }

  /** Returns whether the rows that are ready should now go ahead alone, and restarts the delay. */
  boolean pollPartialAdmission(long nowNanos) {
    if (nowNanos < partialAdmissionNanos) {
      return false;
    }
    partialAdmissionNanos = nowNanos + PARTIAL_ADMISSION_DELAY_NANOS;
    return true;
  }

  void dropOutdatedRoutes(ClusterMap map) {
    if (treeChangeCount != map.getTreeChangeCount()) {
      treeChangeCount = map.getTreeChangeCount();
      Arrays.fill(newLeaves, null);
      probedLabels.clear();
    }
  }

  TreeNode findNewLeaf(ClusterMap map, int row) {
    TreeNode leaf = newLeaves[row];
    if (leaf == null) {
      leaf = map.getTree().findLeaf(message.vectors(), row * map.getSettings().dimension());
      newLeaves[row] = leaf;
    }
    return leaf;
  }

  /** Records that the row is committed, and that its reply waits for {@code openTask}, if any. */
  void markAdmitted(int row, @Nullable IntentTask openTask) {
    admittedRows.set(row);
    if (openTask != null) {
      openIds.add(openTask.intent.id());
      openTask.waiters.add(this);
    }
  }

  /** Refuses the remaining rows. The reply follows when the cells have applied the others. */
  void finishAdmission() {
    isAdmissionFinished = true;
    replyIfDone();
  }

  void onTaskDone(IntentTask task) {
    openIds.remove(task.intent.id());
    replyIfDone();
  }

  /** Replies at the deadline. The rows in {@code proposedIds} are in an uncommitted entry. */
  void replyIncomplete(long[] proposedIds) {
    var unknownIds = new LongOpenHashSet(proposedIds);
    unknownIds.addAll(openIds);
    reply(
        new WriteReply(
            Arrays.stream(getUnadmittedIds()).filter(id -> !unknownIds.contains(id)).toArray(),
            unknownIds.toLongArray(),
            refusalReason.isEmpty()
                ? "a cell or the ID shard did not answer before the deadline"
                : refusalReason));
  }

  void reply(Message reply) {
    if (!isAnswered) {
      isAnswered = true;
      timer.cancel();
      request.reply(reply);
    }
  }

  private void replyIfDone() {
    if (isAdmissionFinished && openIds.isEmpty()) {
      reply(new WriteReply(getUnadmittedIds(), new long[0], refusalReason));
    }
  }

  private long[] getUnadmittedIds() {
    long[] ids = new long[message.ids().length - admittedRows.cardinality()];
    for (int index = 0, row = -1; index < ids.length; index++) {
      row = admittedRows.nextClearBit(row + 1);
      ids[index] = message.ids()[row];
    }
    return ids;
  }
}
