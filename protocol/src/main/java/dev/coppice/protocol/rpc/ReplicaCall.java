package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One read from any replica of a group, with its hedges and retries. */
final class ReplicaCall {
  private static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(1);

  /** Longer than any queue, so that a hedge after this time needs no token. */
  private static final long OVERDUE_NANOS = SECONDS.toNanos(3);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(40);

  private static final int STOPPED_PEER_CALL_COUNT = 12;

  /** After this many answers that the group lacks a majority, the call believes them. */
  private static final int MAX_UNAVAILABLE_COUNT = 3;

  private final GroupCaller caller;
  private final long groupId;
  private final ReplicaPreference preference;
  private final Supplier<Message> createRequest;
  private final long startNanos;
  private final long deadlineNanos;
  private final Consumer<GroupCaller.Outcome> onDone;

  /** The peers of the current round of attempts, in order. */
  private final List<PeerState> triedPeers = new ArrayList<>(2);

  private Scheduler.@Nullable Timer timer;
  private long hedgeDelayNanos;
  private int outstandingCount;
  private int noReplyCount;
  private int unavailableCount;
  private boolean isDone;

  /** A partial result. Its coordinator may be the one that is cut off, so another is asked. */
  private GroupCaller.@Nullable Outcome partialOutcome;

  ReplicaCall(
      GroupCaller caller,
      long groupId,
      ReplicaPreference preference,
      Supplier<Message> createRequest,
      long deadlineNanos,
      Consumer<GroupCaller.Outcome> onDone) {
    this.caller = caller;
    this.groupId = groupId;
    this.preference = preference;
    this.createRequest = createRequest;
    this.deadlineNanos = deadlineNanos;
    this.onDone = onDone;
    hedgeDelayNanos = caller.hedgePolicy.getDelayNanos();
    startNanos = caller.scheduler.nanoTime();
  }

  void start() {
    if (!sendAttempt()) {
      setTimer(0, this::continueAfterFailure);
    }
  }

  /** Sends the request to a peer that this round has not tried. Returns false if there is none. */
  private boolean sendAttempt() {
    long nowNanos = caller.scheduler.nanoTime();
    PeerState peer = choosePeer(nowNanos);
    if (peer != null) {
      send(peer, nowNanos);
    }
    return peer != null;
  }

  /** An attempt on a peer that has just reported a short queue cannot feed an overload. */
  private boolean sendAttemptAfterOverload() {
    long nowNanos = caller.scheduler.nanoTime();
    PeerState peer = choosePeer(nowNanos);
    if (peer == null || !(peer.hasShortQueue(nowNanos) || caller.hedgePolicy.tryAcquireToken())) {
      return false;
    }
    send(peer, nowNanos);
    return true;
  }

  private void send(PeerState peer, long nowNanos) {
    triedPeers.add(peer);
    outstandingCount++;
    setTimer(hedgeDelayNanos, () -> hedge(peer));
    caller.rpc.call(
        peer.address,
        createRequest.get(),
        deadlineNanos - nowNanos,
        noReplyCount,
        reply -> handleReply(peer, nowNanos, reply));
  }

  private void hedge(PeerState slowPeer) {
    long nowNanos = caller.scheduler.nanoTime();
    if (nowNanos >= deadlineNanos) {
      finish(caller.createTimeoutError(groupId, false), null);
      return;
    }
    // A busy peer keeps answering some of many calls. One that answers none is stopped, so a hedge
    // adds no load and needs no token. A few slow calls prove nothing.
    boolean isStopped =
        slowPeer.isUnresponsive(nowNanos)
            || (slowPeer.calls.size() >= STOPPED_PEER_CALL_COUNT
                && slowPeer.getSilenceNanos(nowNanos)
                    >= caller.hedgePolicy.getDelayNanos() * 3 / 2);
    hedgeDelayNanos = Math.min(MAX_HEDGE_DELAY_NANOS, nowNanos - startNanos);
    boolean isLong = preference == ReplicaPreference.RANDOM_NODE;
    // A coordinator that is cut off from the cells answers pings, but may use the whole deadline.
    boolean isOverdue =
        outstandingCount == 1
            && triedPeers.size() == 1
            && preference == ReplicaPreference.ANY_NODE
            && nowNanos - startNanos >= OVERDUE_NANOS;
    if (isStopped || isOverdue || (!isLong && caller.hedgePolicy.tryAcquireToken())) {
      if (sendAttempt()) {
        return;
      }
      if (hedgeDelayNanos == MAX_HEDGE_DELAY_NANOS) {
        triedPeers.clear();
      }
    }
    setTimer(hedgeDelayNanos, () -> hedge(slowPeer));
  }

