package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One read from any replica of a group, with its hedges and retries. */
final class ReplicaCall {
  private static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(1);

  /** Longer than any queue, so that a hedge after this time needs no token. */
  private static final long OVERDUE_NANOS = SECONDS.toNanos(3);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(40);

  private static final long MAX_WITHHELD_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private static final int STOPPED_PEER_CALL_COUNT = 12;

  /** After this many answers that the group lacks a majority, the call believes them. */
  private static final int MAX_UNAVAILABLE_COUNT = 3;

  private final GroupCaller caller;
  private final long groupId;
  private final GroupTraffic traffic;
  private final ReplicaPreference preference;
  private final Supplier<Message> createRequest;
  private final long startNanos;
  private final long deadlineNanos;
  private final Consumer<GroupCaller.Outcome> onDone;

  /** The peers of the current round of attempts, in order. */
  private final List<PeerState> triedPeers = new ArrayList<>(2);

  private Scheduler.@Nullable Timer timer;
  private long hedgeDelayNanos;
  private long lastSendNanos;
  private int outstandingCount;
  private int noReplyCount;
  private int unavailableCount;
  private boolean isDone;

  /** The group's congestion has prevented the latest attempt. */
  private boolean isWithheld;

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
    traffic = caller.getTraffic(groupId);
  }

  void start() {
    traffic.recordRead(startNanos);
    if (!sendAttempt()) {
      if (isWithheld) {
        traffic.recordWithheldRead();
      }
      setTimer(0, this::retryOrFail);
    }
  }

  /**
   * Sends the request to a peer that this round has not tried. Returns false if there is none, or
   * if the attempt is withheld.
   */
  private boolean sendAttempt() {
    long nowNanos = caller.scheduler.nanoTime();
    PeerState peer = choosePeer(nowNanos);
    isWithheld = peer != null && shouldWithhold(peer, nowNanos);
    if (peer == null || isWithheld) {
      return false;
    }
    send(peer, nowNanos);
    return true;
  }

  /** An attempt on a peer that has just reported a short queue cannot feed an overload. */
  private boolean sendAttemptAfterOverload() {
    long nowNanos = caller.scheduler.nanoTime();
    PeerState peer = choosePeer(nowNanos);
    if (peer == null
        || !(peer.hasShortQueue(nowNanos) || caller.hedgePolicy.tryAcquireToken())
        || shouldWithhold(peer, nowNanos)) {
      return false;
    }
    send(peer, nowNanos);
    return true;
  }

  private boolean shouldWithhold(PeerState peer, long nowNanos) {
    // An overloaded node also refuses the reads of groups whose other replicas have room.
    boolean isCongested =
        traffic.isSilent(nowNanos)
            || (traffic.isRefusing(nowNanos) && (peer.isBusy(nowNanos) || !isReplica(peer)));
    if (!isCongested
        || preference == ReplicaPreference.RANDOM_NODE
        || caller.rpc.isLocal(peer.address)) {
      return false;
    }
    // A lasting silence is an outage, for which another node may have a partial result.
    boolean isOutage =
        preference == ReplicaPreference.ANY_NODE_FOR_PARTIAL_RESULT
            && !traffic.isRefusing(nowNanos)
            && nowNanos - startNanos >= Math.min(OVERDUE_NANOS, (deadlineNanos - startNanos) / 3);
    return !isOutage && !traffic.tryAcquireToken(nowNanos);
  }

  private boolean isReplica(PeerState peer) {
    Placement placement = caller.map.getPlacement(groupId);
    return placement != null
        && LongStream.concat(
                Arrays.stream(placement.learnerNodeIds()), Arrays.stream(placement.voterNodeIds()))
            .anyMatch(nodeId -> peer.address.equals(caller.map.getAddress(nodeId)));
  }

  private void send(PeerState peer, long nowNanos) {
    triedPeers.add(peer);
    outstandingCount++;
    lastSendNanos = nowNanos;
    traffic.recordAttempt();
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
    boolean isOverdue = preference.allowsProxy() && nowNanos - lastSendNanos >= OVERDUE_NANOS;
    if (isStopped
        || isOverdue
        || (!isLong && traffic.allowsHedge() && caller.hedgePolicy.tryAcquireToken())) {
      if (sendAttempt()) {
        return;
      }
      if (hedgeDelayNanos == MAX_HEDGE_DELAY_NANOS) {
        // A slow coordinator would only be slow again, but a stopped one may have lost the request.
        triedPeers.removeIf(peer -> isStopped || !peer.equals(slowPeer));
      }
    }
    setTimer(hedgeDelayNanos, () -> hedge(slowPeer));
  }

  private void handleReply(PeerState peer, long sentNanos, Message reply) {
    outstandingCount--;
    recordReply(peer, reply);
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
    } else if (!isRefusal(reply)) {
      continueAfterFailure();
    }
  }

  private void recordReply(PeerState peer, Message reply) {
    if (!isRefusal(reply)) {
      if (!(reply instanceof NoReply)) {
        traffic.recordAnswer();
      }
    } else if (preference != ReplicaPreference.RANDOM_NODE) {
      long nowNanos = caller.scheduler.nanoTime();
      traffic.recordRefusal(nowNanos);
      peer.refusalEndNanos = nowNanos + GroupTraffic.REFUSAL_NANOS;
      // The group may have new read replicas. Another node can tell that at no cost to it.
      caller.synchronizer.refresh(null);
    }
  }

  private static boolean isRefusal(Message reply) {
    return reply instanceof ErrorReply error && error.code() == ErrorCode.OVERLOADED;
  }

  private void continueAfterFailure() {
    if (!sendAttempt() && outstandingCount == 0) {
      retryOrFail();
    }
  }

  private void retryOrFail() {
    long nowNanos = caller.scheduler.nanoTime();
    if (isRetired()) {
      finish(new RedirectReply(0, caller.map.getPlacement(groupId)), null);
      return;
    }
    if (nowNanos >= deadlineNanos) {
      finish(caller.createTimeoutError(groupId, true), null);
      return;
    }
    caller.synchronizer.refresh(null);
    if (isWithheld && traffic.isRefusing(nowNanos)) {
      String reason = " has more queries than it can serve; retry later";
      finish(new ErrorReply(ErrorCode.OVERLOADED, Ids.formatGroup(groupId) + reason), null);
      return;
    }
    triedPeers.clear();
    long maxDelayNanos = isWithheld ? MAX_WITHHELD_DELAY_NANOS : RETRY_DELAY_NANOS;
    setTimer(
        Math.clamp((nowNanos - startNanos) / 4, RETRY_DELAY_NANOS, maxDelayNanos),
        this::continueAfterFailure);
  }

  /** Returns whether the request needs a replica of the group, and the group has none any more. */
  private boolean isRetired() {
    return caller.isRetired(groupId)
        && !preference.allowsProxy()
        && preference != ReplicaPreference.RANDOM_NODE;
  }

  private @Nullable PeerState choosePeer(long nowNanos) {
    if (nowNanos >= deadlineNanos) {
      return null;
    }
    if (preference == ReplicaPreference.RANDOM_NODE) {
      return caller.selector.chooseRandomNode(triedPeers);
    }
    PeerState peer = caller.selector.choosePeer(groupId, traffic, preference, triedPeers, nowNanos);
    return peer != null || !preference.allowsProxy() || outstandingCount > 0
        ? peer
        : caller.selector.chooseAnyNode(groupId, traffic, triedPeers, nowNanos);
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
