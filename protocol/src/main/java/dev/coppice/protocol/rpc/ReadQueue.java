package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one client and one cost class that wait for a credit of any replica of one group.
 *
 * <p>They are served in order, which gives the shortest longest wait and the fewest failures. If
 * the backlog grows so fast that reads would soon expire anyway, an overloaded node gets only the
 * newest ones instead, so that answers stay fast. The <em>late</em> ones follow once the demand
 * falls or the group has more replicas. A read that has waited for half of its timeout shows a
 * lasting overload of its nodes, during which their reads fail as soon as they are late.
 *
 * <p>New caches end an overload soon. So all reads stay in order, and may wait longer, meanwhile.
 */
final class ReadQueue {
  /** The age from which a read is late, and the interval of {@link #checkWaiters}. */
  private static final long LATE_NANOS = HedgePolicy.MIN_DELAY_NANOS;

  /** Bounds the memory. A longer queue is an overload as well. */
  private static final int MAX_LENGTH = 200_000;

  /** New caches get this long to serve the backlog of all clients. A longer overload is lasting. */
  private static final long BACKLOG_NANOS = SECONDS.toNanos(10);

  /** A wait is predicted to grow by at most this multiple, because a stall starts as steeply. */
  private static final int MAX_EXTRAPOLATION_RATIO = 24;

  record Key(long groupId, int costClass) {}

  final long groupId;

  /** Limits the reads through proxies, which would flood replicas that are too busy to answer. */
  final CreditWindow proxyWindow = new CreditWindow();

  /** Since when every reply has reported an unavailable cell; see {@link OutageWait}. */
  long outageStartNanos = Long.MAX_VALUE;

  /** When the last request took the demand count along. */
  long lastSendNanos;

  private final GroupCaller caller;
  final ReadBacklog backlog;
  final int costClass;
  private final Deque<ReplicaCall> waiters = new ArrayDeque<>();
  private @Nullable ErrorReply overloadError;
  private long nextExpiryNanos = Long.MAX_VALUE;
  private long sheddingEndNanos;
  private @Nullable PeerState affinePeer;
  private long answerEndNanos;
  private long cacheWaitStartNanos;
  private long cacheWaitEndNanos = Long.MIN_VALUE;
  private boolean isUsed;
  private int demandCount;
  private int answerCount;

  private long overtakingEndNanos;

  private boolean isCheckScheduled;

  ReadQueue(GroupCaller caller, Key key) {
    this.caller = caller;
    backlog = caller.getBacklog(key.costClass());
    groupId = key.groupId();
    costClass = key.costClass();
  }

  CreditWindow getWindow(PeerState peer) {
    return peer.getWindow(costClass);
  }

  /** Sends the reads of this class that wait for {@code peer}, one per queue in turn. */
  void useCredits(PeerState peer, long nowNanos) {
    CreditWindow window = getWindow(peer);
    while (!window.waitingQueues.isEmpty()
        && window.hasCredit(nowNanos)
        && !peer.isUnresponsive(nowNanos)) {
      ReadQueue queue = chooseQueue(window, peer, nowNanos);
      window.waitingQueues.remove(queue);
      ReplicaCall call = queue.pollWaiter(peer, nowNanos);
      if (call != null) {
        window.waitingQueues.add(queue);
        call.sendAttempt(peer, /* isProxy= */ false, nowNanos);
      }
    }
    long pauseNanos = window.getValidFromNanos() - nowNanos;
    if (pauseNanos > 0 && !window.waitingQueues.isEmpty() && !window.isTimerSet) {
      window.isTimerSet = true;
      caller.scheduler.schedule(
          pauseNanos,
          () -> {
            window.isTimerSet = false;
            useCredits(peer, caller.scheduler.nanoTime());
          });
    }
  }

  /** An overloaded node takes the groups that prefer it first, which makes its batches larger. */
  private static ReadQueue chooseQueue(CreditWindow window, PeerState peer, long nowNanos) {
    if (window.isOverloaded(nowNanos)) {
      for (ReadQueue queue : window.waitingQueues) {
        if (queue.affinePeer == null || queue.affinePeer.equals(peer)) {
          return queue;
        }
      }
    }
    return window.waitingQueues.getFirst();
  }

  void recordRead() {
    isUsed = true;
    demandCount++;
  }

  /** Returns the reads that have started since the previous call, whether sent or not. */
  int takeDemandCount(long nowNanos) {
    lastSendNanos = nowNanos;
    int count = Math.min(demandCount, Limits.MAX_DEMAND_COUNT);
    demandCount = 0;
    return count;
  }

  void recordAnswer(long nowNanos) {
    answerCount++;
    answerEndNanos = nowNanos + Limits.MAX_PAUSE_NANOS;
  }

  /** Returns the answers since the previous call. */
  int takeAnswerCount() {
    int count = answerCount;
    answerCount = 0;
    return count;
  }

