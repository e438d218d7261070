package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pairs requests with replies. A {@link PeerWatcher} ends the calls that get none. A call to the
 * local address skips the transport.
 */
public final class Rpc implements Transport.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rpc.class);

  /** The request id of pings, whose replies only refresh the peer's state. */
  private static final long PING_REQUEST_ID = -1;

  /** Below the retransmission timeout of TCP. */
  private static final long LATE_REPLY_NANOS = MILLISECONDS.toNanos(150);

  /** How often a caller asks a node that it avoids whether that is still necessary. */
  public static final long AVOIDED_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Learns of the peers of this cluster that are in another {@link ClusterHistory}. */
  public interface HistoryListener {
    /**
     * Runs before {@code message} is dropped. If it changes the history of the map to {@code
     * historyId}, the message is processed instead.
     *
     * @param address the sender of a reply; null for a request
     */
    void onOtherHistory(long historyId, Message message, @Nullable String address);

    /** Returns whether {@code reply} must count as lost, because its sender may be evicted. */
    default boolean isFenced(String address, Message reply) {
      return false;
    }
  }

  /** What a node says of itself in a {@link PingReply}. */
  public interface Condition {
    default float getAvoidedShare() {
      return 0;
    }

    default boolean isDelayed() {
      return false;
    }
  }

  record Call(
      long startNanos,
      long deadlineNanos,
      long idleTimeoutNanos,
      long responseTimeoutNanos,
      Consumer<Message> onReply,
      @Nullable Consumer<Message> onLateReply) {}

  final PeerWatcher watcher;

  final SharedDelay sharedDelay = new SharedDelay();
  private final Scheduler scheduler;
  private final Transport transport;
  private final ReleaseFilter releaseFilter;
  private final @Nullable String localAddress;
  private final Map<String, PeerState> peersByAddress = new LinkedHashMap<>();
  private final IdentityHashMap<Connection, PeerState> peersByConnection = new IdentityHashMap<>();
  private final List<PeerState> connectedPeers = new ArrayList<>();
  private final Set<String> foreignAddresses = new HashSet<>();

  private Consumer<Request> requestHandler = _ -> {};
  private Consumer<String> peerLossListener = _ -> {};
  private HistoryListener historyListener = (_, _, _) -> {};
  private IntSupplier loadSupplier = () -> 0;
  private Condition condition = new Condition() {};
  private Runnable lateReplyListener = () -> {};
  private @Nullable ErrorReply lastRejection;
  private @Nullable ClusterMap map;
  private long nextRequestId;
  private long clusterId;
  private int dialedPeerCount;

  /**
   * Takes over the listener of {@code transport}.
   *
   * @param localAddress the address of this node, or null in a client
   */
  public Rpc(Scheduler scheduler, Transport transport, @Nullable String localAddress) {
    this.scheduler = scheduler;
    this.transport = transport;
    releaseFilter = new ReleaseFilter(scheduler);
    this.localAddress = localAddress;
    // A reply to an earlier run of this process must not match a new request.
    nextRequestId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE / 2);

    watcher = new PeerWatcher(this, address -> peerLossListener.accept(address));
    transport.setListener(this);
  }

  /** Binds this process to a cluster, so that it ignores another one at a reused address. */
  public void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  /**
   * The same, and also ignores the nodes of another history, and those that {@code newMap} shows to
   * be outdated sole voters.
   */
  void setMap(ClusterMap newMap) {
    map = newMap;
    clusterId = newMap.getClusterId();
  }

  public void setRequestHandler(Consumer<Request> requestHandler) {
    this.requestHandler = requestHandler;
  }

  /** Sets the listener that receives the address of a peer that has disconnected or timed out. */
  public void setPeerLossListener(Consumer<String> peerLossListener) {
    this.peerLossListener = peerLossListener;
  }

  public void setHistoryListener(HistoryListener historyListener) {
    this.historyListener = historyListener;
  }

  public void setLoadSupplier(IntSupplier loadSupplier) {
    this.loadSupplier = loadSupplier;
  }

  public void setCondition(Condition condition) {
    this.condition = condition;
  }

  /** Sets the listener for a peer's silence that its load does not explain. */
  public void setLateReplyListener(Runnable lateReplyListener) {
    this.lateReplyListener = lateReplyListener;
  }

  public Runnable getLateReplyListener() {
    return lateReplyListener;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the address of this node, or null in a client. */
  public @Nullable String getLocalAddress() {
    return localAddress;
  }

  public boolean isLocal(String address) {
    return address.equals(localAddress);
  }

  /** Returns how long a new query would wait on this node, in microseconds. */
  public int getLocalLoad() {
    return loadSupplier.getAsInt();
  }

  public long getLastTurnNanos() {
    return transport.getLastTurnNanos();
  }

  public long getInputDelayNanos() {
    return transport.getInputDelayNanos();
  }

  /** Returns the reason for which a peer last refused this process's connection, if any. */
  public @Nullable ErrorReply getLastRejection() {
    return lastRejection;
  }

  public PeerState getPeer(String address) {
    PeerState peer = peersByAddress.get(address);
    if (peer == null) {
      peer = new PeerState(address, sharedDelay);
      peersByAddress.put(address, peer);
      if (isLocal(address)) {
        peer.isConnected = true;
      } else {
        peersByConnection.put(transport.getConnection(address), peer);
      }
    }
    return peer;
  }

  /** Returns the other processes that have answered since their last disconnect. */
  List<PeerState> getConnectedPeers() {
    return connectedPeers;
  }

  /** Returns whether every connected peer {@linkplain PeerState#isUnresponsiveFor is silent}. */
  boolean areAllPeersSilent(long minNanos, long nowNanos) {
    for (PeerState peer : connectedPeers) {
      if (!peer.isUnresponsiveFor(minNanos, nowNanos)) {
        return false;
      }
    }
    return true;
  }

  long getUnresponsivePeerCount(long nowNanos) {
    return peersByAddress.values().stream().filter(peer -> peer.isUnresponsive(nowNanos)).count();
  }

  /** Returns the number of other processes to which anything was ever sent. */
  int getDialedPeerCount() {
    return dialedPeerCount;
  }

  /** See {@link Connection#getUnsentBytes}. */
  public long getUnsentBytes(String address) {
    return isLocal(address) ? 0 : transport.getConnection(address).getUnsentBytes();
  }

  /** See {@link Connection#probeListener}. */
  void probeListener(String address, Consumer<Boolean> onDone) {
    transport.getConnection(address).probeListener(onDone);
  }

  /** Sends a message that has no reply. */
  public void send(String address, Message message) {
    if (isLocal(address)) {
      scheduler.defer(() -> requestHandler.accept(new LocalRequest(message, _ -> {})));
    } else {
      transmitRequest(getPeer(address), 0, message);
    }
  }

  /** Makes a first attempt; see the other overload. */
  public void call(String address, Message request, long timeoutNanos, Consumer<Message> onReply) {
    call(address, request, timeoutNanos, 0, onReply);
  }

  /**
   * Sends {@code request}, and later passes the reply or a {@link NoReply} to {@code onReply},
   * exactly once and never from within this method.
   *
   * @param failureCount earlier attempts that got no reply; each one allows a longer wait
   */
  public void call(
      String address,
      Message request,
      long timeoutNanos,
      int failureCount,
      Consumer<Message> onReply) {
    callWithIdleTimeout(address, request, timeoutNanos, timeoutNanos, failureCount, onReply);
  }

  /**
   * Like {@link #call}, but also gives up after {@code idleTimeoutNanos} in which no large frame to
   * or from the peer is in transit. Repeating a request that a slow link delays would add to its
   * load.
   */
  public void callWithIdleTimeout(
      String address,
      Message request,
      long timeoutNanos,
      long idleTimeoutNanos,
      int failureCount,
      Consumer<Message> onReply) {
    startCall(address, request, timeoutNanos, idleTimeoutNanos, failureCount, onReply, null);
  }

  /**
   * Like {@link #callWithIdleTimeout}. If {@code onReply} has received a {@link NoReply}, then
   * {@code onLateReply} receives the first reply that still arrives within {@code timeoutNanos}.
   */
  void startCall(
      String address,
      Message request,
      long timeoutNanos,
      long idleTimeoutNanos,
      int failureCount,
      Consumer<Message> onReply,
      @Nullable Consumer<Message> onLateReply) {
    PeerState peer = getPeer(address);
    long nowNanos = scheduler.nanoTime();
    long requestId = nextRequestId++;
    long responseTimeoutNanos = PeerState.UNRESPONSIVE_NANOS << Math.min(failureCount / 2, 4);
    peer.calls.put(
        requestId,
        new Call(
            nowNanos,
            nowNanos + timeoutNanos,
            idleTimeoutNanos,
            responseTimeoutNanos,
            onReply,
            onLateReply));
    watcher.watch(peer);
    if (isLocal(address)) {
      Consumer<Message> onLocalReply =
          reply -> scheduler.defer(() -> completeCall(peer, requestId, reply));
      scheduler.defer(() -> handleRequest(new LocalRequest(request, onLocalReply)));
    } else {
      peer.unansweredSinceNanos = Math.min(peer.unansweredSinceNanos, nowNanos);
      peer.lastCallNanos = nowNanos;
      peer.unreportedRequestCount++;
      // A node must notice its own congestion, to give up its leaderships and queries.
      if (localAddress == null) {
        sharedDelay.recordCall(peer, nowNanos);
      }
      transmitRequest(peer, requestId, request);
    }
  }

  /** See {@link PeerWatcher#ping}. */
  public void pingPeer(PeerState peer) {
    watcher.ping(peer);
  }

  /**
   * Tests a peer that another process, or a Raft group, has found unresponsive. {@code onDone}
   * receives whether it has answered, never from within this method.
   */
  public void checkPeer(String address, Consumer<Boolean> onDone) {
    watcher.checkPeer(getPeer(address), onDone);
  }

  /**
   * Returns whether the next request should go to another node than {@code peer}, if one can serve
   * it. For a node that takes a part of its load, each call draws anew.
   */
  public boolean shouldAvoid(PeerState peer) {
    if (peer.avoidedShare == 0) {
      return false;
    }
    long nowNanos = scheduler.nanoTime();
    if (nowNanos - peer.lastPingNanos >= AVOIDED_PING_INTERVAL_NANOS) {
      sendPing(peer, nowNanos);
    }
    return peer.avoidedShare == 1 || scheduler.getRandom().nextFloat() < peer.avoidedShare;
  }

  /**
   * Sends a ping whose lateness or loss has no effect on the peer's state. {@code onReply} runs
   * only if the reply arrives before the next call for that address.
   */
  public void samplePeer(String address, Consumer<PingReply> onReply) {
    PeerState peer = getPeer(address);
    peer.sampleRequestId = nextRequestId++;
    peer.onSample = onReply;
    transmitRequest(peer, peer.sampleRequestId, new PingRequest());
  }

  void sendPing(PeerState peer, long nowNanos) {
    peer.lastPingNanos = nowNanos;
    peer.unansweredSinceNanos = Math.min(peer.unansweredSinceNanos, nowNanos);
    transmitRequest(peer, PING_REQUEST_ID, new PingRequest());
  }

  @Override
  public void onEnvelope(Connection connection, Envelope envelope) {
    if (!envelope.isReply() && !releaseFilter.acceptRequest(connection, envelope)) {
      return;
    }
    boolean isForeign = isOfOtherCluster(envelope) || isOfOtherHistory(connection, envelope);
    if (!envelope.isReply()) {

      var request = new RemoteRequest(connection, envelope);
      if (isForeign) {
        request.reply(new RedirectReply(0, null));
      } else {
        handleRequest(request);
      }
      return;
    }
    PeerState peer = peersByConnection.get(connection);
    if (peer != null && envelope.message() instanceof PingReply ping) {
      peer.isOutdated = !isForeign && isOutdated(ping);
      peer.avoidedShare = ping.avoidedShare();
      if (!isForeign && envelope.requestId() == peer.sampleRequestId) {
        peer.onSample.accept(ping);
      }
    }
    if (peer != null && isForeign) {
      rejectForeignPeer(peer, connection, envelope);
    } else if (peer != null && peer.isOutdated) {
      // Its answers may be from a second history. A later ping finds its successor.
      onDisconnect(connection, null);
      watcher.ping(peer);
    } else if (peer != null) {
      peer.lastReceiveNanos = scheduler.nanoTime();
      peer.recordLoad(envelope.load(), peer.lastReceiveNanos);
      if (peer.isConnected
          && peer.getUnansweredNanos(peer.lastReceiveNanos)
              > LATE_REPLY_NANOS + peer.getOwnDelayNanos()) {
        lateReplyListener.run();
      }
      peer.unansweredSinceNanos = PeerState.NOT_WAITING;
      if (!peer.isConnected) {
        peer.isConnected = true;
        connectedPeers.add(peer);
      }
      peer.isDisconnected = false;
      peer.checkedSinceNanos = PeerState.NOT_WAITING;
      lastRejection = null;
      if (envelope.requestId() == Transport.PROGRESS_REQUEST_ID) {
        peer.lastTransferNanos = peer.lastReceiveNanos;
      }

      Message reply = envelope.message();
      completeCall(
          peer,
          envelope.requestId(),
          historyListener.isFenced(peer.address, reply) || ReleaseFilter.isRefusedReply(envelope)
              ? new NoReply()
              : reply);
    }
  }

  private boolean isOfOtherCluster(Envelope envelope) {
    return clusterId != 0 && envelope.clusterId() != 0 && envelope.clusterId() != clusterId;
  }

  /**
   * A request for the map passes in any history. It changes nothing, and is how its sender learns
   * the ancestors.
   */
  private boolean isOfOtherHistory(Connection connection, Envelope envelope) {
    long historyId = envelope.getHistoryId();
    if (map == null || envelope.clusterId() == 0 || historyId == getHistoryId()) {
      return false;
    }
    Message message = envelope.message();
    if (envelope.isReply()) {
      PeerState peer = peersByConnection.get(connection);
      historyListener.onOtherHistory(historyId, message, peer == null ? null : peer.address);
      return historyId != getHistoryId();
    }
    if (connection.getRole() == Role.NODE) {
      historyListener.onOtherHistory(historyId, message, null);
    }
    return historyId != getHistoryId() && !(message instanceof MapMessage);
  }

  private long getHistoryId() {
    return map == null ? 0 : map.getHistory().getId();
  }

  /** Pings and their replies wait behind a large frame, so its progress stands in for them. */
  @Override
  public void onRequestProgress(Connection connection, Envelope ping) {
    onEnvelope(connection, ping);
  }

  @Override
  public void onReplyProgress(Connection connection) {
    PeerState peer = peersByConnection.get(connection);
    if (peer != null) {
      peer.lastTransferNanos = scheduler.nanoTime();
      peer.lastReceiveNanos = peer.lastTransferNanos;
      peer.unansweredSinceNanos = PeerState.NOT_WAITING;
    }
  }

  private void handleRequest(Request request) {
    if (request.getMessage() instanceof PingRequest) {
      request.reply(
          new PingReply(
              clusterId,
              getSoleVoterVersion(),
              condition.getAvoidedShare(),
              condition.isDelayed()));
    } else {
      requestHandler.accept(request);
    }
  }

  private long getSoleVoterVersion() {
    Placement directory = map == null ? null : map.getPlacement(Ids.DIRECTORY);
    if (map == null || directory == null || directory.voterNodeIds().length != 1) {
      return 0;
    }
    String voterAddress = map.getAddress(directory.voterNodeIds()[0]);
    return voterAddress != null && isLocal(voterAddress) ? directory.version() : 0;
  }

  private boolean isOutdated(PingReply ping) {
    Placement directory = map == null ? null : map.getPlacement(Ids.DIRECTORY);
    return directory != null
        && directory.voterNodeIds().length > 1
        && ping.soleVoterVersion() != 0
        && ping.soleVoterVersion() < directory.version();
  }

  /** Treats the address of a node of another cluster or history as unreachable. */
  private void rejectForeignPeer(PeerState peer, Connection connection, Envelope reply) {
    String message =
        isOfOtherCluster(reply)
            ? "%s belongs to cluster %s, expected %s"
                .formatted(
                    peer.address,
                    Ids.formatClusterId(reply.clusterId()),
                    Ids.formatClusterId(clusterId))
            : "%s has historyId=%x, expected %x, because `coppice recover` has evicted nodes"
                .formatted(peer.address, reply.getHistoryId(), getHistoryId());
    // Every process meets another history for a moment during a repair.
    if (isOfOtherCluster(reply) && foreignAddresses.add(peer.address)) {
      LOGGER.warn("{}", message);
    }
    // Only a redirect proves that the request had no effect. Any other call ends without a reply.
    Call call =
        isOfOtherCluster(reply) || reply.message() instanceof RedirectReply
            ? peer.calls.remove(reply.requestId())
            : null;
    onDisconnect(connection, new ErrorReply(ErrorCode.UNAVAILABLE, message));
    if (call != null) {
      call.onReply().accept(new RedirectReply(0, null));
    }
  }

  @Override
  public void onDisconnect(Connection connection, @Nullable ErrorReply rejection) {
    PeerState peer = peersByConnection.get(connection);
    if (peer == null) {
      return;
    }
    boolean isFirstFailure = !peer.isDisconnected;
    if (peer.isConnected) {
      peer.isConnected = false;
      connectedPeers.remove(peer);
    }
    peer.isDisconnected = true;
    if (rejection != null) {
      lastRejection = rejection;
    }
    failCalls(peer, _ -> true);
    if (isFirstFailure) {
      peerLossListener.accept(peer.address);
    }
  }

  private void transmitRequest(PeerState peer, long requestId, Message message) {
    if (!peer.wasDialed) {
      peer.wasDialed = true;
      dialedPeerCount++;
    }
    transport
        .getConnection(peer.address)
        .send(
            new Envelope(
                requestId, false, clusterId, Envelope.REQUEST_LOAD, getHistoryId(), message));
  }

  private void completeCall(PeerState peer, long requestId, Message reply) {
    if (reply instanceof CollectionChanged change && map != null) {
      map.learnFacts(List.of(change.record()));
    }
    Call call = peer.calls.remove(requestId);
    if (call != null) {
      if (localAddress == null) {
        sharedDelay.recordReply(peer, call.startNanos(), scheduler.nanoTime());
      }
      call.onReply().accept(reply);
    } else if (peer.lateReplyListeners.containsKey(requestId)) {
      peer.lateReplyListeners.remove(requestId).accept(reply);
    }
  }

  private void failCall(PeerState peer, long requestId) {
    Call call = peer.calls.remove(requestId);
    if (call != null) {
      long remainingNanos = call.deadlineNanos() - scheduler.nanoTime();
      if (call.onLateReply() != null && remainingNanos > 0 && !peer.isDisconnected) {
        peer.lateReplyListeners.put(requestId, call.onLateReply());
        scheduler.schedule(remainingNanos, () -> peer.lateReplyListeners.remove(requestId));
      }
      call.onReply().accept(new NoReply());
    }
  }

  void failCalls(PeerState peer, Predicate<Call> isFailed) {
    var requestIds = new LongArrayList();
    for (var entry : peer.calls.long2ObjectEntrySet()) {
      if (isFailed.test(entry.getValue())) {
        requestIds.add(entry.getLongKey());
      }
    }
    requestIds.forEach((long requestId) -> failCall(peer, requestId));
  }

  private record LocalRequest(Message message, Consumer<Message> onReply) implements Request {
    @Override
    public Message getMessage() {
      return message;
    }

    @Override
    public Role getRole() {
      return Role.NODE;
    }

    @Override
    public boolean isLocal() {
      return true;
    }

    @Override
    public void reply(Message reply) {
      onReply.accept(reply);
    }
  }

  private final class RemoteRequest implements Request {
    private final Connection connection;
    private final Envelope envelope;

    RemoteRequest(Connection connection, Envelope envelope) {
      this.connection = connection;
      this.envelope = envelope;
    }

    @Override
    public Message getMessage() {
      return envelope.message();
    }

    @Override
    public Role getRole() {
      return connection.getRole();
    }

    @Override
    public boolean isLocal() {
      return false;
    }

    @Override
    public void reply(Message reply) {
      if (envelope.requestId() != 0) {
        connection.send(
            new Envelope(
                envelope.requestId(), true, clusterId, getLocalLoad(), getHistoryId(), reply));
      }
    }
  }
}
