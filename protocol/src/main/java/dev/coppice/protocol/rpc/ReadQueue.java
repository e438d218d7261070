package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one client that wait for a credit of any replica of one group.
 *
 * <p>A short queue is served in order, and so is a steady one, which belongs to a fixed number of
 * callers. In a long and growing queue the newest read goes first: most answers then stay fast, and
 * the others follow once the group has more replicas. A read that has waited for half of its
 * timeout shows a lasting overload, during which reads fail after a short wait. It ends with an
 * answer from a lightly loaded replica (journal/admission.md).
 */
final class ReadQueue {
  private static final long MEMORY_NANOS = DemandTrend.MEMORY_NANOS;

  /** The interval of {@link #checkWaiters}, and the longest wait during an overload. */
  private static final long CHECK_INTERVAL_NANOS = HedgePolicy.MIN_DELAY_NANOS;

  /** A queue is short while its oldest read has waited less than this, as after any stall. */
  private static final long SHORT_WAIT_NANOS = MILLISECONDS.toNanos(200);

  /** An older read has missed the latency target already. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(25);

  /** Bounds the memory. A longer queue is an overload as well. */
  private static final int MAX_LENGTH = 200_000;

  final long groupId;

  /** Limits the reads through proxies, which would flood replicas that are too busy to answer. */
  final CreditWindow proxyWindow = new CreditWindow();

  /** The answers since the client last connected to a replica of the group. */
  int answerCountSinceDial;

  private final GroupCaller caller;
  private final Deque<ReplicaCall> waiters = new ArrayDeque<>();
  private long overloadEndNanos;
  private long overloadWaitNanos;
  private long nextExpiryNanos = Long.MAX_VALUE;
  private long answerEndNanos;
  private long lastUseNanos;
  private int demandCount;

  private boolean isCheckScheduled;

  ReadQueue(GroupCaller caller, long groupId) {
    this.caller = caller;
    this.groupId = groupId;
  }

  /** Sends the reads that wait for {@code peer}, one per queue in turn, while it has credits. */
  static void useCredits(GroupCaller caller, PeerState peer) {
    if (peer.waitingQueues.isEmpty()) {
      return;
    }
    long nowNanos = caller.scheduler.nanoTime();
    while (!peer.waitingQueues.isEmpty()
        && peer.window.hasCredit(nowNanos)
        && !peer.isUnresponsive(nowNanos)) {
      ReadQueue queue = peer.waitingQueues.removeFirst();
      ReplicaCall call = queue.pollWaiter(peer, nowNanos);
      if (call != null) {
        peer.waitingQueues.add(queue);
        call.send(peer, /* isProxy= */ false, nowNanos);
      }
    }
    long pauseNanos = peer.window.getValidFromNanos() - nowNanos;
    if (pauseNanos > 0 && !peer.isCreditTimerSet) {
      peer.isCreditTimerSet = true;
      caller.scheduler.schedule(
          pauseNanos,
          () -> {
            peer.isCreditTimerSet = false;
            useCredits(caller, peer);
          });
    }
  }

  void recordRead(long nowNanos) {
    lastUseNanos = nowNanos;
    demandCount++;
  }

  /** Returns the reads that have started since the previous call, whether sent or not. */
  int takeDemandCount() {
    int count = Math.min(demandCount, Limits.MAX_DEMAND_COUNT);
    demandCount = 0;
    return count;
  }

  void recordAnswer(PeerState peer, long nowNanos) {
    if (!peer.isBusy(nowNanos)) {
      overloadEndNanos = 0;
    }
    answerCountSinceDial++;
    answerEndNanos = nowNanos + MEMORY_NANOS;
  }

