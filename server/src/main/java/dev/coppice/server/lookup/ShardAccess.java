package dev.coppice.server.lookup;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardImport;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.Consumer;

/** Opens linearizable reads of the local replicas of ID shards. */
final class ShardAccess {
  private final NodeContext context;
  private final ReplicaSet replicas;

  ShardAccess(NodeContext context, ReplicaSet replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  /** Runs {@code onReady} once the replica is current, or else answers {@code request}. */
  void readShard(int shardIndex, Request request, Consumer<Replica> onReady) {
    long groupId = Ids.getShardGroupId(shardIndex);
    Replica replica = replicas.getServing(groupId);
    if (replica == null) {
      request.reply(replicas.createRedirect(groupId));
    } else {
      replica.read(
          request,
          () -> {
            ShardImport shardImport = ((IdShard) replica.getMachine()).getImport();
            if (shardImport != null && shardImport.isCommitted()) {
              // As with an open intent, a search could miss a row that this read has returned.
              request.replyError(
                  ErrorCode.OVERLOADED,
                  "an import is filling the collection's cells; retry when it has ended");
              return;
            }
            try {
              onReady.accept(replica);
            } catch (CorruptSegmentException corruption) {
              reportCorruption(corruption, request);
            }
          });
    }
  }

  /**
   * Returns whether it has sent the caller to the shard's leader. It does so if a follower has open
   * intents, because it learns of their completion up to 500 ms after the leader.
   */
  boolean redirectIfBehind(Replica replica, Request request) {
    RedirectReply redirect = replicas.createRedirect(replica.getGroupId());
    boolean isBehind =
        replica.getMachine().hasUnfinishedWork()
            && redirect.leaderNodeId() != 0
            && redirect.leaderNodeId() != context.nodeId();
    if (isBehind) {
      request.reply(redirect);
    }
    return isBehind;
  }

  /**
   * Takes a snapshot of a current replica, and passes it to {@code onReady} once the cells have all
   * that it reflects. If they do not in time, it passes the reply to {@code onRefused} instead.
   */
  void acquireSnapshot(Replica replica, Consumer<Snapshot> onReady, Consumer<Message> onRefused) {
    var shard = (IdShard) replica.getMachine();
    Snapshot snapshot = shard.getRows().acquireSnapshot();
    var barrier =
        new IntentBarrier(
            context.scheduler(),
            replica,
            shard.getOpenIntents(),
            isApplied -> {
              if (isApplied) {
                onReady.accept(snapshot);
              } else {
                snapshot.release();
                replica.read(hasMajority -> onRefused.accept(createRefusal(hasMajority, replica)));
              }
            });
    // Deferred, because a read may complete inside a call of the Raft node.
    context.scheduler().defer(barrier::start);
  }

  /**
   * Clients retry {@code OVERLOADED} and keep its message, whereas they report a repeated {@code
   * UNAVAILABLE} as the loss of the shard's majority.
   */
  private static Message createRefusal(boolean hasMajority, Replica replica) {
    return hasMajority
        ? new ErrorReply(
            ErrorCode.OVERLOADED,
            "%s has an unfinished write, whose cell is unavailable or has not answered in time"
                .formatted(Ids.formatGroup(replica.getGroupId())))
        : replica.createReadFailure();
  }

  void reportCorruption(CorruptSegmentException corruption, Request request) {
    request.reply(reportCorruption(corruption));
  }

  /** Returns the reply to the read that has found the damage. */
  Message reportCorruption(CorruptSegmentException corruption) {
    // Deferred, because a read may complete inside a call of the Raft node.
    context.scheduler().defer(() -> replicas.getScrubber().removeUsers(corruption.getFileId()));
    return new ErrorReply(
        ErrorCode.UNAVAILABLE, "a replica is damaged: " + corruption.getMessage());
  }
}