  private void handleReply(PeerState peer, long sentNanos, Message reply) {
    outstandingCount--;
    if (isDone) {
      return;
    }
    boolean isRetried =
        switch (reply) {
          case NoReply _ -> {
            noReplyCount++;
            yield true;
          }
          case RedirectReply redirect -> {
            caller.learnRedirect(redirect, peer.address);
            yield !isRetired();
          }
          case ErrorReply error when error.code() == ErrorCode.UNAVAILABLE ->
              ++unavailableCount < MAX_UNAVAILABLE_COUNT;
          case ErrorReply error when error.code() == ErrorCode.OVERLOADED ->
              outstandingCount > 0 || sendAttemptAfterOverload();
          case ErrorReply _ -> false;
          case SearchReply search
              when search.missingCells().length > 0 && partialOutcome == null -> {
            partialOutcome = new GroupCaller.Outcome(reply, peer.address, false);
            yield true;
          }
          default -> {
            if (preference != ReplicaPreference.RANDOM_NODE) {
              caller.hedgePolicy.recordAnswer(caller.scheduler.nanoTime() - sentNanos);
            }
            yield false;
          }
        };
    if (!isRetried) {
      finish(reply, peer.address);
    } else if (!(reply instanceof ErrorReply error && error.code() == ErrorCode.OVERLOADED)) {
      continueAfterFailure();
    }
  }

  private void continueAfterFailure() {
    if (sendAttempt() || outstandingCount > 0) {
      return;
    }
    if (isRetired()) {
      finish(new RedirectReply(0, caller.map.getPlacement(groupId)), null);
    } else if (caller.scheduler.nanoTime() >= deadlineNanos) {
      finish(caller.createTimeoutError(groupId, true), null);
    } else {
      triedPeers.clear();
      caller.synchronizer.refresh(null);
      setTimer(RETRY_DELAY_NANOS, this::continueAfterFailure);
    }
  }

  /** Returns whether the request needs a replica of the group, and the group has none any more. */
  private boolean isRetired() {
    return caller.isRetired(groupId)
        && preference != ReplicaPreference.ANY_NODE
        && preference != ReplicaPreference.RANDOM_NODE;
  }

  private @Nullable PeerState choosePeer(long nowNanos) {
    if (nowNanos >= deadlineNanos) {
      return null;
    }
    if (preference == ReplicaPreference.RANDOM_NODE) {
      return caller.selector.chooseRandomNode(triedPeers);
    }
    PeerState peer = caller.selector.choosePeer(groupId, preference, triedPeers, nowNanos);
    return peer != null || preference != ReplicaPreference.ANY_NODE || outstandingCount > 0
        ? peer
        : caller.selector.chooseAnyNode(triedPeers, nowNanos);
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

  private void finish(Message reply, @Nullable String address) {
    isDone = true;
    cancelTimer();
    onDone.accept(
        partialOutcome != null
                && countMissingCells(partialOutcome.reply()) <= countMissingCells(reply)
            ? partialOutcome
            : new GroupCaller.Outcome(reply, address, false));
  }

  private static int countMissingCells(Message reply) {
    return reply instanceof SearchReply search ? search.missingCells().length : Integer.MAX_VALUE;
  }
}