  boolean hasRecentAnswer(long nowNanos) {
    return nowNanos < answerEndNanos;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  boolean isIdle(long nowNanos) {
    return waiters.isEmpty() && nowNanos - lastUseNanos > 4 * MEMORY_NANOS;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadEndNanos;
  }

  /** An overload says nothing about a read that may wait much longer than those that failed. */
  boolean isOverloadedFor(ReplicaCall call, long nowNanos) {
    return isOverloaded(nowNanos) && call.getMaxWaitNanos() < 2 * overloadWaitNanos;
  }

  void addWaiter(ReplicaCall call, long nowNanos) {
    waiters.add(call);
    recordExpiry(call, nowNanos);
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      caller.scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkWaiters);
    }
  }

  /** Returns null if no read is for {@code peer}, which may have lost its replica of the group. */
  private @Nullable ReplicaCall pollWaiter(PeerState peer, long nowNanos) {
    if (waiters.isEmpty() || !caller.selector.hasReplica(peer, groupId)) {
      return null;
    }
    if (!isNewestFirst(nowNanos)) {
      return waiters.removeFirst();
    }
    return maySend(waiters.getLast(), peer, nowNanos) ? waiters.removeLast() : null;
  }

  /** In a long queue, a read that is late anyway gets only capacity that no other needs. */
  boolean maySend(ReplicaCall call, PeerState peer, long nowNanos) {
    return call.getAgeNanos(nowNanos) <= LATE_NANOS
        || !isNewestFirst(nowNanos)
        || peer.hasUnusedCapacity(nowNanos);
  }

  boolean mayOvertake(ReplicaCall call, long nowNanos) {
    return waiters.isEmpty()
        || (isNewestFirst(nowNanos) && call.getAgeNanos(nowNanos) <= LATE_NANOS);
  }

  /** Fails the expired reads, and offers the others to replicas that the group has gained. */
  private void checkWaiters() {
    long nowNanos = caller.scheduler.nanoTime();
    boolean lacksProxyCredit = !proxyWindow.hasCredit(nowNanos);
    if (nowNanos >= nextExpiryNanos
        || isOverloaded(nowNanos)
        || lacksProxyCredit
        || waiters.size() > MAX_LENGTH) {
      nextExpiryNanos = Long.MAX_VALUE;
      var calls = new ArrayList<>(waiters);
      waiters.clear();
      List<ReplicaCall> excess = calls.subList(0, Math.max(0, calls.size() - MAX_LENGTH));
      excess.forEach(call -> failWaiter(call, nowNanos));
      excess.clear();
      calls.removeIf(
          call -> {
            if (isExpired(call, nowNanos)) {
              failWaiter(call, nowNanos);
              return true;
            }
            // These may use a proxy without a credit once they have waited for some time.
            return lacksProxyCredit && call.allowsPartialResult() && call.tryLeaveQueue(nowNanos);
          });
      // A caller may have started another read when its previous one failed.
      for (ReplicaCall call : calls.reversed()) {
        waiters.addFirst(call);
        recordExpiry(call, nowNanos);
      }
    }
    if (!waiters.isEmpty()) {
      caller.synchronizer.refresh(null);
    }
    dispatchWaiters(nowNanos);
    isCheckScheduled = !waiters.isEmpty();
    if (isCheckScheduled) {
      caller.scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkWaiters);
    }
  }

  /** Sends waiting reads to any node that can take them now. */
  void dispatchWaiters(long nowNanos) {
    while (!waiters.isEmpty()) {
      boolean isNewest = isNewestFirst(nowNanos);
      ReplicaCall call = isNewest ? waiters.removeLast() : waiters.removeFirst();
      if (!call.tryLeaveQueue(nowNanos)) {
        if (isNewest) {
          waiters.addLast(call);
        } else {
          waiters.addFirst(call);
        }
        return;
      }
    }
  }

  private boolean isNewestFirst(long nowNanos) {
    DemandTrend trend = caller.demandTrend;
    return trend.isShedding(nowNanos)
        || (trend.isGrowing(nowNanos)
            && !waiters.isEmpty()
            && waiters.element().getAgeNanos(nowNanos) > SHORT_WAIT_NANOS);
  }

  private void recordExpiry(ReplicaCall call, long nowNanos) {
    nextExpiryNanos =
        Math.min(nextExpiryNanos, nowNanos - call.getAgeNanos(nowNanos) + call.getMaxWaitNanos());
  }

  private boolean isExpired(ReplicaCall call, long nowNanos) {
    return call.getAgeNanos(nowNanos)
        > (isOverloadedFor(call, nowNanos) ? CHECK_INTERVAL_NANOS : call.getMaxWaitNanos());
  }

  private void failWaiter(ReplicaCall call, long nowNanos) {
    if (!call.failAfterWait(nowNanos)) {
      return;
    }
    caller.demandTrend.recordShedRead(nowNanos);
    overloadWaitNanos =
        Math.max(isOverloaded(nowNanos) ? overloadWaitNanos : 0, call.getMaxWaitNanos());
    overloadEndNanos = nowNanos + MEMORY_NANOS;
  }
}
