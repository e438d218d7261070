package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls Raft groups by id. It finds their nodes in the map, and repairs the map on a redirect. */
public final class GroupCaller {
  /** A read fails after this many replicas have answered that they cannot serve it. */
  public static final int MAX_UNAVAILABLE_COUNT = 3;

  /**
   * The end of a call.
   *
   * @param reply the group's answer; a {@code RedirectReply} if the cell has retired; an {@code
   *     ErrorReply} if the call gave up
   * @param address the node that sent the reply, if one did
   * @param hasUnansweredAttempt an attempt may have taken effect although {@code reply} denies it
   */
  public record Outcome(Message reply, @Nullable String address, boolean hasUnansweredAttempt) {}

  /** Creates the request of one attempt; see {@code SearchRequest} for the parameters. */
  public interface ReadFactory {
    Message createRequest(
        int demandCount, boolean isLastCredit, int cellTimeoutMillis, boolean willRetry);

    /** Returns the read's group in the current map, given that it was routed to {@code groupId}. */
    default long findCurrentGroupId(long groupId) {
      return groupId;
    }
  }

  /** The error of a call whose {@code isAbandoned} has become true. */
  public static final ErrorReply ABANDONED =
      new ErrorReply(
          ErrorCode.UNAVAILABLE,
          "the caller has stopped waiting, or its gateway is cut off from the other nodes");

  final Rpc rpc;
  final Scheduler scheduler;
  final ClusterMap map;
  final MapSynchronizer synchronizer;
  final Long2LongMap leaderHints = new Long2LongOpenHashMap();
  final HedgePolicy hedgePolicy;
  private final Map<Integer, ReadBacklog> backlogsByClass = new HashMap<>();
  final ReplicaSelector selector;
  final FallbackCoordinators fallbacks;
  private BiFunction<Long, Message, @Nullable Message> relayWrapper = (_, _) -> null;
  private final Map<ReadQueue.Key, ReadQueue> queuesByKey = new HashMap<>();
  private long nextCleanupNanos;
  private int keptHintCount;

  /** Until when new caches of any cell may be serving a backlog. */
  long cacheWaitEndNanos = Long.MIN_VALUE;

  public GroupCaller(Rpc rpc, ClusterMap map, MapSynchronizer synchronizer) {
    this.rpc = rpc;
    this.scheduler = rpc.getScheduler();
    this.map = map;
    this.synchronizer = synchronizer;
    hedgePolicy = new HedgePolicy(rpc);
    selector = new ReplicaSelector(rpc, map, synchronizer);
    fallbacks = new FallbackCoordinators(map, selector);
  }

  /** See {@link ClusterMap#getFeatureLevel}. */
  public int getFeatureLevel() {
    return map.getFeatureLevel();
  }

  /** Returns the number of nodes in the map. */
  public int getNodeCount() {
    return map.getNodes().size();
  }

  /** Returns whether the node that was last named as the group's leader does not answer. */
  public boolean isLeaderUnresponsive(long groupId) {
    String address = map.getAddress(leaderHints.get(groupId));
    return address != null && rpc.getPeer(address).isUnresponsive(scheduler.nanoTime());
  }

  /** Returns the version of the recovery record in the map, which may be outdated. */
  public long getRecoveryVersion() {
    return map.getRecovery().version();
  }

  /**
   * Sends a request, which must be safe to repeat, to the group's leader until it answers or the
   * deadline passes. {@code onDone} never runs from within this method.
   */
  public void callLeader(
      long groupId, Supplier<Message> createRequest, long deadlineNanos, Consumer<Outcome> onDone) {
    callLeader(groupId, createRequest, scheduler.nanoTime(), deadlineNanos, () -> false, onDone);
  }

  /**
   * Like the other form, but continues a request that began at {@code startNanos}, and starts no
   * attempt once {@code isAbandoned} is true.
   */
  public void callLeader(
      long groupId,
      Supplier<Message> createRequest,
      long startNanos,
      long deadlineNanos,
      BooleanSupplier isAbandoned,
      Consumer<Outcome> onDone) {
    var call =
        new LeaderCall(
            this, groupId, createRequest, startNanos, deadlineNanos, 0, isAbandoned, null, onDone);
    scheduler.defer(call::startAttempt);
  }

