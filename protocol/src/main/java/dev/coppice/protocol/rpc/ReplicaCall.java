package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's read from any replica of a group. Each attempt, hedge and retry spends a credit. */
final class ReplicaCall {
  /** A coordinator that is cut off from the cells answers pings, but may use the whole timeout. */
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** Leaves the time of the longest backoff, after which a waiting search is checked again. */
  private static final long MAX_SILENCE_NANOS =
      Limits.MAX_CELL_WAIT_NANOS - PeerState.UNRESPONSIVE_NANOS;

  /** The attempts of a search that finds a cell unavailable: three voters and two other nodes. */
  private static final int MAX_COORDINATOR_COUNT = GroupCaller.MAX_UNAVAILABLE_COUNT + 2;

  private final GroupCaller caller;
  private final ReadTarget target;
  private final GroupCaller.ReadFactory requestFactory;
  private final long startNanos;
  private final long deadlineNanos;
  private final Consumer<GroupCaller.Outcome> onDone;

  private ReadQueue queue;
  private ReadRouter router;
  private OutageWait outageWait;
  private final List<ReadAttempt> openAttempts = new ArrayList<>(2);
  private Scheduler.@Nullable Timer timer;
  private int noReplyCount;
  private int unavailableCount;
  private int refusalCount;
  private boolean hasAwaitedCaches;
  private boolean isDone;
  private @Nullable ErrorReply lastUnavailableError;

  /** A partial result. Its coordinator may be the one that is cut off, so another is asked. */
  private GroupCaller.@Nullable Outcome partialOutcome;

  ReplicaCall(
      GroupCaller caller,
      ReadQueue.Key key,
      ReadTarget target,
      GroupCaller.ReadFactory requestFactory,
      long deadlineNanos,
      Consumer<GroupCaller.Outcome> onDone) {
    this.caller = caller;
    this.target = target;
    this.requestFactory = requestFactory;
    this.deadlineNanos = deadlineNanos;
    this.onDone = onDone;
    startNanos = caller.scheduler.nanoTime();
    queue = caller.getReadQueue(key, startNanos);
    router = new ReadRouter(caller.selector, caller.fallbacks, queue, target, this);
    outageWait = new OutageWait(queue, startNanos);
  }

  void start() {
    if (target != ReadTarget.RANDOM_NODE) {
      queue.recordRead();
    }
    queue.backlog.recordStart(startNanos);
    sendOrWait(startNanos);
  }

  long getAgeNanos(long nowNanos) {
    return nowNanos - startNanos;
  }

  /** Returns how long the read may wait for credits: half of its timeout. */
  long getMaxWaitNanos() {
    return (deadlineNanos - startNanos) / 2;
  }

  /**
   * A read that has waited for new caches, or behind their backlog, may use nine tenths of its
   * timeout.
   */
  long getExpiryNanos() {
    hasAwaitedCaches |= queue.isAwaitingCaches(caller.scheduler.nanoTime());
    return hasAwaitedCaches
        ? deadlineNanos - getMaxWaitNanos() / 5
        : startNanos + getMaxWaitNanos();
  }

  boolean hasAwaitedCaches() {
    return hasAwaitedCaches;
  }

