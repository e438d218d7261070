package dev.coppice.client.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.map.SeedVote;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tries the seeds in turn, from a random one, until one sends the first page of the cluster map.
 */
public final class SeedConnector {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final String ADVICE = "; correct the seeds, or give the cluster id";

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final List<String> seeds;
  private final long deadlineNanos;
  private final int firstSeedIndex;
  private final CompletableFuture<ClusterMap> future = new CompletableFuture<>();
  private final long clusterId;
  private @Nullable SeedVote vote;
  private @Nullable String missingMajority;
  private int attemptCount;
  private @Nullable ErrorReply rejection;

  /** {@code clusterId} 0 selects the cluster of the seeds; see {@link SeedVote}. */
  public SeedConnector(Rpc rpc, List<String> seeds, long timeoutNanos, long clusterId) {
    this.clusterId = clusterId;
    this.rpc = rpc;
    this.seeds = seeds;
    scheduler = rpc.getScheduler();
    deadlineNanos = scheduler.nanoTime() + timeoutNanos;
    firstSeedIndex = scheduler.getRandom().nextInt(seeds.size());
  }

  public CompletableFuture<ClusterMap> fetchMap() {
    startRound();
    return future;
  }

  private void startRound() {
    rejection = null;
    if (clusterId != 0 || seeds.size() == 1) {
      startAttempt();
      return;
    }
    long timeoutNanos =
        Math.min(SeedVote.TIMEOUT_NANOS, (deadlineNanos - scheduler.nanoTime()) / 2);
    SeedVote.askSeeds(
        rpc,
        seeds,
        timeoutNanos,
        newVote -> {
          vote = newVote;
          startAttempt();
        });
  }

  private void startAttempt() {
    rpc.setClusterId(clusterId);
    String seed = seeds.get((firstSeedIndex + attemptCount) % seeds.size());
    int roundCount = attemptCount++ / seeds.size();
    rpc.call(
        seed,
        MapPageRequest.FIRST,
        deadlineNanos - scheduler.nanoTime(),
        2 * roundCount,
        reply -> {
          SeedVote currentVote = vote;
          if (currentVote != null) {
            currentVote.runWhenComplete(() -> checkVote(currentVote, seed, reply));
          } else if (reply instanceof MapPage page) {
            future.complete(ClusterMap.create(page));
          } else {
            retryOrFail(reply);
          }
        });
  }

  private void checkVote(SeedVote completeVote, String seed, Message reply) {
    ClusterMap map = reply instanceof MapPage page ? ClusterMap.create(page) : null;
    if (map != null) {
      completeVote.recordAnswer(seed, map.getClusterId());
      missingMajority = completeVote.describeMissingMajority(map);
    }
    String disagreement = completeVote.describeDisagreement();
    if (disagreement != null) {
      future.completeExceptionally(
          new CoppiceException(ErrorCode.INVALID_ARGUMENT, disagreement + ADVICE));
    } else if (map != null && missingMajority == null) {
      future.complete(map);
    } else {
      retryOrFail(reply);
    }
  }

  private void retryOrFail(Message reply) {
    if (rpc.getLastRejection() != null) {
      rejection = rpc.getLastRejection();
    }
    boolean isRoundComplete = attemptCount % seeds.size() == 0;
    boolean isExpired = scheduler.nanoTime() >= deadlineNanos;
    if (isExpired && missingMajority != null) {
      future.completeExceptionally(
          new CoppiceException(ErrorCode.UNAVAILABLE, missingMajority + ADVICE));
    } else if (rejection != null
        && (isExpired || (isRoundComplete && rejection.code() != ErrorCode.UNAVAILABLE))) {
      future.completeExceptionally(rejection.toException());
    } else if (isExpired) {
      String cause =
          reply instanceof ErrorReply error
              ? error.message()
              : "the last one tried refused the connection or sent no reply";
      future.completeExceptionally(
          new CoppiceException(
              ErrorCode.UNAVAILABLE, "no node of seeds=" + seeds + " is serving: " + cause));
    } else if (isRoundComplete) {
      scheduler.schedule(RETRY_DELAY_NANOS, this::startRound);
    } else {
      scheduler.schedule(0, this::startAttempt);
    }
  }
}