  /** Notes that most of the cell's caches still copy it. */
  void recordStartingCaches(long nowNanos) {
    if (nowNanos >= cacheWaitEndNanos) {
      cacheWaitStartNanos = nowNanos;
    }
    cacheWaitEndNanos = nowNanos + BACKLOG_NANOS;
    caller.cacheWaitEndNanos = cacheWaitEndNanos;
  }

  /** The backlog of new caches delays all cells and cost classes on their nodes. */
  boolean isAwaitingCaches(long nowNanos) {
    return nowNanos < caller.cacheWaitEndNanos;
  }

  private boolean isBacklogIncreasing(long nowNanos) {
    return !isAwaitingCaches(nowNanos) && backlog.isIncreasing(nowNanos);
  }

  long getCacheWaitNanos(long nowNanos) {
    return nowNanos - cacheWaitStartNanos;
  }

  boolean hasRecentAnswer(long nowNanos) {
    return nowNanos < answerEndNanos;
  }

  boolean hasOutage() {
    return outageStartNanos != Long.MAX_VALUE;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Returns whether no read waits, and none has started since the previous call. */
  boolean pollIdle() {
    boolean isIdle = !isUsed && waiters.isEmpty();
    isUsed = false;
    return isIdle;
  }

  void addWaiter(ReplicaCall call, long nowNanos) {
    addWaiter(call, /* isNewest= */ !isLate(call, nowNanos));
    nextExpiryNanos = Math.min(nextExpiryNanos, call.getExpiryNanos());
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      caller.scheduler.schedule(LATE_NANOS, this::checkWaiters);
    }
  }

  private void addWaiter(ReplicaCall call, boolean isNewest) {
    backlog.changeWaiterCount(1);
    if (isNewest) {
      waiters.addLast(call);
    } else {
      waiters.addFirst(call);
    }
  }

  private ReplicaCall removeWaiter(boolean isNewest) {
    backlog.changeWaiterCount(-1);
    return isNewest ? waiters.removeLast() : waiters.removeFirst();
  }

  /** Returns null if no read is for {@code peer}, which may have lost its replica of the group. */
  private @Nullable ReplicaCall pollWaiter(PeerState peer, long nowNanos) {
    if (waiters.isEmpty() || !caller.selector.isReadFrom(this, peer, nowNanos)) {
      return null;
    }
    boolean maySendOldest = maySend(waiters.getFirst(), peer, nowNanos);
    boolean isNewest = mayOvertake(waiters.getLast(), nowNanos);
    ReplicaCall next = isNewest ? waiters.getLast() : waiters.getFirst();
    return (isNewest || maySendOldest) && !next.shouldAvoidPeer(peer, nowNanos)
        ? removeWaiter(isNewest)
        : null;
  }

  boolean maySend(ReplicaCall call, PeerState peer, long nowNanos) {
    if (isLate(call, nowNanos)
        && isOverloaded(getWindow(peer), nowNanos)
        && isExpiryExpected(call, nowNanos)) {
      overtakingEndNanos = nowNanos + Limits.MAX_PAUSE_NANOS;
      return false;
    }
    return true;
  }

  /**
   * Returns whether reads with the timeout of {@code call} would soon expire even in order. The
   * backlog of a cell with caches predicts nothing: a split slows all copies at once, but briefly.
   */
  private boolean isExpiryExpected(ReplicaCall call, long nowNanos) {
    long ageNanos = call.getAgeNanos(nowNanos);
    long increaseNanos =
        Math.min(
            MAX_EXTRAPOLATION_RATIO * ageNanos, backlog.predictWaitIncreaseNanos(BACKLOG_NANOS));
    return getShedWaitNanos(nowNanos) > 0
        || (ageNanos + increaseNanos > call.getMaxWaitNanos()
            && !caller.selector.hasCaches(groupId));
  }

  /** Congestion suffices, because a node reports an overload only some turns after its start. */
  private boolean isOverloaded(CreditWindow window, long nowNanos) {
    return isBacklogIncreasing(nowNanos)
        && (window.isOverloaded(nowNanos) || window.isCongested(nowNanos));
  }

  boolean mayOvertake(ReplicaCall call, long nowNanos) {
    return waiters.isEmpty()
        || (nowNanos < overtakingEndNanos
            && !isAwaitingCaches(nowNanos)
            && !isLate(call, nowNanos));
  }

  private static boolean isLate(ReplicaCall call, long nowNanos) {
    return call.getAgeNanos(nowNanos) > LATE_NANOS;
  }

  /** Fails the expired reads, and offers the others to replicas that the group has gained. */
  private void checkWaiters() {
    long nowNanos = caller.scheduler.nanoTime();
    if (nowNanos >= nextExpiryNanos
        || nowNanos >= outageStartNanos
        || getShedWaitNanos(nowNanos) > 0
        || !proxyWindow.hasCredit(nowNanos)
        || caller.rpc.areAllPeersSilent(0, nowNanos)
        || waiters.size() > MAX_LENGTH) {
      removeExpiredWaiters(nowNanos);
    }
    if (!waiters.isEmpty()) {
      caller.synchronizer.refresh(caller.selector.cacheConnector.findMapSource(groupId, nowNanos));
      affinePeer = caller.selector.findAffinePeer(groupId, nowNanos);
    }
    dispatchWaiters(nowNanos);
    isCheckScheduled = !waiters.isEmpty();
    if (isCheckScheduled) {
      caller.scheduler.schedule(LATE_NANOS, this::checkWaiters);
    }
  }

