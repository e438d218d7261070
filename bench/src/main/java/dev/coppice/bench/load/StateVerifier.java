package dev.coppice.bench.load;

import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.oracle.WriteHistory;
import dev.coppice.bench.workload.WrittenIds;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;

/** Reads the written ids that one generator owns, before and after a run. */
final class StateVerifier {
  private static final int MAX_IN_FLIGHT_COUNT = 2_000;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long RETRY_DELAY_NANOS = RunClock.NANOS_PER_SECOND;

  /** The ids whose state is impossible, and the number that could not be read. */
  record Result(List<String> lostWrites, int unverifiedCount) {}

  private final PointService service;
  private final WrittenIds writtenIds;
  private final long[] ownedIds;

  StateVerifier(PointService service, WrittenIds writtenIds, Generator generator) {
    this.service = service;
    this.writtenIds = writtenIds;
    ownedIds = writtenIds.streamIds().filter(generator::ownsId).toArray();
  }

  /** Gives each id its state in the base, and returns the number of ids that had another. */
  int restoreBaseState() {
    var restoredCount = new AtomicInteger();
    int failedCount =
        sendRequests(
            id ->
                service
                    .get(id)
                    .thenCompose(
                        actual -> {
                          float[] expected = writtenIds.getBaseState(id).readVector();
                          return Arrays.equals(actual.orElse(null), expected)
                              ? CompletableFuture.completedFuture(0)
                              : service
                                  .write(id, expected)
                                  .thenApply(_ -> restoredCount.incrementAndGet());
                        }));
    if (failedCount > 0) {
      throw new IllegalStateException(
          "%d of %d written ids could not be set to their state in the base"
              .formatted(failedCount, ownedIds.length));
    }
    return restoredCount.get();
  }

  /** Compares the state of each id with {@code history}, whose writes have all completed. */
  Result verifyWrites(WriteHistory history) {
    Queue<String> lostWrites = new ConcurrentLinkedQueue<>();
    long nowNanos = RunClock.getNanos();
    int failedCount =
        sendRequests(
            id ->
                service
                    .get(id)
                    .thenAccept(
                        actual -> {
                          if (!history.isPossibleState(
                              id, actual.orElse(null), nowNanos, nowNanos)) {
                            lostWrites.add(
                                "lost write: id=%s is %s, which is not its last acknowledged state"
                                    .formatted(
                                        Long.toUnsignedString(id),
                                        actual.isPresent() ? "present with a vector" : "absent"));
                          }
                        }));
    return new Result(List.copyOf(lostWrites), failedCount);
  }

  /** Sends a request for each id, with retries, and returns the number of ids that still fail. */
  private int sendRequests(LongFunction<CompletableFuture<?>> sendRequest) {
    long[] remainingIds = ownedIds;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && remainingIds.length > 0; attempt++) {
      RunClock.sleepUntil(RunClock.getNanos() + attempt * RETRY_DELAY_NANOS);
      var permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
      Queue<Long> failedIds = new ConcurrentLinkedQueue<>();
      var consecutiveFailureCount = new AtomicInteger();
      for (long id : remainingIds) {
        // An unreachable cluster must not cost one timeout per window of requests.
        if (consecutiveFailureCount.get() >= MAX_IN_FLIGHT_COUNT) {
          failedIds.add(id);
          continue;
        }
        permits.acquireUninterruptibly();
        var _ =
            sendRequest
                .apply(id)
                .whenComplete(
                    (_, failure) -> {
                      consecutiveFailureCount.updateAndGet(
                          count -> failure == null ? 0 : count + 1);
                      if (failure != null) {
                        failedIds.add(id);
                      }
                      permits.release();
                    });
      }
      permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
      remainingIds = failedIds.stream().mapToLong(Long::longValue).toArray();
    }
    return remainingIds.length;
  }
}
