package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.ReplicationMessage.FounderReply;
import dev.coppice.server.message.ReplicationMessage.FounderRequest;
import dev.coppice.server.message.ReplicationMessage.GroupInquiry;
import dev.coppice.server.message.ReplicationMessage.PrepareGroup;
import dev.coppice.server.message.ReplicationMessage.RelayedFounderRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Proves that the first voters of a group have lost no state in it, so that they start as recovered
 * and the group tolerates a fault from its creation on.
 *
 * <p>A node that finds no trace of a group may have been restored to a time before it. A vote or
 * acknowledgment that it has forgotten went to another voter, which then knows the group. So the
 * node has lost nothing if, after its start, no other voter knows the group. The proof is kept in
 * memory, and so ends with the process.
 */
public final class GroupFounder {

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Bounds the proofs of groups that were never created. The oldest one is dropped. */
  private static final int MAX_PREPARED_COUNT = 4096;

  private record Proof(Placement placement, long timeNanos) {}

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final Long2ObjectLinkedOpenHashMap<Proof> proofsByGroupId =
      new Long2ObjectLinkedOpenHashMap<>();

  public GroupFounder(ReplicaSet replicas) {
    this.replicas = replicas;
    context = replicas.context;
  }

  /**
   * Passes true to {@code onDone} if all voters have the proof. No node may learn {@code placement}
   * before that.
   */
  public static void prepareVoters(
      NodeContext context, Placement placement, Consumer<Boolean> onDone) {
    callNodes(context, placement.voterNodeIds(), new PrepareGroup(placement), onDone);
  }

  /** Returns the member id of a voter in the first placement of a Raft group. */
  public static long createMemberId(long nodeId, long placementVersion) {
    return Ids.createMemberId(nodeId, placementVersion == 1 ? 0 : placementVersion);
  }

  public void prepareGroup(PrepareGroup message, Request request) {
    Placement placement = message.placement();
    callNodes(
        context,
        placement.voterNodeIds(),
        new GroupInquiry(placement.groupId(), placement.version()),
        isUnknown -> {
          // A repair must not wait for a permit to end.
          if (placement.version() == 1 && replicas.getStopPermit().isHeld()) {
            request.replyError(
                ErrorCode.UNAVAILABLE, "nodeId=%d is about to stop".formatted(context.nodeId()));
            return;
          }
          if (isUnknown) {
            proofsByGroupId.putAndMoveToLast(
                placement.groupId(), new Proof(placement, context.nanoTime()));
            if (proofsByGroupId.size() > MAX_PREPARED_COUNT) {
              proofsByGroupId.removeFirst();
            }
          }
          sendReply(request, placement.groupId(), isUnknown);
        });
  }

  /** An empty replica can vote before the map has its placement. */
  public void answerInquiry(GroupInquiry inquiry, Request request) {
    long groupId = inquiry.groupId();
    long memberId = createMemberId(context.nodeId(), inquiry.version());
    Placement placement = context.map().getPlacement(groupId);
    Replica replica = replicas.find(groupId);
    boolean isKnown =
        (placement != null && placement.version() >= inquiry.version())
            || (replica != null && replica.getRaft().getMemberId() >= memberId)
            || replicas.store.isRemoved(groupId, memberId);
    sendReply(request, groupId, !isKnown);
  }

  /**
   * Returns whether no earlier run of this node has acted as {@code memberId}. Call it only for the
   * member's first replica in this run. The groups of a new cluster need no inquiry in the run that
   * has generated the node id.
   */
  public boolean takeProof(long groupId, long memberId) {
    Proof proof = proofsByGroupId.get(groupId);
    if (proof != null
        && createMemberId(context.nodeId(), proof.placement().version()) == memberId) {
      proofsByGroupId.remove(groupId);
      return true;
    }
    return replicas.store.isFirstRun()
        && groupId <= Ids.FIRST_LABEL
        && Ids.getIncarnation(memberId) == 0;
  }

  /**
   * Returns the groups that the node has prepared within {@code maxAgeNanos}, and not yet created.
   */
  public List<Placement> listPreparedGroups(long maxAgeNanos) {
    return proofsByGroupId.values().stream()
        .filter(proof -> context.nanoTime() - proof.timeNanos() < maxAgeNanos)
        .map(Proof::placement)
        .toList();
  }

  private void sendReply(Request request, long groupId, boolean isUnknown) {
    if (isUnknown) {
      request.reply(new FounderReply(context.nodeId()));
    } else {
      request.replyError(
          ErrorCode.UNAVAILABLE, Ids.formatGroup(groupId) + " may have been created already");
    }
  }

  /** Passes true to {@code onDone} if each node, and no successor at its address, has agreed. */
  private static void callNodes(
      NodeContext context, long[] nodeIds, FounderRequest request, Consumer<Boolean> onDone) {
    Consumer<Boolean> replies = combineReplies(nodeIds.length, Boolean::logicalAnd, onDone);
    for (long nodeId : nodeIds) {
      callNode(
          context,
          nodeId,
          request,
          reply -> {
            if (reply instanceof NoReply) {
              relayRequest(context, nodeIds, new RelayedFounderRequest(nodeId, request), replies);
            } else {
              replies.accept(getAgreeingNodeId(reply) == nodeId);
            }
          });
    }
  }

  /**
   * Passes true to {@code onDone} if the node has agreed through one of {@code voterNodeIds}. Such
   * an answer is later than this node's start too, and so proves as much as a direct one.
   */
  private static void relayRequest(
      NodeContext context,
      long[] voterNodeIds,
      RelayedFounderRequest request,
      Consumer<Boolean> onDone) {
    long[] relayNodeIds =
        Arrays.stream(voterNodeIds)
            .filter(nodeId -> nodeId != request.nodeId() && nodeId != context.nodeId())
            .toArray();
    if (relayNodeIds.length == 0
        || context.map().getFeatureLevel() < FeatureLevel.VERSIONED_CATALOG) {
      onDone.accept(false);
      return;
    }
    Consumer<Boolean> replies = combineReplies(relayNodeIds.length, Boolean::logicalOr, onDone);
    for (long nodeId : relayNodeIds) {
      callNode(
          context,
          nodeId,
          request,
          reply -> replies.accept(getAgreeingNodeId(reply) == request.nodeId()));
    }
  }

  private static void callNode(
      NodeContext context, long nodeId, Message request, Consumer<Message> onReply) {
    String address = context.map().getAddress(nodeId);
    if (address == null) {
      onReply.accept(new ErrorReply(ErrorCode.UNAVAILABLE, "no node has nodeId=" + nodeId));
    } else {
      context.rpc().call(address, request, TIMEOUT_NANOS, onReply);
    }
  }

  /** Returns a consumer that passes the combination of {@code count} values to {@code onDone}. */
  private static Consumer<Boolean> combineReplies(
      int count, BinaryOperator<Boolean> combine, Consumer<Boolean> onDone) {
    var values = new ArrayList<Boolean>();
    return value -> {
      values.add(value);
      if (values.size() == count) {
        onDone.accept(values.stream().reduce(combine).orElseThrow());
      }
    };
  }

  private static long getAgreeingNodeId(Message reply) {
    return reply instanceof FounderReply founder ? founder.nodeId() : 0;
  }
}
