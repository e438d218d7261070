package dev.coppice.protocol.rpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call to a group's leader, with its retries.
 *
 * <p>A request goes only to a node that is known to be connected and responsive; others get a ping
 * first. A call to a dead group therefore ends as certainly not applied, not as unknown.
 *
 * <p>A leader can keep its majority while one link to it is cut. A node then asks another voter to
 * relay the request.
 */
final class LeaderCall {
  static final long MAX_ATTEMPT_NANOS = SECONDS.toNanos(4);

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  private final GroupCaller caller;
  private final long groupId;
  private final Supplier<Message> createRequest;
  private final long deadlineNanos;
  private final Consumer<GroupCaller.Outcome> onDone;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private int nextVoterIndex;
  private int noReplyCount;
  private boolean hasUnansweredAttempt;

  /** A node whose redirect named a leader that this process cannot reach, or 0. */
  private long relayNodeId;

  private @Nullable ErrorReply lastOverload;

  LeaderCall(
      GroupCaller caller,
      long groupId,
      Supplier<Message> createRequest,
      long deadlineNanos,
      Consumer<GroupCaller.Outcome> onDone) {
    this.caller = caller;
    this.groupId = groupId;
    this.createRequest = createRequest;
    this.deadlineNanos = deadlineNanos;
    this.onDone = onDone;
  }

  void attempt() {
    long remainingNanos = deadlineNanos - caller.scheduler.nanoTime();
    if (caller.isRetired(groupId)) {
      finish(new RedirectReply(0, caller.map.getPlacement(groupId)), null);
      return;
    }
    if (remainingNanos <= 0) {
      finish(lastOverload != null ? lastOverload : caller.createTimeoutError(groupId, true), null);
      return;
    }
    long nodeId = chooseNode();
    String address = caller.map.getAddress(nodeId);
    if (address == null) {
      retryAfterBackoff();
      return;
    }
    long timeoutNanos = Math.min(remainingNanos, MAX_ATTEMPT_NANOS << Math.min(noReplyCount, 3));
    boolean isRelayed = nodeId == relayNodeId;
    relayNodeId = 0;
    Message request = createRequest.get();
    caller.rpc.call(
        address,
        isRelayed ? requireNonNull(caller.relayWrapper).apply(request) : request,
        timeoutNanos,
        noReplyCount,
        reply -> handleReply(nodeId, address, isRelayed, reply));
  }

  /** Returns the hinted leader, the relay or the next voter that can take a request now, or 0. */
  private long chooseNode() {
    long hint = caller.leaderHints.get(groupId);
    if (isReady(hint)) {
      return hint;
    }
    if (isReady(relayNodeId)) {
      return relayNodeId;
    }
    Placement placement = caller.map.getPlacement(groupId);
    long[] voters = placement == null ? new long[0] : placement.voterNodeIds();
    for (int count = 0; count < voters.length; count++) {
      long voter = voters[nextVoterIndex++ % voters.length];
      if (isReady(voter)) {
        return voter;
      }
    }
    return 0;
  }

  private boolean isReady(long nodeId) {
    String address = caller.map.getAddress(nodeId);
    if (address == null) {
      return false;
    }
    PeerState peer = caller.rpc.getPeer(address);
    if (peer.isConnected && !peer.isUnresponsive(caller.scheduler.nanoTime())) {
      return true;
    }
    caller.rpc.ping(peer);
    return false;
  }

  private void handleReply(long nodeId, String address, boolean isRelayed, Message reply) {
    switch (reply) {
      case NoReply _ -> {
        noReplyCount++;
        hasUnansweredAttempt = true;
        forgetHint(nodeId);
        retryAfterBackoff();
      }
      case RedirectReply redirect -> {
        caller.learnRedirect(redirect, address);
        if (caller.isRetired(groupId)) {
          finish(redirect, address);
          return;
        }
        forgetHint(nodeId);
        if (redirect.leaderNodeId() != 0) {
          // After a refusal to relay, the next attempt tries another voter.
          boolean needsRelay = caller.relayWrapper != null && !isReady(redirect.leaderNodeId());
          relayNodeId = needsRelay && !isRelayed ? nodeId : 0;
          caller.leaderHints.put(groupId, redirect.leaderNodeId());
        }
        retryAfterBackoff();
      }
      case ErrorReply error when error.code() == ErrorCode.OUTCOME_UNKNOWN -> {
        hasUnansweredAttempt = true;
        retryAfterBackoff();
      }
      case ErrorReply error when error.code() == ErrorCode.OVERLOADED -> {
        lastOverload = error;
        backoffNanos = Math.max(backoffNanos, MAX_BACKOFF_NANOS / 4);
        retryAfterBackoff();
      }
      default -> {
        if (!isRelayed) {
          caller.leaderHints.put(groupId, nodeId);
        }
        finish(reply, address);
      }
    }
  }

  private void forgetHint(long nodeId) {
    caller.leaderHints.remove(groupId, nodeId);
  }

  private void retryAfterBackoff() {
    if (backoffNanos > MAX_BACKOFF_NANOS / 4) {
      caller.synchronizer.refresh(null);
    }
    caller.scheduler.schedule(
        caller.scheduler.getRandom().nextLong(backoffNanos / 2, backoffNanos), this::attempt);
    backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
  }

  private void finish(Message reply, @Nullable String address) {
    onDone.accept(new GroupCaller.Outcome(reply, address, hasUnansweredAttempt));
  }
}