  /**
   * Like {@link #callLeader}, for a write whose caller must tell a refusal from an unknown outcome.
   * All calls of that write share {@code unansweredAttempts}.
   */
  public void writeToLeader(
      long groupId,
      Supplier<Message> createRequest,
      long startNanos,
      long deadlineNanos,
      BooleanSupplier isAbandoned,
      UnansweredAttempts unansweredAttempts,
      Consumer<Outcome> onDone) {
    var call =
        new LeaderCall(
            this,
            groupId,
            createRequest,
            startNanos,
            deadlineNanos,
            0,
            isAbandoned,
            unansweredAttempts,
            onDone);
    scheduler.defer(call::startAttempt);
  }

  /**
   * Like {@link #callLeader}, but a reply that is in transit at the deadline may take {@code
   * transferGraceNanos} longer.
   */
  public void downloadFromLeader(
      long groupId,
      Message request,
      long deadlineNanos,
      long transferGraceNanos,
      Consumer<Outcome> onDone) {
    var call =
        new LeaderCall(
            this,
            groupId,
            () -> request,
            scheduler.nanoTime(),
            deadlineNanos,
            transferGraceNanos,
            () -> false,
            /* writeAttempts= */ null,
            onDone);
    scheduler.defer(call::startAttempt);
  }

  /**
   * Sends a read to a lightly loaded replica, and to another one if that fails or is slow. {@code
   * onDone} never runs from within this method.
   */
  public void callReplica(
      long groupId,
      int costClass,
      ReadTarget target,
      ReadFactory requestFactory,
      long deadlineNanos,
      Consumer<Outcome> onDone) {
    new ReplicaCall(
            this,
            new ReadQueue.Key(groupId, costClass),
            target,
            requestFactory,
            deadlineNanos,
            onDone)
        .start();
  }

  /**
   * Lets {@link #callLeader} relay the requests of {@code type}. {@code wrapper} creates the
   * message that asks a node to pass a request to a node id.
   */
  public <T extends Message> void setRelayWrapper(
      Class<T> type, BiFunction<Long, T, Message> wrapper) {
    relayWrapper =
        (nodeId, request) ->
            type.isInstance(request) ? wrapper.apply(nodeId, type.cast(request)) : null;
  }

  /**
   * Sends {@code message} once to a node, and answers {@code request} with its reply. If the node
   * does not answer a ping first, the reply is an empty redirect: most unreachable nodes are down,
   * and a message to one would delay the caller and leave its outcome unknown.
   */
  public void relayRequest(long nodeId, Message message, Request request) {
    String address = map.getAddress(nodeId);
    if (address == null) {
      request.reply(new RedirectReply(0, null));
      return;
    }
    rpc.checkPeer(
        address,
        isResponsive -> {
          if (isResponsive) {
            forwardMessage(address, message, request);
          } else {
            request.reply(new RedirectReply(0, null));
          }
        });
  }

  private void forwardMessage(String address, Message message, Request request) {
    boolean isDistant = 2 * rpc.getPeer(address).checkRoundTripNanos > PeerState.UNRESPONSIVE_NANOS;
    rpc.callWithIdleTimeout(
        address,
        message,
        MILLISECONDS.toNanos(Limits.MAX_TIMEOUT_MILLIS),
        LeaderCall.MAX_ATTEMPT_NANOS,
        /* failureCount= */ isDistant ? 4 : 0,
        reply ->
            request.reply(
                reply instanceof NoReply
                    ? new ErrorReply(
                        ErrorCode.OUTCOME_UNKNOWN, address + " did not answer the relay")
                    : reply));
  }

  /** Returns the message that has {@code request} relayed to a node, or null if it has none. */
  @Nullable Message wrapForRelay(long nodeId, Message request) {
    return relayWrapper.apply(nodeId, request);
  }

  /** Returns the error for a group that seems to lack a majority. */
  public static ErrorReply createUnavailableError(long groupId) {
    return new ErrorReply(ErrorCode.UNAVAILABLE, Outages.describeMissingMajority(groupId));
  }