  private void removeExpiredWaiters(long nowNanos) {
    PeerState replica = caller.selector.chooseReplica(this, List.of(), false, nowNanos);
    CreditWindow window = replica == null ? null : getWindow(replica);
    boolean isOverloaded = window != null && isOverloaded(window, nowNanos);
    boolean isCongested =
        window == null
            ? nowNanos < sheddingEndNanos
            : isOverloaded
                || nowNanos < sheddingEndNanos
                || window.isCongested(nowNanos)
                || hasRecentAnswer(nowNanos);
    // The group whose reads have expired needs no further evidence, which new replicas cannot give.
    // Its evidence extends only to groups on the same nodes; any other overload may be brief.
    // Reads of an unavailable cell hold credits too, and that backlog says nothing about capacity.
    boolean isSheddingEarly =
        !backlog.hasRecentOutage(nowNanos)
            && ((isOverloaded && caller.selector.areAllVotersShedding(groupId, nowNanos))
                || (nowNanos < sheddingEndNanos && isBacklogIncreasing(nowNanos)));
    // An overload says nothing about a read that may wait much longer than those that failed.
    long shedWaitNanos = isSheddingEarly ? getShedWaitNanos(nowNanos) : 0;
    boolean lacksProxyCredit = !proxyWindow.hasCredit(nowNanos);
    boolean hasShedRead = false;
    var misroutedCalls = new ArrayList<ReplicaCall>();
    var bypassingCalls = new ArrayList<ReplicaCall>();
    var failedCalls = new ArrayList<ReplicaCall>();
    var unavailableCalls = new ArrayList<ReplicaCall>();
    nextExpiryNanos = Long.MAX_VALUE;
    for (int remainingCount = waiters.size(); remainingCount > 0; remainingCount--) {
      ReplicaCall call = removeWaiter(/* isNewest= */ false);
      if (call.isMisrouted(nowNanos)) {
        misroutedCalls.add(call);
      } else if (call.hasOutageWaitEnded(nowNanos)) {
        unavailableCalls.add(call);
      } else if (remainingCount > MAX_LENGTH
          || nowNanos >= call.getExpiryNanos()
          || (isLate(call, nowNanos) && call.getMaxWaitNanos() < 2 * shedWaitNanos)) {
        failedCalls.add(call);
        // The backlog from before new caches says nothing about their capacity.
        if (isCongested && !call.hasAwaitedCaches()) {
          hasShedRead = true;
          if (nowNanos >= call.getExpiryNanos() || nowNanos < sheddingEndNanos) {
            sheddingEndNanos = nowNanos + Limits.MAX_PAUSE_NANOS;
          }
          backlog.recordShedRead(call.getMaxWaitNanos(), nowNanos);
        }
      } else if (lacksProxyCredit && call.mayBypassProxyWindow(nowNanos)) {
        bypassingCalls.add(call);
      } else {
        addWaiter(call, /* isNewest= */ true);
        nextExpiryNanos = Math.min(nextExpiryNanos, call.getExpiryNanos());
      }
    }
    if (hasShedRead) {
      caller.selector.markShedding(groupId, nowNanos + backlog.getShedWaitNanos(nowNanos));
    }
    // Only now, because sending a read or ending one can change the queue.
    misroutedCalls.forEach(call -> call.sendOrWait(nowNanos));
    for (ReplicaCall call : bypassingCalls.reversed()) {
      if (!call.tryLeaveQueue(nowNanos)) {
        addWaiter(call, nowNanos);
      }
    }
    failedCalls.forEach(call -> call.failAfterWait(isCongested));
    unavailableCalls.forEach(call -> call.failAfterWait(/* isCongested= */ false));
  }

  /** Includes the cheaper classes, from which the queries come when their prediction rises. */
  private long getShedWaitNanos(long nowNanos) {
    long waitNanos = 0;
    for (int otherClass = 0; otherClass <= costClass; otherClass++) {
      waitNanos = Math.max(waitNanos, caller.getBacklog(otherClass).getShedWaitNanos(nowNanos));
    }
    return waitNanos;
  }

  ErrorReply getOverloadError() {
    if (overloadError == null) {
      String reason = " has more queries than it can serve; retry later";
      overloadError = new ErrorReply(ErrorCode.OVERLOADED, Ids.formatGroup(groupId) + reason);
    }
    return overloadError;
  }

  /** Sends waiting reads to any node that can take them now. */
  void dispatchWaiters(long nowNanos) {
    while (!waiters.isEmpty()) {
      boolean isNewest = mayOvertake(waiters.getLast(), nowNanos);
      ReplicaCall call = removeWaiter(isNewest);
      if (!call.tryLeaveQueue(nowNanos)) {
        addWaiter(call, isNewest);
        return;
      }
    }
  }
}
