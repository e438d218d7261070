package dev.coppice.protocol.rpc;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.PingReply;
import dev.coppice.protocol.message.ClientMessage.PingRequest;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.runtime.Backoff;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call to a group's leader, with its retries.
 *
 * <p>A request goes only to a node that is known to be connected and responsive; others get a ping
 * first. A call to a dead group therefore ends as certainly not applied, not as unknown.
 *
 * <p>A group can be healthy while this process's links to some of its voters are cut. Every second
 * attempt for an unresponsive leader or voter therefore passes through a third node. For a write,
 * that node must have answered since the call began.
 */
final class LeaderCall {
  static final long MAX_ATTEMPT_NANOS = SECONDS.toNanos(4);

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  private final GroupCaller caller;
  private final long groupId;
  private final Supplier<Message> createRequest;
  private final long startNanos;
  private final long deadlineNanos;

  /** How long after the deadline an attempt may continue while its frames are in transit. */
  private final long transferGraceNanos;

  private final BooleanSupplier isAbandoned;
  private final boolean isWrite;
  private final UnansweredAttempts unansweredAttempts;

  /**
   * The least remaining time with which a refused request is sent again. An attempt that the
   * deadline interrupts would turn the certain refusal into an unknown outcome.
   */
  private final long minOverloadRetryNanos;

  private final Consumer<GroupCaller.Outcome> onDone;
  private final Backoff backoff = new Backoff(MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);

  /** Longer, because the overloaded leader must receive a batch of megabytes each time. */
  private final Backoff overloadBackoff = new Backoff(MAX_BACKOFF_NANOS / 4, 8 * MAX_BACKOFF_NANOS);

  private long attemptStartNanos;
  private int nextVoterIndex;
  private int noReplyCount;

  private boolean wasLastAttemptRelayed;
  private boolean hasBypassedSlowNode;

  /** The next relay: a node that has named the hinted leader, or has just answered a ping. */
  private @Nullable String hintSourceAddress;

  private @Nullable ErrorReply lastOverload;

  LeaderCall(
      GroupCaller caller,
      long groupId,
      Supplier<Message> createRequest,
      long startNanos,
      long deadlineNanos,
      long transferGraceNanos,
      BooleanSupplier isAbandoned,
      @Nullable UnansweredAttempts writeAttempts,
      Consumer<GroupCaller.Outcome> onDone) {
    this.caller = caller;
    this.groupId = groupId;
    this.createRequest = createRequest;
    this.startNanos = startNanos;
    this.deadlineNanos = deadlineNanos;
    this.transferGraceNanos = transferGraceNanos;
    this.isAbandoned = isAbandoned;
    isWrite = writeAttempts != null;
    unansweredAttempts = writeAttempts != null ? writeAttempts : new UnansweredAttempts(_ -> {});
    minOverloadRetryNanos = Math.min(MAX_ATTEMPT_NANOS, (deadlineNanos - startNanos) / 4);
    this.onDone = onDone;
  }

  void startAttempt() {
    attemptStartNanos = caller.scheduler.nanoTime();
    long remainingNanos = deadlineNanos - attemptStartNanos;
    if (caller.isRetired(groupId)) {
      finishCall(new RedirectReply(0, caller.map.getPlacement(groupId)), null);
      return;
    }
    if (isAbandoned.getAsBoolean()) {
      finishCall(GroupCaller.ABANDONED, null);
      return;
    }
    boolean isRefused = lastOverload != null && unansweredAttempts.isEmpty();
    if (remainingNanos <= 0 || (isRefused && remainingNanos < minOverloadRetryNanos)) {
      finishCall(
          lastOverload != null ? lastOverload : caller.createTimeoutError(groupId, true), null);
      return;
    }
    long hint = caller.leaderHints.get(groupId);
    boolean isHintReady = caller.isReady(hint);
    wasLastAttemptRelayed =
        !isHintReady && !wasLastAttemptRelayed && tryRelay(hint, remainingNanos);
    if (wasLastAttemptRelayed) {
      return;
    }
    long nodeId = bypassSlowNode(isHintReady ? hint : chooseReadyVoter(_ -> true));
    String address = caller.map.getAddress(nodeId);
    if (address == null) {
      retryAfterBackoff();
    } else {
      sendRequest(nodeId, address, createRequest.get(), remainingNanos);
    }
  }

  private boolean tryRelay(long hint, long remainingNanos) {
    long nodeId = chooseRelayTarget(hint);
    Message request = nodeId == 0 ? null : caller.wrapForRelay(nodeId, createRequest.get());
    if (request == null) {
      return false;
    }
    String relayAddress =
        requireNonNullElseGet(hintSourceAddress, caller.synchronizer::chooseAnyAddress);
    hintSourceAddress = null;
    if (request instanceof RelayedWrite
        && unansweredAttempts.isEmpty()
        && !hasAnswered(relayAddress)) {
      pingRelay(relayAddress, remainingNanos);
    } else {
      sendRequest(nodeId, relayAddress, request, remainingNanos);
    }
    return true;
  }

  /** Returns whether the node is responsive, and has answered since {@code startNanos}. */
  private boolean hasAnswered(String address) {
    PeerState peer = caller.rpc.getPeer(address);
    return caller.rpc.isLocal(address)
        || (peer.isConnected
            && peer.lastReceiveNanos >= startNanos
            && !peer.isUnresponsive(caller.scheduler.nanoTime()));
  }

