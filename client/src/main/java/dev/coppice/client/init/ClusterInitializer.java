package dev.coppice.client.init;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.ClientOptions;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.AdminMessage.InitReply;
import dev.coppice.protocol.message.AdminMessage.InitRequest;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Has the first seed found a cluster, unless a node has one. It is safe to repeat, and to run
 * concurrently.
 *
 * <p>Each round asks the given nodes, and the seeds that those name. If all are empty and have the
 * same first seed, that node gets the request to found. It checks its seeds itself, and acts at
 * once or not at all, so no permission outlasts a request.
 */
public final class ClusterInitializer {
  /** {@code isCreated} is false if the cluster is known to have been founded by anything else. */
  public record Result(long clusterId, boolean isCreated) {}

  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Makes a call wait for all of its timeout, because a node that starts answers slowly. */
  private static final int FAILURE_COUNT = 8;

  private final Rpc rpc;
  private final List<String> addresses;
  private final long deadlineNanos;
  private final CompletableFuture<Result> future = new CompletableFuture<>();
  private boolean mayHaveCreatedCluster;

  private ClusterInitializer(Rpc rpc, List<String> addresses, Duration timeout) {
    this.rpc = rpc;
    this.addresses = addresses;
    deadlineNanos = rpc.getScheduler().nanoTime() + timeout.toNanos();
  }

  /**
   * Blocks until the nodes of {@code options} have a cluster.
   *
   * @throws java.util.concurrent.CompletionException with a {@link CoppiceException} as its cause
   */
  public static Result initializeCluster(ClientOptions options) {
    var loopFailure = new CompletableFuture<Result>();
    try (var loop = new EventLoop("coppice-init", loopFailure::completeExceptionally);
        var transport =
            new NettyTransport(
                loop, MessageCodec.of(List.of(ClientMessage.class)), options.security())) {
      return loop.call(() -> start(loop, transport, options.seeds(), options.timeout()))
          .applyToEither(loopFailure, Function.identity())
          .join();
    }
  }

  /** The same without blocking. Call it on the scheduler's thread. */
  public static CompletableFuture<Result> start(
      Scheduler scheduler, Transport transport, List<String> addresses, Duration timeout) {
    var initializer =
        new ClusterInitializer(new Rpc(scheduler, transport, null), addresses, timeout);
    initializer.startRound();
    return initializer.future;
  }

  private void startRound() {
    var round = new Round();
    addresses.forEach(round::askNode);
  }

  private void callNode(String address, InitRequest request, Consumer<Message> onReply) {
    rpc.call(address, request, CALL_TIMEOUT_NANOS, FAILURE_COUNT, onReply);
  }

  private void requestFounding(String founderAddress) {
    callNode(
        founderAddress,
        new InitRequest(/* isDryRun= */ false),
        reply -> {
          if (reply instanceof InitReply init && init.clusterId() != 0) {
            future.complete(new Result(init.clusterId(), mayHaveCreatedCluster));
          } else if (reply instanceof InitReply init && !init.obstacle().isEmpty()) {
            retryOrFail(
                "the first seed %s cannot create it: %s"
                    .formatted(founderAddress, init.obstacle()));
          } else {
            mayHaveCreatedCluster = true;
            retryOrFail("the first seed %s has not stored it yet".formatted(founderAddress));
          }
        });
  }

  private void retryOrFail(String reason) {
    if (rpc.getScheduler().nanoTime() < deadlineNanos) {
      rpc.getScheduler().schedule(RETRY_DELAY_NANOS, this::startRound);
    } else {
      fail(
          ErrorCode.UNAVAILABLE,
          "%s: %s. It is safe to run init again"
              .formatted(
                  mayHaveCreatedCluster
                      ? "a cluster may have been created"
                      : "no cluster was created",
                  reason));
    }
  }

  private void fail(ErrorCode code, String message) {
    future.completeExceptionally(new CoppiceException(code, message));
  }

  /** The answers to one dry run. */
  private final class Round {
    private final Set<String> askedAddresses = new HashSet<>();
    private final Map<String, InitReply> repliesByAddress = new TreeMap<>();
    private final Map<String, String> problemsByAddress = new TreeMap<>();

    void askNode(String address) {
      if (askedAddresses.add(address)) {
        callNode(
            address, new InitRequest(/* isDryRun= */ true), reply -> recordReply(address, reply));
      }
    }

    private void recordReply(String address, Message reply) {
      ErrorReply error = reply instanceof ErrorReply refusal ? refusal : rpc.getLastRejection();
      if (reply instanceof InitReply init) {
        repliesByAddress.put(address, init);
        init.seeds().forEach(this::askNode);
      } else if (error == null) {
        problemsByAddress.put(address, "it refuses the connection or sends no reply");
      } else if (error.code() == ErrorCode.UNAVAILABLE || error.code() == ErrorCode.OVERLOADED) {
        problemsByAddress.put(address, error.message());
      } else if (error.code() == ErrorCode.INVALID_ARGUMENT && reply instanceof ErrorReply) {
        fail(
            error.code(),
            ("%s runs a release before 0.7.0, which has no `init --seeds`; upgrade it, or use the"
                    + " `init --data-dir` of its release")
                .formatted(address));
      } else {
        fail(error.code(), "%s: %s".formatted(address, error.message()));
      }
      if (repliesByAddress.size() + problemsByAddress.size() == askedAddresses.size()) {
        evaluateReplies();
      }
    }

    private void evaluateReplies() {
      var clusterIds = new TreeMap<String, Long>();
      repliesByAddress.forEach((address, reply) -> clusterIds.put(address, reply.clusterId()));
      clusterIds.values().removeIf(clusterId -> clusterId == 0);
      if (Set.copyOf(clusterIds.values()).size() > 1) {
        fail(
            ErrorCode.INVALID_ARGUMENT,
            "the nodes belong to different clusters (%s); correct --seeds"
                .formatted(formatByAddress(clusterIds, Ids::formatClusterId)));
      } else if (!clusterIds.isEmpty()) {
        future.complete(new Result(clusterIds.firstEntry().getValue(), mayHaveCreatedCluster));
      } else if (!problemsByAddress.isEmpty()) {
        retryOrFail(
            "every seed must answer that it is empty (%s). Start them, and run init where it reaches them"
                .formatted(formatByAddress(problemsByAddress, Function.identity())));
      } else if (repliesByAddress.values().stream().map(this::findFounderId).distinct().count()
          > 1) {
        fail(
            ErrorCode.INVALID_ARGUMENT,
            ("the nodes have different first seeds (%s), and would create several clusters; start"
                    + " them with the same --seeds in the same order")
                .formatted(formatByAddress(repliesByAddress, reply -> reply.seeds().getFirst())));
      } else {
        requestFounding(repliesByAddress.values().iterator().next().seeds().getFirst());
      }
    }

    /** Compares by node id, because a node can have several names. */
    private long findFounderId(InitReply reply) {
      return requireNonNull(repliesByAddress.get(reply.seeds().getFirst())).nodeId();
    }
  }

  private static <T> String formatByAddress(Map<String, T> values, Function<T, String> format) {
    return String.join(
        "; ",
        values.entrySet().stream()
            .map(entry -> entry.getKey() + ": " + format.apply(entry.getValue()))
            .toList());
  }
}
