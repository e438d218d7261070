package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import java.util.random.RandomGenerator;

/** One request of a {@link ReplicaCall}, and the credits that it holds. */
final class ReadAttempt {
  final PeerState peer;
  final long sentNanos;
  final boolean isToCache;

  /** The call makes another attempt if this one finds a cell unavailable. */
  boolean willRetry;

  private final GroupCaller caller;
  private final ReadQueue queue;
  private final CreditWindow window;
  private final boolean isProxy;
  private boolean holdsCredit = true;
  private boolean holdsProxyCredit;

  ReadAttempt(
      GroupCaller caller, ReadQueue queue, PeerState peer, boolean isProxy, long sentNanos) {
    this.caller = caller;
    this.queue = queue;
    this.peer = peer;
    this.isProxy = isProxy;
    this.sentNanos = sentNanos;
    isToCache = caller.selector.isReadyCache(queue.groupId, peer);
    window = queue.getWindow(peer);
    window.acquireCredit();
    holdsProxyCredit = isProxy;
    if (isProxy) {
      queue.proxyWindow.acquireCredit();
    }
  }

  /** Credits belong to a node's queue, so a read that waits for another cell returns them. */
  void releaseIdleCredits(long nowNanos) {
    boolean isPeerIdle =
        peer.lastReceiveNanos > sentNanos
            && !peer.isBusy(nowNanos)
            && !window.isCongested(nowNanos);
    // On a busy node, only the replies to the group's earlier reads show what this one waits for.
    boolean blocksHealthyGroup =
        queue.hasOutage() && !window.waitingQueues.stream().allMatch(ReadQueue::hasOutage);
    if (holdsCredit && (isPeerIdle || blocksHealthyGroup)) {
      releaseCredit();
      if (isPeerIdle) {
        window.adjustSize(0);
      }
      queue.useCredits(peer, nowNanos);
    }
    if (holdsProxyCredit && nowNanos - sentNanos > Limits.MAX_SCAN_DELAY_NANOS) {
      releaseProxyCredit();
      if (queue.hasRecentAnswer(nowNanos)) {
        queue.proxyWindow.adjustSize(0);
      }
    }
  }

  /** Returns the credits, adjusts their windows to {@code reply}, and sends waiting reads. */
  void finishAttempt(Message reply, long nowNanos) {
    releaseCredit();
    updateWindow(window, reply, nowNanos);
    if (reply instanceof SearchReply) {
      peer.recordCacheLatency(isToCache ? nowNanos - sentNanos : 0);
    }
    caller.selector.cacheConnector.recordReply(
        queue.groupId,
        reply instanceof SearchReply search ? search.homePlacementVersion() : 0,
        nowNanos);
    queue.useCredits(peer, nowNanos);
    if (isProxy) {
      releaseProxyCredit();
      updateWindow(queue.proxyWindow, reply, nowNanos);
      if (reply instanceof SearchReply search
          && search.pauseMicros() == 0
          && !search.isCongested()) {
        caller.selector.dialReplica(queue, nowNanos);
      }
      queue.dispatchWaiters(nowNanos);
    }
  }

  private void releaseCredit() {
    if (holdsCredit) {
      holdsCredit = false;
      window.releaseCredit();
    }
  }

  private void releaseProxyCredit() {
    if (holdsProxyCredit) {
      holdsProxyCredit = false;
      queue.proxyWindow.releaseCredit();
    }
  }

  private void updateWindow(CreditWindow updated, Message reply, long nowNanos) {
    RandomGenerator random = caller.scheduler.getRandom();
    switch (reply) {
      case SearchReply search -> updated.recordAnswer(search, nowNanos);
      case BusyReply busy when busy.isReplicaUnready() -> {}
      case BusyReply busy ->
          updated.recordRefusal(MICROSECONDS.toNanos(busy.pauseMicros()), random, nowNanos);
      // As in TCP, a loss is a sign of congestion.
      case NoReply _ when !peer.isDisconnected ->
          updated.recordRefusal(random.nextLong(2 * Limits.MAX_PAUSE_NANOS), random, nowNanos);
      case NoReply _, ErrorReply _ -> {}
      default -> updated.adjustSize(peer.isBusy(nowNanos) ? 1 : 0);
    }
  }
}
