package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One read from any replica of a group, with its hedges and retries. */
final class ReplicaCall {
  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(12);
  private static final long MAX_HEDGE_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(40);

  /** After this many answers that the group lacks a majority, the call believes them. */
  private static final int MAX_UNAVAILABLE_COUNT = 3;

  /** A local replica saves two messages, which is worth this much more load. */
  private static final double LOCAL_LOAD_RATIO = 1.3;

  private static final double LOCAL_ALLOWANCE_MICROS = 150;

  private final GroupCaller caller;
  private final long groupId;
  private final ReplicaPreference preference;
  private final Supplier<Message> createRequest;
  private final long deadlineNanos;
  private final Consumer<GroupCaller.Outcome> onDone;

  /** The peers of the current round of attempts, in order. */
  private final List<PeerState> triedPeers = new ArrayList<>(2);

  private Scheduler.@Nullable Timer timer;
  private long hedgeDelayNanos = HEDGE_DELAY_NANOS;
  private int outstandingCount;
  private int noReplyCount;
  private int unavailableCount;
  private boolean isDone;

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
  }

  void start() {
    if (!sendAttempt()) {
      setTimer(0, this::continueAfterFailure);
    }
  }

  /** Sends the request to a peer that this round has not tried. Returns false if there is none. */
  private boolean sendAttempt() {
    long nowNanos = caller.scheduler.nanoTime();
    PeerState peer = nowNanos < deadlineNanos ? choosePeer(nowNanos) : null;
    if (peer == null) {
      return false;
    }
    triedPeers.add(peer);
    outstandingCount++;
    setTimer(hedgeDelayNanos, () -> hedge(peer));
    caller.rpc.call(
        peer.address,
        createRequest.get(),
        deadlineNanos - nowNanos,
        noReplyCount,
        reply -> handleReply(peer, reply));
    return true;
  }

  private void hedge(PeerState slowPeer) {
    long nowNanos = caller.scheduler.nanoTime();
    if (nowNanos >= deadlineNanos) {
      finish(caller.createTimeoutError(groupId, false), null);
      return;
    }
    // A silent peer is stopped rather than busy, so a hedge adds no load and needs no token.
    boolean isSilent = slowPeer.getSilenceNanos(nowNanos) >= HEDGE_DELAY_NANOS * 3 / 4;
    hedgeDelayNanos = Math.min(MAX_HEDGE_DELAY_NANOS, 2 * hedgeDelayNanos);
    if (isSilent || caller.tryAcquireHedgeToken()) {
      if (sendAttempt()) {
        return;
      }
      if (hedgeDelayNanos == MAX_HEDGE_DELAY_NANOS) {
        triedPeers.clear();
      }
    }
    setTimer(hedgeDelayNanos, () -> hedge(slowPeer));
  }

  private void handleReply(PeerState peer, Message reply) {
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
            yield !caller.isRetired(groupId);
          }
          case ErrorReply error when error.code() == ErrorCode.UNAVAILABLE ->
              ++unavailableCount < MAX_UNAVAILABLE_COUNT;
          case ErrorReply error when error.code() == ErrorCode.OVERLOADED -> {
            if (outstandingCount > 0 || (caller.tryAcquireHedgeToken() && sendAttempt())) {
              yield true;
            }
            yield false;
          }
          default -> false;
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
    if (caller.isRetired(groupId) && preference != ReplicaPreference.ANY_NODE) {
      finish(new RedirectReply(0, caller.map.getPlacement(groupId)), null);
    } else if (caller.scheduler.nanoTime() >= deadlineNanos) {
      finish(caller.createTimeoutError(groupId, true), null);
    } else {
      triedPeers.clear();
      caller.synchronizer.refresh(null);
      setTimer(RETRY_DELAY_NANOS, this::continueAfterFailure);
    }
  }

  private @Nullable PeerState choosePeer(long nowNanos) {
    PeerState replica = chooseReplica(nowNanos);
    if (replica != null || preference != ReplicaPreference.ANY_NODE || outstandingCount > 0) {
      return replica;
    }
    PeerState peer = caller.rpc.getPeer(caller.synchronizer.chooseAnyAddress());
    return triedPeers.contains(peer) ? null : peer;
  }

  /** Compares the local replica with two random usable others. */
  private @Nullable PeerState chooseReplica(long nowNanos) {
    Placement placement = caller.map.getPlacement(groupId);
    if (placement == null) {
      return null;
    }
    long[] voters = placement.voterNodeIds();
    long[] learners = placement.learnerNodeIds();
    RandomGenerator random = caller.scheduler.getRandom();
    PeerState local = null;
    PeerState first = null;
    PeerState second = null;
    int candidateCount = 0;
    for (int index = 0; index < voters.length + learners.length; index++) {
      String address =
          caller.map.getAddress(
              index < voters.length ? voters[index] : learners[index - voters.length]);
      PeerState peer = address == null ? null : caller.rpc.getPeer(address);
      if (peer == null || triedPeers.contains(peer)) {
        continue;
      }
      if (caller.rpc.isLocal(peer.address)) {
        local = peer;
        if (preference == ReplicaPreference.LOCAL) {
          return local;
        }
      } else if (peer.getSilenceNanos(nowNanos) > HEDGE_DELAY_NANOS
          && peer.calls.isEmpty()
          && !peer.isUnresponsive(nowNanos)) {
        caller.rpc.ping(peer);
        first = first == null ? peer : first;
      } else if (peer.isUnresponsive(nowNanos)) {
        caller.rpc.ping(peer);
      } else {
        // Reservoir sampling of two candidates.
        int slot = candidateCount < 2 ? candidateCount : random.nextInt(candidateCount + 1);
        candidateCount++;
        if (slot == 0) {
          first = peer;
        } else if (slot == 1) {
          second = peer;
        }
      }
    }
    PeerState best = first;
    if (first != null && second != null) {
      double difference = first.estimateWaitMicros(nowNanos) - second.estimateWaitMicros(nowNanos);
      best = difference > 0 || (difference == 0 && random.nextBoolean()) ? second : first;
    }
    boolean isLocalBetter =
        local != null
            && (best == null
                || caller.rpc.getLocalLoad()
                    <= LOCAL_LOAD_RATIO * best.estimateWaitMicros(nowNanos)
                        + LOCAL_ALLOWANCE_MICROS);
    return isLocalBetter ? local : best;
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
    onDone.accept(new GroupCaller.Outcome(reply, address, false));
  }
}
