package dev.coppice.bench.load;

import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.bench.report.Measurement;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.message.CoppiceException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Sends the writes whose ids this generator owns, evenly spaced. A write waits for the previous
 * write to its id, and that wait counts as latency.
 */
final class WriteSender {
  /** Bounds the memory of an overloaded run. Further writes are delayed, never dropped. */
  private static final int MAX_IN_FLIGHT_COUNT = 50_000;

  private final PointService service;
  private final Generator generator;
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
  private final Map<Long, CompletableFuture<Outcome>> lastWrites = new ConcurrentHashMap<>();

  WriteSender(PointService service, Generator generator) {
    this.service = service;
    this.generator = generator;
  }

  void sendWrites(Interval interval, long startNanos, Measurement measurement) {
    for (long row = 0; row < interval.writes().count(); row++) {
      Mutation mutation = interval.writes().getMutation(row);
      if (generator.ownsId(mutation.id())) {
        long scheduledNanos = startNanos + RunClock.toNanos(row / interval.writeRate());
        RunClock.sleepUntil(scheduledNanos);
        permits.acquireUninterruptibly();
        enqueueWrite(interval, row, mutation, scheduledNanos, measurement);
      }
    }
  }

  /** Returns when every write has completed. */
  void awaitReplies() {
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
    permits.release(MAX_IN_FLIGHT_COUNT);
  }

  private void enqueueWrite(
      Interval interval,
      long row,
      Mutation mutation,
      long scheduledNanos,
      Measurement measurement) {
    CompletableFuture<Outcome> previous = lastWrites.get(mutation.id());
    CompletableFuture<Outcome> write =
        previous == null
            ? sendWrite(interval, row, mutation, scheduledNanos, measurement)
            : previous.thenCompose(
                _ -> sendWrite(interval, row, mutation, scheduledNanos, measurement));
    var _ = lastWrites.put(mutation.id(), write);
    var _ =
        write.whenComplete(
            (_, _) -> {
              lastWrites.remove(mutation.id(), write);
              permits.release();
            });
  }

  private CompletableFuture<Outcome> sendWrite(
      Interval interval,
      long row,
      Mutation mutation,
      long scheduledNanos,
      Measurement measurement) {
    float[] vector = mutation.readVector();
    int second = (int) (row / interval.writeRate());
    long sentNanos = RunClock.getNanos();
    return service
        .write(mutation.id(), vector)
        .handle(
            (_, failure) -> {
              long nowNanos = RunClock.getNanos();
              Outcome outcome = Outcome.ACKNOWLEDGED;
              if (failure == null) {
                measurement.recordWrite(second, nowNanos - scheduledNanos);
              } else {
                measurement.recordWriteError(
                    second,
                    Math.max(nowNanos - scheduledNanos, interval.timeout().toNanos()),
                    PointService.getErrorCode(failure));
                boolean isRefused =
                    CoppiceException.unwrapFailure(failure) instanceof WriteException exception
                        && exception.getRefusedIds().length > 0;
                outcome = isRefused ? Outcome.REFUSED : Outcome.UNKNOWN;
              }
              interval.listener().onWriteCompleted(row, sentNanos, nowNanos, outcome);
              return outcome;
            });
  }
}
