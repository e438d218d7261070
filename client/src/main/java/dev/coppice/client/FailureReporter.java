package dev.coppice.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.write.WrongTargetException;
import dev.coppice.protocol.message.AdminMessage.FailureReport;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node how many requests have failed for their callers. Nodes cannot count those: they see
 * attempts, of which many are retried and some never arrive.
 */
final class FailureReporter {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The other errors are the caller's own. */
  private static final Set<ErrorCode> COUNTED_CODES =
      EnumSet.of(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.DEADLINE_EXCEEDED,
          ErrorCode.OUTCOME_UNKNOWN);

  private final Rpc rpc;

  private final MapSynchronizer synchronizer;
  private final Scheduler scheduler;

  /** While it is positive, a report is scheduled or in flight. */
  private long unreportedCount;

  private long firstFailureNanos;

  FailureReporter(Rpc rpc, MapSynchronizer synchronizer) {
    this.rpc = rpc;

    this.synchronizer = synchronizer;
    scheduler = rpc.getScheduler();
  }

  /** Returns {@code request}, and counts its failure. */
  <T extends @Nullable Object> CompletableFuture<T> observeRequest(CompletableFuture<T> request) {
    var _ = request.whenComplete((_, failure) -> recordOutcome(failure));
    return request;
  }

  private void recordOutcome(@Nullable Throwable failure) {
    if (failure != null
        && CoppiceException.unwrapFailure(failure) instanceof CoppiceException exception
        && COUNTED_CODES.contains(exception.getCode())
        // A stale token is the first step of an HTTP write, which its caller repeats.
        && !(exception instanceof WriteException write && write.isStale())
        && !(exception instanceof WrongTargetException)
        && unreportedCount++ == 0) {
      firstFailureNanos = scheduler.nanoTime();
      scheduler.schedule(INTERVAL_NANOS, this::sendReport);
    }
  }

  private void sendReport() {
    long sendNanos = scheduler.nanoTime();
    long count = Math.min(unreportedCount, Integer.MAX_VALUE);
    rpc.call(
        synchronizer.chooseAnyAddress(),
        new FailureReport(count, NANOSECONDS.toMillis(sendNanos - firstFailureNanos) / 2),
        INTERVAL_NANOS,
        reply -> {
          if (reply instanceof OkReply) {
            unreportedCount -= count;
            firstFailureNanos = sendNanos;
          }
          if (unreportedCount > 0) {
            scheduler.schedule(INTERVAL_NANOS, this::sendReport);
          }
        });
  }
}