  boolean isPastDeadline(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  /** Returns whether an outage delays the read at a group to which it no longer belongs. */
  boolean isMisrouted(long nowNanos) {
    return outageWait.hasStarted(nowNanos)
        && requestFactory.findCurrentGroupId(queue.groupId) != queue.groupId;
  }

  /** The read must not be among the waiters of its queue. */
  void sendOrWait(long nowNanos) {
    if (lacksCoordinator(nowNanos)) {
      finishCall(getUnavailableError(), null);
      return;
    }
    if (isMisrouted(nowNanos)) {
      long groupId = requestFactory.findCurrentGroupId(queue.groupId);
      queue = caller.getReadQueue(new ReadQueue.Key(groupId, queue.costClass), nowNanos);
      router = router.continueInQueue(queue);
      outageWait = outageWait.continueInQueue(queue);
      unavailableCount = 0;
    }
    boolean isNext = target == ReadTarget.RANDOM_NODE || queue.mayOvertake(this, nowNanos);
    if (!isNext || !tryLeaveQueue(nowNanos)) {
      cancelTimer();
      queue.addWaiter(this, nowNanos);
    }
  }

  /** Sends the read or starts a retry. Returns false if it must wait for a credit instead. */
  boolean tryLeaveQueue(long nowNanos) {
    ReadRouter.Choice choice = router.chooseNode(refusalCount > 0, unavailableCount, nowNanos);
    if (choice instanceof ReadRouter.Destination destination) {
      sendAttempt(destination.peer(), destination.isProxy(), nowNanos);
    } else if (choice == ReadRouter.NoDestination.ROUND_ENDED) {
      setTimer(0, this::startNextRound);
    }
    return choice != ReadRouter.NoDestination.AWAIT_CREDIT;
  }

  /** A node that is cut off fails at once, so it has credits first and would get every attempt. */
  boolean shouldAvoidPeer(PeerState peer, long nowNanos) {
    return unavailableCount > 0 && router.hasUntriedReplicaInsteadOf(peer, nowNanos);
  }

  /** A long wait shows an outage, for which any node may have a partial result. */
  boolean mayBypassProxyWindow(long nowNanos) {
    return target == ReadTarget.REPLICA_OR_PARTIAL_RESULT
        && (2 * getAgeNanos(nowNanos) > getMaxWaitNanos() || outageWait.hasStarted(nowNanos));
  }

  /**
   * Returns whether a search that has no credit must end. One that needs a partial result stays.
   */
  boolean hasOutageWaitEnded(long nowNanos) {
    return (outageWait.isOver(nowNanos)
            && (target == ReadTarget.REPLICA_OR_PROXY || partialOutcome != null))
        || lacksCoordinator(nowNanos);
  }

  /**
   * Returns whether a search has waited for any node as long as it may for an unavailable cell. The
   * silence of a few nodes shows nothing: a hotspot's client may have asked only overloaded ones.
   */
  private boolean lacksCoordinator(long nowNanos) {
    return (target == ReadTarget.REPLICA_OR_PROXY || target == ReadTarget.REPLICA_OR_PARTIAL_RESULT)
        && getAgeNanos(nowNanos) >= MAX_SILENCE_NANOS
        && caller.rpc.areAllPeersSilent(MAX_SILENCE_NANOS, nowNanos)
        && caller.rpc.getUnresponsivePeerCount(nowNanos)
            >= Math.min(MAX_COORDINATOR_COUNT, caller.getNodeCount());
  }

  /** Only one open attempt is the last, whose coordinator counts the failure of the search. */
  private boolean mayRetryOutage(long nowNanos) {
    boolean isLastDue =
        hasPartialResultWithHomeCell()
            || unavailableCount + 1 >= MAX_COORDINATOR_COUNT
            || (unavailableCount + 1 >= GroupCaller.MAX_UNAVAILABLE_COUNT
                && !router.hasUntriedCoordinator(nowNanos))
            || (target != ReadTarget.REPLICA && outageWait.isLastAttemptDue(nowNanos));
    return !isLastDue || openAttempts.stream().anyMatch(attempt -> !attempt.willRetry);
  }

  /** A coordinator that misses even the home cell is as likely to be cut off as one that fails. */
  private boolean hasPartialResultWithHomeCell() {
    return partialOutcome != null
        && partialOutcome.reply() instanceof SearchReply search
        && Arrays.stream(search.missingCells()).noneMatch(label -> label == queue.groupId);
  }

  private boolean tryHedge(boolean isPeerLost, long nowNanos) {
    ReadRouter.Destination destination =
        router.chooseHedge(isPeerLost, openAttempts.size() == 1, nowNanos);
    if (destination != null) {
      sendAttempt(destination.peer(), destination.isProxy(), nowNanos);
    }
    return destination != null;
  }

  void sendAttempt(PeerState peer, boolean isProxy, long nowNanos) {
    router.recordAttempt(peer);
    boolean willRetry = mayRetryOutage(nowNanos);
    Message request =
        requestFactory.createRequest(
            target == ReadTarget.RANDOM_NODE ? 1 : queue.takeDemandCount(nowNanos),
            queue.getWindow(peer).isLastCredit(),
            outageWait.getCellTimeoutMillis(nowNanos),
            willRetry);
    var attempt = new ReadAttempt(caller, queue, peer, isProxy, nowNanos);
    attempt.willRetry = willRetry;
    openAttempts.add(attempt);
    setTimer(caller.hedgePolicy.getDelayNanos(), this::checkAttempts);
    caller.rpc.call(
        peer.address,
        request,
        deadlineNanos - nowNanos,
        noReplyCount,
        reply -> handleReply(attempt, reply));
  }

  private void checkAttempts() {
    long nowNanos = caller.scheduler.nanoTime();
    if (isPastDeadline(nowNanos)) {
      finishCall(caller.createTimeoutError(queue.groupId, false), null);
      return;
    }
    if (lacksCoordinator(nowNanos)) {
      finishCall(getUnavailableError(), null);
      return;
    }
    List.copyOf(openAttempts).forEach(attempt -> attempt.releaseIdleCredits(nowNanos));
    ReadAttempt last = openAttempts.getLast();
    // A stale map can lead to coordinators that are cut off from the actual home cell. A short
    // timeout allows only one retry after their failure, which therefore needs the current map.
    if (target != ReadTarget.REPLICA
        && getMaxWaitNanos() < ATTEMPT_TIMEOUT_NANOS
        && 2 * (nowNanos - last.sentNanos) > getMaxWaitNanos()) {
      caller.synchronizer.refresh(null);
    }
    boolean isLate =
        nowNanos - last.sentNanos >= ATTEMPT_TIMEOUT_NANOS && target != ReadTarget.RANDOM_NODE;
    boolean isPeerLost = isLate || last.peer.isUnresponsive(nowNanos);
    // A coordinator that answers other reads hedges this one's scans by itself. A cache that has
    // not
    // stopped is slow because of the voters, on which every other copy depends too.
    boolean isSuspect =
        target != ReadTarget.RANDOM_NODE
            && !last.isToCache
            && (target == ReadTarget.REPLICA || last.peer.lastReceiveNanos < last.sentNanos)
            && !queue.hasWaiters();
    if (isLate) {
      router.startRound();
      router.recordAttempt(last.peer);
    }
    boolean isHedged =
        (isPeerLost
                || caller.hedgePolicy.isStopped(last.peer, nowNanos)
                || (isSuspect && caller.hedgePolicy.tryAcquireToken()))
            && tryHedge(isPeerLost, nowNanos);
    if (!isHedged) {
      setTimer(HedgePolicy.getBackoffNanos(nowNanos - last.sentNanos), this::checkAttempts);
    }
  }

  private void handleReply(ReadAttempt attempt, Message reply) {
    long nowNanos = caller.scheduler.nanoTime();
    openAttempts.remove(attempt);
    attempt.finishAttempt(reply, nowNanos);
    if (isDone) {
      return;
    }
    if (reply instanceof BusyReply busy && !busy.isReplicaUnready()) {
      retryAfterRefusal(nowNanos);
    } else if (!shouldRetry(attempt, reply, nowNanos)) {
      finishCall(reply, attempt.peer.address);
    } else if (openAttempts.isEmpty()) {
      sendOrWait(nowNanos);
    } else {
      tryHedge(false, nowNanos);
    }
  }

  private boolean shouldRetry(ReadAttempt attempt, Message reply, long nowNanos) {
    return switch (reply) {
      case NoReply _ -> {
        noReplyCount++;
        yield true;
      }
      case BusyReply _ -> true;
      case RedirectReply redirect -> {
        caller.learnRedirect(redirect, attempt.peer.address);
        yield !isRetired();
      }
      case ErrorReply error when error.code() == ErrorCode.UNAVAILABLE -> {
        lastUnavailableError = error;
        outageWait.recordFailure(attempt.sentNanos, nowNanos);
        unavailableCount++;
        caller.fallbacks.recordFailure(attempt.peer);
        yield attempt.willRetry;
      }
      case ErrorReply _ -> false;
      case SearchReply search
          when search.missingCells().length > 0 && !search.isCellLimitReached() -> {
        outageWait.recordFailure(attempt.sentNanos, nowNanos);
        unavailableCount++;
        caller.fallbacks.recordFailure(attempt.peer);
        partialOutcome = chooseOutcome(reply, attempt.peer.address);
        if (!attempt.willRetry) {
          queue.recordAnswer(nowNanos);
        }
        yield attempt.willRetry;
      }
      default -> {
        queue.outageStartNanos = Long.MAX_VALUE;
        queue.recordAnswer(nowNanos);
        if (reply instanceof SearchReply) {
          caller.fallbacks.recordAnswer(attempt.peer, unavailableCount);
        }
        if (target != ReadTarget.RANDOM_NODE) {
          caller.hedgePolicy.recordAnswer(nowNanos - attempt.sentNanos);
        }
        yield false;
      }
    };
  }

  /** A read that is refused repeatedly is expensive, and must not use up the credits of others. */
  private void retryAfterRefusal(long nowNanos) {
    caller.synchronizer.refresh(null);
    refusalCount++;
    if (!openAttempts.isEmpty()) {
      return;
    }
    if (nowNanos > getExpiryNanos()) {
      failAfterWait(/* isCongested= */ true);
    } else if (refusalCount == 1) {
      sendOrWait(nowNanos);
    } else {
      setTimer(0, this::startNextRound);
    }
  }

  /** Ends a read that got no credit in time. Without a sign of an outage, the cause is the load. */
  void failAfterWait(boolean isCongested) {
    long nowNanos = caller.scheduler.nanoTime();
    boolean hasOutage =
        outageWait.hasStarted(nowNanos)
            || queue.backlog.hasRecentOutage(nowNanos)
            || lacksCoordinator(nowNanos)
            || Outages.lacksMajority(caller.map, caller.rpc, queue.groupId);
    finishCall(isCongested || !hasOutage ? queue.getOverloadError() : getUnavailableError(), null);
  }

  private ErrorReply getUnavailableError() {
    return lastUnavailableError != null
        ? lastUnavailableError
        : caller.createTimeoutError(queue.groupId, true);
  }

  private void startNextRound() {
    long nowNanos = caller.scheduler.nanoTime();
    if (isRetired()) {
      finishCall(new RedirectReply(0, caller.map.getPlacement(queue.groupId)), null);
    } else if (isPastDeadline(nowNanos) || hasOutageWaitEnded(nowNanos)) {
      finishCall(getUnavailableError(), null);
    } else {
      caller.synchronizer.refresh(null);
      router.startRound();
      setTimer(
          HedgePolicy.getBackoffNanos((nowNanos - startNanos) / 2),
          () -> sendOrWait(caller.scheduler.nanoTime()));
    }
  }

  /** Returns whether the request needs a replica of the group, and the group has none any more. */
  private boolean isRetired() {
    return target == ReadTarget.REPLICA && caller.isRetired(queue.groupId);
  }

  private void setTimer(long delayNanos, Runnable task) {
    cancelTimer();
    timer =
        caller.scheduler.schedule(
            Math.max(0, Math.min(delayNanos, deadlineNanos - caller.scheduler.nanoTime())), task);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void finishCall(Message reply, @Nullable String address) {
    isDone = true;
    cancelTimer();
    onDone.accept(chooseOutcome(caller.explainRedirect(queue.groupId, reply), address));
  }

  /** Returns the outcome with {@code reply}, unless an earlier partial result is as complete. */
  private GroupCaller.Outcome chooseOutcome(Message reply, @Nullable String address) {
    return partialOutcome != null
            && countMissingCells(partialOutcome.reply()) <= countMissingCells(reply)
        ? partialOutcome
        : new GroupCaller.Outcome(reply, address, false);
  }

  private static int countMissingCells(Message reply) {
    return reply instanceof SearchReply search ? search.missingCells().length : Integer.MAX_VALUE;
  }
}
