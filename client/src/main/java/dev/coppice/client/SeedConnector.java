package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.MapPage;
import dev.coppice.protocol.message.ClientMessage.MapPageRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tries the seeds in turn, from a random one, until one sends the first page of the cluster map.
 */
final class SeedConnector {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final List<String> seeds;
  private final long deadlineNanos;
  private final int firstSeedIndex;
  private final CompletableFuture<ClusterMap> future = new CompletableFuture<>();
  private int attemptCount;

  SeedConnector(Rpc rpc, List<String> seeds, long timeoutNanos) {
    this.rpc = rpc;
    this.seeds = seeds;
    scheduler = rpc.getScheduler();
    deadlineNanos = scheduler.nanoTime() + timeoutNanos;
    firstSeedIndex = scheduler.getRandom().nextInt(seeds.size());
  }

  CompletableFuture<ClusterMap> fetchMap() {
    attempt();
    return future;
  }

  private void attempt() {
    String seed = seeds.get((firstSeedIndex + attemptCount) % seeds.size());
    int roundCount = attemptCount++ / seeds.size();
    rpc.call(
        seed,
        MapPageRequest.FIRST,
        deadlineNanos - scheduler.nanoTime(),
        2 * roundCount,
        this::handleReply);
  }

  private void handleReply(Message reply) {
    ErrorReply rejection = rpc.getLastRejection();
    if (reply instanceof MapPage page) {
      future.complete(ClusterMap.create(page));
    } else if (rejection != null) {
      future.completeExceptionally(rejection.toException());
    } else if (scheduler.nanoTime() >= deadlineNanos) {
      String cause =
          reply instanceof ErrorReply error
              ? error.message()
              : "the last one tried refused the connection or sent no reply";
      future.completeExceptionally(
          new CoppiceException(
              ErrorCode.UNAVAILABLE, "no node of seeds=" + seeds + " is serving: " + cause));
    } else {
      scheduler.schedule(attemptCount % seeds.size() == 0 ? RETRY_DELAY_NANOS : 0, this::attempt);
    }
  }
}
