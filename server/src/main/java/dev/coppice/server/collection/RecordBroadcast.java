package dev.coppice.server.collection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Backoff;
import dev.coppice.server.message.CatalogMessage.FenceConflict;
import dev.coppice.server.message.CatalogMessage.FieldConflict;
import dev.coppice.server.message.CatalogMessage.RebuildConflict;
import dev.coppice.server.message.CatalogMessage.RecordCommitted;
import dev.coppice.server.message.CatalogMessage.RecordUpdate;
import dev.coppice.server.message.FillMessage.FillRequest;
import dev.coppice.server.message.FillMessage.FillRunning;
import dev.coppice.server.message.LeaderRequest;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the groups of a collection commit one record. It retries until it is done or cancelled.
 *
 * <p>Cells come and go, so it covers the leaves of the tree, as a query does. A cell reports only
 * the leaves that take writes. Those are in no frozen handoff, so no other cell answers for them,
 * and a later handoff carries the record along.
 */
final class RecordBroadcast {
  /** The groups that must answer, and what they do. */
  enum Scope {
    ALL_GROUPS,
    ID_SHARDS,
    FIELD_CHECK,
    /** The ID shards must also have the fence of the record's import, and the cells no rebuild. */
    IMPORT_FENCE,
    /** Only the cells answer, once they have their rows of the record's import. */
    IMPORT_FILL
  }

  private static final int MAX_CALL_COUNT = 256;
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long MIN_ROUND_DELAY_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_ROUND_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** A fill takes minutes, and its rounds must leave the node time for other work. */
  private static final long FILL_DELAY_NANOS_PER_CELL = 100_000;

  private final CollectionRecord record;
  private final NodeContext context;
  private final Scope scope;
  private final Consumer<@Nullable Message> onDone;
  private final LongSet committedShardIds = new LongOpenHashSet();
  private final LongSet coveredLeafIds = new LongOpenHashSet();
  private final Deque<Long> waitingGroupIds = new ArrayDeque<>();
  private final Backoff backoff = new Backoff(MIN_ROUND_DELAY_NANOS, MAX_ROUND_DELAY_NANOS);
  private int callCount;
  private boolean isEnded;

  /** The last time at which a group has answered, or a round has ended without a failure. */
  private long progressNanos;

  private String lastFailure = "";
  private boolean hasRoundFailed;

  /** {@code onDone} receives the first conflict of a check, or else null. */
  RecordBroadcast(
      NodeContext context,
      CollectionRecord record,
      Scope scope,
      Consumer<@Nullable Message> onDone) {
    this.context = context;
    this.record = record;
    this.scope = scope;
    this.onDone = onDone;
    progressNanos = context.nanoTime();
  }

  void start() {
    waitingGroupIds.addAll(findRemainingGroupIds());
    sendUpdates();
  }

  void cancel() {
    isEnded = true;
  }

  /** Returns for how long {@link #getLastFailure} has kept the broadcast from advancing. */
  long getStallNanos() {
    return lastFailure.isEmpty() ? 0 : context.nanoTime() - progressNanos;
  }

  String getLastFailure() {
    return lastFailure;
  }

  private Set<Long> findRemainingGroupIds() {
    var groupIds = new LinkedHashSet<Long>();
    record
        .spec()
        .streamShardIndexes()
        .mapToLong(Ids::getShardGroupId)
        .filter(groupId -> scope != Scope.IMPORT_FILL && !committedShardIds.contains(groupId))
        .forEach(groupIds::add);
    if (scope != Scope.ID_SHARDS && scope != Scope.FIELD_CHECK) {
      RoutingTree tree = context.map().getTree(record.getId());
      var nodeIds = LongArrayList.of(TreeNode.ROOT_ID);
      while (!nodeIds.isEmpty()) {
        TreeNode node = requireNonNull(tree.getNode(nodeIds.popLong()));
        node.streamChildAndSuccessorIds().forEach(nodeIds::add);
        if (node.isActiveLeaf() && (node.version() == 0 || !coveredLeafIds.contains(node.id()))) {
          groupIds.add(node.owner());
        }
      }
    }
    return groupIds;
  }

  private void sendUpdates() {
    while (!isEnded && callCount < MAX_CALL_COUNT && !waitingGroupIds.isEmpty()) {
      long groupId = waitingGroupIds.remove();
      LeaderRequest update =
          scope == Scope.IMPORT_FILL
              ? new FillRequest(groupId, record)
              : new RecordUpdate(
                  groupId, record, scope == Scope.FIELD_CHECK, scope == Scope.IMPORT_FENCE);
      callCount++;
      context
          .caller()
          .callLeader(
              update.groupId(),
              () -> update,
              context.nanoTime() + CALL_TIMEOUT_NANOS,
              outcome -> handleReply(update.groupId(), outcome.reply()));
    }
  }

  private void handleReply(long groupId, Message reply) {
    callCount--;
    recordOutcome(reply);
    if (reply instanceof FieldConflict
        || reply instanceof FenceConflict
        || reply instanceof RebuildConflict) {
      finish(reply);
    } else if (reply instanceof RecordCommitted && Ids.isShard(groupId)) {
      committedShardIds.add(groupId);
    } else if (reply instanceof RecordCommitted committed) {
      coveredLeafIds.addAll(LongArrayList.wrap(committed.leafIds()));
    }
    sendUpdates();
    if (callCount > 0 || isEnded) {
      return;
    }
    if (!hasRoundFailed) {
      lastFailure = "";
      progressNanos = context.nanoTime();
    }
    hasRoundFailed = false;
    int remainingCount = findRemainingGroupIds().size();
    if (remainingCount == 0) {
      finish(null);
    } else {
      long delayNanos =
          backoff.recordFailure(context.scheduler().getRandom())
              + (scope == Scope.IMPORT_FILL ? remainingCount * FILL_DELAY_NANOS_PER_CELL : 0);
      context.scheduler().schedule(delayNanos, this::startNextRound);
    }
  }

  private void recordOutcome(Message reply) {
    String failure =
        switch (reply) {
          case ErrorReply error -> error.message();
          case FillRunning running -> running.lastFailure();
          default -> "";
        };
    if (!failure.isEmpty()) {
      lastFailure = failure;
      hasRoundFailed = true;
    } else if (reply instanceof RecordCommitted) {
      progressNanos = context.nanoTime();
    }
  }

  private void startNextRound() {
    start();
    if (callCount == 0) {
      finish(null);
    }
  }

  private void finish(@Nullable Message conflict) {
    if (!isEnded) {
      isEnded = true;
      onDone.accept(conflict);
    }
  }
}
