package dev.coppice.repair.eviction;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.RepairMessage.OpenSwitchNotice;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Holds a node's requests while it asks other nodes whether a repair has evicted it. It does so at
 * the start and after a long pause, because the returning voters of a rebuilt cell could otherwise
 * form a majority and answer from their old points.
 *
 * <p>If one of those nodes does not know yet whether a repair has evicted this one, the check keeps
 * asking it and the coordinator of that repair.
 */
public final class EvictionCheck {
  /** Shorter than the time for which a repair waits for a node before it evicts it. */
  public static final long MAX_PAUSE_NANOS = SECONDS.toNanos(4);

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final int PEER_COUNT = 8;

  /** Keeps {@link Rpc} from ending a call to a slow peer before {@link #TIMEOUT_NANOS}. */
  private static final int FAILURE_COUNT = 4;

  private final NodeContext context;
  private final Consumer<Request> dispatcher;
  private final List<Request> heldRequests = new ArrayList<>();

  /** The pending histories that may evict this node, by the node whose last answer had them. */
  private final Map<String, List<ClusterHistory>> openHistoriesByAddress = new TreeMap<>();

  /** The histories that their coordinators have aborted. Other nodes may not know that yet. */
  private final Set<Long> abortedIds = new HashSet<>();

  private long lastTickNanos;
  private int generation;
  private int pendingCallCount;

  /** Until this time no check is running or due. */
  private volatile long validUntilNanos = Long.MIN_VALUE;

  EvictionCheck(NodeContext context, Consumer<Request> dispatcher) {
    this.context = context;
    this.dispatcher = dispatcher;
  }

  /** Call it far more often than {@link #MAX_PAUSE_NANOS}. */
  void tick() {
    startAfterPause();
    lastTickNanos = context.nanoTime();
    releaseIfEnded();
    List.copyOf(openHistoriesByAddress.keySet()).forEach(address -> askPeer(address, () -> {}));
    Map<Long, ClusterHistory> historiesById = new TreeMap<>();
    openHistoriesByAddress.values().stream()
        .flatMap(List::stream)
        .forEach(history -> historiesById.put(history.getId(), history));
    historiesById.values().forEach(this::askCoordinator);
  }

  void handleNotice(OpenSwitchNotice notice) {
    if (openHistoriesByAddress.size() < PEER_COUNT) {
      askPeer(notice.senderAddress(), () -> {});
    }
  }

  /** Returns whether a repair may have evicted this node, and only its coordinator knows. */
  boolean isEvictionUndecided() {
    return !openHistoriesByAddress.isEmpty();
  }

  /** Returns whether no check is running or due. Thread-safe. */
  boolean isValid() {
    return context.nanoTime() <= validUntilNanos;
  }

  /** Returns whether {@code request} is held. It is dispatched again when the check has ended. */
  boolean tryHold(Request request) {
    startAfterPause();
    if (pendingCallCount == 0 || request.getMessage() instanceof SyncRequest) {
      return false;
    }
    heldRequests.add(request);
    return true;
  }

  private void startAfterPause() {
    if (lastTickNanos != 0 && context.nanoTime() - lastTickNanos <= MAX_PAUSE_NANOS) {
      return;
    }
    lastTickNanos = context.nanoTime();
    List<String> addresses = choosePeers();
    pendingCallCount = addresses.size();
    int startGeneration = ++generation;
    addresses.forEach(address -> askPeer(address, () -> countReply(startGeneration)));
    releaseIfEnded();
  }

  private void askPeer(String address, Runnable onDone) {
    context
        .rpc()
        .call(
            address,
            new SyncRequest(context.map().getVersion(), MapCursor.NONE),
            TIMEOUT_NANOS,
            FAILURE_COUNT,
            reply -> {
              if (reply instanceof SyncReply sync && context.map().canMerge(sync.delta())) {
                mergeReply(address, sync);
              }
              onDone.run();
            });
  }

  private void mergeReply(String address, SyncReply reply) {
    openHistoriesByAddress.put(
        address,
        reply.pendingHistories().stream()
            .filter(history -> history.mayEvict(context.nodeId()))
            .toList());
    removeDecidedAddresses();
    context.map().merge(reply.delta());
  }

  private void askCoordinator(ClusterHistory history) {
    SwitchResolver.askCoordinator(
        context,
        history,
        isAborted -> {
          if (isAborted) {
            abortedIds.add(history.getId());
            removeDecidedAddresses();
          }
        });
  }

  private void removeDecidedAddresses() {
    openHistoriesByAddress
        .values()
        .removeIf(
            histories -> histories.stream().allMatch(each -> abortedIds.contains(each.getId())));
  }

  private List<String> choosePeers() {
    var addresses = new ArrayList<String>();
    for (NodeRecord node : context.map().getNodes()) {
      if (node.state() != NodeState.REPLACED && node.nodeId() != context.nodeId()) {
        addresses.add(node.address());
      }
    }
    Collections.shuffle(addresses, context.scheduler().getRandom());
    return addresses.subList(0, Math.min(PEER_COUNT, addresses.size()));
  }

  private void countReply(int startGeneration) {
    // The calls of a check that a pause has interrupted time out without proving anything.
    startAfterPause();
    if (generation == startGeneration) {
      pendingCallCount--;
      releaseIfEnded();
    }
  }

  /** Call it after a change of the history, whose nodes may not have sent the held requests. */
  void recordHistoryChange() {
    openHistoriesByAddress.clear();
    heldRequests.forEach(request -> request.reply(new RedirectReply(0, null)));
    heldRequests.clear();
  }

  private void releaseIfEnded() {
    if (pendingCallCount == 0) {
      validUntilNanos = lastTickNanos + MAX_PAUSE_NANOS;
      List<Request> requests = List.copyOf(heldRequests);
      heldRequests.clear();
      requests.forEach(dispatcher);
    }
  }
}