  /** Repeats the attempt through {@code address} if that answers. A lost ping applies nothing. */
  private void pingRelay(String address, long remainingNanos) {
    caller.rpc.call(
        address,
        new PingRequest(),
        Math.min(remainingNanos, MAX_ATTEMPT_NANOS),
        reply -> {
          if (reply instanceof PingReply) {
            hintSourceAddress = address;
            wasLastAttemptRelayed = false;
            startAttempt();
          } else {
            retryAfterBackoff();
          }
        });
  }

  private void sendRequest(long nodeId, String address, Message request, long remainingNanos) {
    long idleTimeoutNanos =
        Math.min(remainingNanos, MAX_ATTEMPT_NANOS << Math.min(noReplyCount, 3));
    caller.rpc.startCall(
        address,
        request,
        remainingNanos + transferGraceNanos,
        idleTimeoutNanos,
        noReplyCount,
        reply -> handleReply(nodeId, address, reply),
        isWrite ? unansweredAttempts::handleLateReply : null);
  }

  /** Returns the hinted leader or else a random voter, provided that it is unresponsive, or 0. */
  private long chooseRelayTarget(long hint) {
    long[] voters = getVoters();
    long nodeId =
        hint != 0 || voters.length == 0
            ? hint
            : voters[caller.scheduler.getRandom().nextInt(voters.length)];
    String address = caller.map.getAddress(nodeId);
    return address != null
            && caller.rpc.getPeer(address).isUnresponsive(caller.scheduler.nanoTime())
        ? nodeId
        : 0;
  }

  /** A slow node gives its leaderships away, and would be slow to say so. Another voter knows. */
  private long bypassSlowNode(long chosenId) {
    if (hasBypassedSlowNode || !caller.shouldAvoid(chosenId)) {
      return chosenId;
    }
    hasBypassedSlowNode = true;
    long voter = chooseReadyVoter(nodeId -> !caller.shouldAvoid(nodeId));
    return voter == 0 ? chosenId : voter;
  }

  /** Returns the next voter that can take a request now and {@code isEligible}, or 0. */
  private long chooseReadyVoter(LongPredicate isEligible) {
    long[] voters = getVoters();
    for (int count = 0; count < voters.length; count++) {
      long voter = voters[nextVoterIndex++ % voters.length];
      if (caller.isReady(voter) && isEligible.test(voter)) {
        return voter;
      }
    }
    return 0;
  }

  private long[] getVoters() {
    Placement placement = caller.map.getPlacement(groupId);
    return placement == null ? new long[0] : placement.voterNodeIds();
  }

  /** Handles the reply of {@code nodeId}, which came from {@code address}: its own or a relay's. */
  private void handleReply(long nodeId, String address, Message reply) {
    switch (reply) {
      case NoReply _ -> {
        noReplyCount++;
        unansweredAttempts.addAttempt();
        forgetHint(nodeId);
        retryAfterBackoff();
      }
      case RedirectReply redirect -> {
        caller.learnRedirect(redirect, address);
        if (caller.isRetired(groupId)) {
          finishCall(redirect, address);
          return;
        }
        forgetHint(nodeId);
        if (redirect.leaderNodeId() != 0) {
          hintSourceAddress = caller.rpc.isLocal(address) ? null : address;
          caller.recordLeaderHint(groupId, redirect.leaderNodeId());
        }
        retryAfterBackoff();
      }
      case ErrorReply error when error.code() == ErrorCode.OUTCOME_UNKNOWN -> {
        unansweredAttempts.addAttempt();
        retryAfterBackoff();
      }
      case ErrorReply error when error.code() == ErrorCode.UNAVAILABLE -> {
        // The node that cannot reach a majority may be the only one that is cut off.
        forgetHint(nodeId);
        retryAfterBackoff();
      }
      case ErrorReply error when error.code() == ErrorCode.OVERLOADED -> {
        lastOverload = error;
        retryAfter(
            Math.min(
                overloadBackoff.recordFailure(caller.scheduler.getRandom()),
                Math.max(0, deadlineNanos - caller.scheduler.nanoTime())),
            0);
      }
      default -> {
        caller.recordLeaderHint(groupId, nodeId);
        finishCall(reply, address);
      }
    }
  }

  private void forgetHint(long nodeId) {
    caller.leaderHints.remove(groupId, nodeId);
  }

  /** The backoff limits the rate of attempts, so the time of a slow one counts toward it. */
  private void retryAfterBackoff() {
    retryAfter(
        backoff.recordFailure(caller.scheduler.getRandom()),
        caller.scheduler.nanoTime() - attemptStartNanos);
  }

  private void retryAfter(long delayNanos, long elapsedNanos) {
    if (delayNanos > MAX_BACKOFF_NANOS / 4) {
      caller.synchronizer.refresh(null);
    }
    caller.scheduler.schedule(Math.max(0, delayNanos - elapsedNanos), this::startAttempt);
  }

  private void finishCall(Message reply, @Nullable String address) {
    onDone.accept(
        new GroupCaller.Outcome(
            caller.explainRedirect(groupId, reply), address, !unansweredAttempts.isEmpty()));
  }
}
