package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.Limits;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one client that wait for a credit of any replica of one group.
 *
 * <p>While the queue grows, the newest read goes first: most answers then stay fast, and the others
 * follow once the group has more replicas. A queue that has stopped growing belongs to a fixed
 * number of callers, and is served in order. A read that has waited for half of its timeout shows a
 * lasting overload, during which reads fail after a short wait (journal/admission.md).
 */
final class ReadQueue {
  /** How long growth, and the failure of a read, determine the order of service. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(1);

  /** The interval of {@link #checkWaiters}, and the longest wait during an overload. */
  private static final long CHECK_INTERVAL_NANOS = HedgePolicy.MIN_DELAY_NANOS;

  /** Bounds the memory. A longer queue is an overload as well. */
  private static final int MAX_LENGTH = 200_000;

  final long groupId;

  /** Limits the reads through proxies, which would flood replicas that are too busy to answer. */
  final CreditWindow proxyWindow = new CreditWindow();

  /** The answers since the client last connected to a replica of the group. */
  int answerCountSinceDial;

  private final GroupCaller caller;
  private final Deque<ReplicaCall> waiters = new ArrayDeque<>();
  private int peakLength;
  private long growthEndNanos;
  private long overloadEndNanos;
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
      ReplicaCall call = queue.pollWaiter(nowNanos);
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

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  boolean isIdle(long nowNanos) {
    return waiters.isEmpty() && nowNanos - lastUseNanos > 4 * MEMORY_NANOS;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos < overloadEndNanos;
  }

  void addWaiter(ReplicaCall call, long nowNanos) {
    peakLength = waiters.isEmpty() ? 0 : peakLength;
    waiters.add(call);
    if (waiters.size() > peakLength) {
      // The margin keeps the fluctuation of a steady queue from counting as growth.
      peakLength = waiters.size() + waiters.size() / 8;
      growthEndNanos = nowNanos + MEMORY_NANOS;
    }
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      caller.scheduler.schedule(CHECK_INTERVAL_NANOS, this::checkWaiters);
    }
  }

  private @Nullable ReplicaCall pollWaiter(long nowNanos) {
    return isNewestFirst(nowNanos) ? waiters.pollLast() : waiters.pollFirst();
  }

  /** Fails the expired reads, and offers the others to replicas that the group has gained. */
  private void checkWaiters() {
    long nowNanos = caller.scheduler.nanoTime();
    // These may use a proxy without a credit once they have waited for some time.
    if (!proxyWindow.hasCredit(nowNanos)) {
      for (int count = waiters.size(); count > 0; count--) {
        ReplicaCall call = waiters.remove();
        if (!call.allowsPartialResult() || !call.tryLeaveQueue(nowNanos)) {
          waiters.add(call);
        }
      }
    }
    while (!waiters.isEmpty() && isExpired(waiters.element(), nowNanos)) {
      // Half the memory, so that reads may wait again soon after the overload.
      overloadEndNanos = nowNanos + MEMORY_NANOS / 2;
      waiters.remove().failAfterWait(nowNanos);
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
    for (ReplicaCall call; (call = pollWaiter(nowNanos)) != null; ) {
      if (!call.tryLeaveQueue(nowNanos)) {
        if (isNewestFirst(nowNanos)) {
          waiters.addLast(call);
        } else {
          waiters.addFirst(call);
        }
        return;
      }
    }
  }

  private boolean isNewestFirst(long nowNanos) {
    return nowNanos < growthEndNanos || isOverloaded(nowNanos);
  }

  private boolean isExpired(ReplicaCall call, long nowNanos) {
    return isOverloaded(nowNanos)
        ? call.getAgeNanos(nowNanos) > CHECK_INTERVAL_NANOS
        : call.hasUsedHalfItsTimeout(nowNanos) || waiters.size() > MAX_LENGTH;
  }
}