  /** Drops the hints of retired groups whenever the number of hints has doubled. */
  void recordLeaderHint(long groupId, long nodeId) {
    leaderHints.put(groupId, nodeId);
    if (leaderHints.size() > 2 * keptHintCount) {
      leaderHints.keySet().removeIf(map::isRetired);
      keptHintCount = leaderHints.size();
    }
  }

  ReadQueue getReadQueue(ReadQueue.Key key, long nowNanos) {
    if (nowNanos >= nextCleanupNanos) {
      nextCleanupNanos = nowNanos + Transport.IDLE_TIMEOUT.toNanos();
      queuesByKey.values().removeIf(ReadQueue::pollIdle);
    }
    return queuesByKey.computeIfAbsent(key, _ -> new ReadQueue(this, key));
  }

  ReadBacklog getBacklog(int costClass) {
    return backlogsByClass.computeIfAbsent(costClass, _ -> new ReadBacklog());
  }

  public ReplicaSelector getSelector() {
    return selector;
  }

  public HedgePolicy getHedgePolicy() {
    return hedgePolicy;
  }

  public long getHedgeCount() {
    return hedgePolicy.getHedgeCount();
  }

  /** Merges the placement in a redirect, and fetches the rest if the map may lack it. */
  public void learnRedirect(RedirectReply redirect, String address) {
    Placement placement = redirect.placement();
    if (placement != null && map.isNewer(placement)) {
      map.learnFacts(List.of(placement));
      synchronizer.refresh(address);
    }
  }

  /** Returns whether {@link #callLeader} would probably open no connection. */
  public boolean isLeaderConnected(long groupId) {
    Placement placement = map.getPlacement(groupId);
    return placement == null
        || hasOpenConnection(leaderHints.get(groupId))
        || Arrays.stream(placement.voterNodeIds()).allMatch(this::hasOpenConnection);
  }

  private boolean hasOpenConnection(long nodeId) {
    String address = map.getAddress(nodeId);
    return address != null
        && (rpc.isLocal(address) || rpc.getPeer(address).hasOpenConnection(scheduler.nanoTime()));
  }

  /** See {@link Rpc#shouldAvoid}. */
  boolean shouldAvoid(long nodeId) {
    String address = map.getAddress(nodeId);
    return address != null && rpc.shouldAvoid(rpc.getPeer(address));
  }

  /** Returns whether the node is connected, responsive and not being checked. Pings it if not. */
  boolean isReady(long nodeId) {
    String address = map.getAddress(nodeId);
    if (address == null) {
      return false;
    }
    PeerState peer = rpc.getPeer(address);
    if (peer.isConnected
        && peer.checkedSinceNanos == PeerState.NOT_WAITING
        && !peer.isUnresponsive(scheduler.nanoTime())) {
      return true;
    }
    rpc.pingPeer(peer);
    return false;
  }

  /**
   * Returns whether a call can never succeed, so that its caller must route again. That includes
   * the owner of a leaf whose record has not arrived yet.
   */
  public boolean isRetired(long groupId) {
    Placement placement = map.getPlacement(groupId);
    return groupId == TreeNode.NO_OWNER || (placement != null && placement.isRetired());
  }

  /**
   * Returns the deletion of an ID shard's collection instead of a redirect. The map can learn of it
   * from another call, and the group then counts as retired.
   */
  Message explainRedirect(long groupId, Message reply) {
    CollectionRecord record =
        reply instanceof RedirectReply && Ids.isShard(groupId)
            ? map.getCollections().findRecord(Ids.getCollectionId(groupId))
            : null;
    return record != null && record.isDeleted() ? new CollectionChanged(record) : reply;
  }

  /** Returns the error of a call that reached its deadline. */
  public ErrorReply createTimeoutError(long groupId, boolean isUnreachable) {
    ErrorReply rejection = rpc.getLastRejection();
    if (rejection != null) {
      return rejection;
    }
    return isUnreachable
        ? Outages.createUnavailableError(map, rpc, groupId)
        : new ErrorReply(
            ErrorCode.DEADLINE_EXCEEDED,
            Ids.formatGroup(groupId) + " did not answer before the deadline");
  }
}
