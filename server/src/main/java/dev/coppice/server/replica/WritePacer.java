package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.WriteRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.message.NodeMessage.CellWrite;
import java.util.function.LongSupplier;

/**
 * Trades write latency for CPU time while a node serves queries.
 *
 * <p>Nearly all the cost of a small write is in its messages and syncs, which any number of writes
 * to any groups can share. A node with many scans and many writes therefore starts small writes
 * only at a {@link ClockTick}. Any other node starts them at once. See journal/write-ticks.md.
 */
final class WritePacer {
  /** The period at which the writes of clients start. */
  static final long WRITE_TICK_MILLIS = 24;

  /** The period at which the steps of those writes start in the cells. */
  static final long STEP_TICK_MILLIS = 4;

  /** The cores that scans must use before the CPU time of writes matters. */
  private static final double MIN_SCAN_CORES = 0.05;

  /** Below one request per tick, there is nothing to combine. */
  private static final double MIN_REQUESTS_PER_SECOND = 1e3 / WRITE_TICK_MILLIS;

  /** A request with more rows amortizes its own messages. */
  private static final int MAX_PACED_ROW_COUNT = 64;

  /** Bounds the memory of the waiting requests. A batch of this size gains nothing from more. */
  private static final int MAX_WAITING_COUNT = 1024;

  /** A request with a shorter timeout cannot afford the wait. */
  private static final long MIN_PACED_TIMEOUT_MILLIS = 10 * WRITE_TICK_MILLIS;

  private static final long MEASUREMENT_NANOS = MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final ClockTick writeTick;
  private final ClockTick stepTick;
  private final LongSupplier scanClock;
  private long measurementStartNanos;
  private long startScanNanos;
  private int requestCount;
  private int waitingCount;
  private boolean isPacing;

  /**
   * Creates a pacer. {@code scanClock} returns the total time of the node's scans, in nanoseconds.
   */
  WritePacer(Scheduler scheduler, ClockTick writeTick, LongSupplier scanClock) {
    this.scheduler = scheduler;
    this.writeTick = writeTick;
    this.scanClock = scanClock;
    stepTick = new ClockTick(scheduler, STEP_TICK_MILLIS);
    measurementStartNanos = scheduler.nanoTime();
  }

  /** Runs {@code handler}, which handles {@code request}, now or at a tick. */
  void pace(Message request, Runnable handler) {
    switch (request) {
      case WriteRequest write when write.timeoutMillis() >= MIN_PACED_TIMEOUT_MILLIS ->
          pace(writeTick, write.ids().length, handler);
      case CellWrite write -> pace(stepTick, write.changes().getCount(), handler);
      default -> handler.run();
    }
  }

  private void pace(ClockTick tick, int rowCount, Runnable handler) {
    recordRequest();
    if (!isPacing || rowCount > MAX_PACED_ROW_COUNT || waitingCount == MAX_WAITING_COUNT) {
      handler.run();
      return;
    }
    waitingCount++;
    tick.add(
        () -> {
          waitingCount--;
          handler.run();
        });
  }

  private void recordRequest() {
    requestCount++;
    long elapsedNanos = scheduler.nanoTime() - measurementStartNanos;
    if (elapsedNanos >= MEASUREMENT_NANOS) {
      double seconds = (double) elapsedNanos / SECONDS.toNanos(1);
      long scanNanos = scanClock.getAsLong();
      isPacing =
          scanNanos - startScanNanos >= MIN_SCAN_CORES * elapsedNanos
              && requestCount >= MIN_REQUESTS_PER_SECOND * seconds;
      measurementStartNanos += elapsedNanos;
      startScanNanos = scanNanos;
      requestCount = 0;
    }
  }
}
