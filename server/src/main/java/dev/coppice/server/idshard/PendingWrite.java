package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.message.ClientMessage.WriteReply;
import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A write request at a shard's leader, from its arrival until its reply. */
final class PendingWrite {
  /** The reply goes out at this share of the client's timeout, so that it arrives in time. */
  private static final double REPLY_TIME_SHARE = 0.9;

  final WriteRequest message;

  /** The ids that this attempt does not apply. */
  final LongLinkedOpenHashSet refusedIds = new LongLinkedOpenHashSet();

  /** The ids whose intents the cells have not applied yet. */
  private final LongSet openIds = new LongOpenHashSet();

  /**
   * The cells whose probes the request waits for. Its rows are not examined again until they end.
   */
  final LongSet probedLabels = new LongOpenHashSet(2);

  /** The cells that have shown a majority while the request waited. */
  final LongSet availableLabels = new LongOpenHashSet(2);

  /**
   * The leaf of each row's vector in the tree at {@code treeChangeCount}, or null if not routed.
   */
  private final @Nullable TreeNode[] newLeaves;

  private long treeChangeCount;
  private final Request request;
  private final Scheduler.Timer timer;
  String refusalReason = "";

  /** The request is in a log entry, or was in an earlier one, so it may take effect. */
  boolean isProposed;

  private boolean isAdmitted;
  private boolean isAnswered;

  PendingWrite(Scheduler scheduler, WriteRequest message, Request request) {
    this.message = message;
    this.request = request;
    newLeaves = new @Nullable TreeNode[message.ids().length];
    timer =
        scheduler.schedule(
            (long) (REPLY_TIME_SHARE * MILLISECONDS.toNanos(message.timeoutMillis())),
            this::expire);
  }

  boolean isAnswered() {
    return isAnswered;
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

  void waitFor(IntentTask task) {
    openIds.add(task.intent.id());
    task.waiters.add(this);
  }

  /** Marks the request as committed; it is answered when the tasks that it waits for are done. */
  void onAdmitted() {
    isAdmitted = true;
    replyIfDone();
  }

  void onTaskDone(IntentTask task) {
    openIds.remove(task.intent.id());
    replyIfDone();
  }

  void reply(Message reply) {
    if (!isAnswered) {
      isAnswered = true;
      timer.cancel();
      request.reply(reply);
    }
  }

  private void replyIfDone() {
    if (isAdmitted && openIds.isEmpty()) {
      reply(new WriteReply(refusedIds.toLongArray(), new long[0], refusalReason));
    }
  }

  private void expire() {
    String reason =
        refusalReason.isEmpty()
            ? "a cell or the ID shard did not answer before the deadline"
            : refusalReason;
    if (isAdmitted) {
      reply(new WriteReply(refusedIds.toLongArray(), openIds.toLongArray(), reason));
    } else if (isProposed) {
      reply(new WriteReply(new long[0], message.ids(), reason));
    } else {
      reply(new WriteReply(message.ids(), new long[0], reason));
    }
  }
}
