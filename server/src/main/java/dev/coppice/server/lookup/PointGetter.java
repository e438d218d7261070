package dev.coppice.server.lookup;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage;
import dev.coppice.protocol.message.LookupMessage.GetPointsReply;
import dev.coppice.protocol.message.LookupMessage.GetPointsRequest;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.Intent;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Reads points by id, on any replica of their ID shard. */
final class PointGetter {
  private static final int BUSY_PAUSE_MICROS = 10_000;

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final ShardAccess access;
  private final MemoryBudget budget;

  PointGetter(NodeContext context, ReplicaSet replicas, ShardAccess access, MemoryBudget budget) {
    this.budget = budget;
    this.context = context;
    this.replicas = replicas;
    this.access = access;
  }

  void getPoint(GetRequest message, Request request) {
    int shardIndex =
        context
            .map()
            .getCollections()
            .getRecord(request.getCollectionId())
            .spec()
            .findShardIndex(message.id());
    long[] ids = {message.id()};
    readShard(
        shardIndex,
        ids,
        Projection.ALL,
        request,
        (replica, chargedRequest) -> {
          Row row = ((IdShard) replica.getMachine()).getRows().find(message.id());
          var reply = row == null ? new GetReply(null) : new GetReply(row.vector(), row.payload());
          sendReply(replica, ids, reply, chargedRequest);
        });
  }

  void getPoints(GetPointsRequest message, Request request) {
    readShard(
        message.shardIndex(),
        message.ids(),
        message.projection(),
        request,
        (replica, chargedRequest) -> readPoints(replica, message, chargedRequest));
  }

  /** Charges the largest possible reply until the request that {@code onReady} receives has one. */
  private void readShard(
      int shardIndex,
      long[] ids,
      Projection projection,
      Request request,
      BiConsumer<Replica, Request> onReady) {
    long groupId = Ids.getShardGroupId(shardIndex);
    long byteCount =
        (long) Long.BYTES * ids.length
            + projection.getMaxReplyBytes(
                ids.length, context.map().getCollectionOf(groupId).dimension());
    if (!budget.tryAcquire(byteCount)) {
      request.reply(new BusyReply(BUSY_PAUSE_MICROS));
      return;
    }
    Request chargedRequest = new ObservedRequest(request, () -> budget.release(byteCount));
    replicas.runAfterPrefetch(
        groupId,
        () -> ids,
        () ->
            access.readShard(
                shardIndex, chargedRequest, replica -> onReady.accept(replica, chargedRequest)));
  }

  private void readPoints(Replica replica, GetPointsRequest message, Request request) {
    var rows = new PointRowsBuilder(message.projection(), context.tuning().chunkBytes());
    int readCount = 0;
    while (readCount < message.ids().length && !rows.isFull()) {
      Row row = ((IdShard) replica.getMachine()).getRows().find(message.ids()[readCount++]);
      if (row != null) {
        rows.addPoint(row.id(), row.vector(), row.payload());
      }
    }
    sendReply(
        replica,
        Arrays.copyOf(message.ids(), readCount),
        new GetPointsReply(rows.build(), readCount),
        request);
  }

  /**
   * Sends {@code reply}, which has just been read, once the cells have the writes of {@code ids}.
   */
  private void sendReply(Replica replica, long[] ids, Message reply, Request request) {
    var shard = (IdShard) replica.getMachine();
    List<Intent> intents =
        Arrays.stream(ids).mapToObj(shard::findOpenIntent).filter(Objects::nonNull).toList();
    if (intents.isEmpty()) {
      request.reply(reply);
      return;
    }
    var barrier =
        new IntentBarrier(
            context.scheduler(),
            replica,
            intents,
            isApplied -> request.reply(isApplied ? reply : createFailure(replica, intents)));
    // Deferred, because a read may complete inside a call of the Raft node.
    context.scheduler().defer(barrier::start);
    forwardToLeader(replica, request, barrier);
  }

  private static Message createFailure(Replica replica, List<Intent> intents) {
    var shard = (IdShard) replica.getMachine();
    Intent intent = intents.stream().filter(shard::isOpen).findFirst().orElse(intents.getFirst());
    return replica.isClosed()
        ? replica.createReadFailure()
        : new ErrorReply(
            ErrorCode.UNAVAILABLE,
            "id=%s has an unfinished write, whose cell is unavailable or has not answered in time"
                .formatted(Long.toUnsignedString(intent.id())));
  }

  /** A follower learns of a completion up to 500 ms after the write's acknowledgment. */
  private void forwardToLeader(Replica replica, Request request, IntentBarrier barrier) {
    long leaderNodeId = replicas.createRedirect(replica.getGroupId()).leaderNodeId();
    String address = context.map().getAddress(leaderNodeId);
    if (address == null || leaderNodeId == context.nodeId()) {
      return;
    }
    context
        .rpc()
        .call(
            address,
            request.addRoute((ClientMessage) request.getMessage()),
            IntentBarrier.TIMEOUT_NANOS,
            reply -> {
              boolean isFinal =
                  reply instanceof LookupMessage
                      || (reply instanceof ErrorReply error
                          && error.code() == ErrorCode.UNAVAILABLE);
              if (isFinal && barrier.tryCancel()) {
                request.reply(reply);
              }
            });
  }
}
