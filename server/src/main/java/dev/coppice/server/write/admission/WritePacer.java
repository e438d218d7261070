package dev.coppice.server.write.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.runtime.ClockTick;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.LongSupplier;

/**
 * Trades write latency for CPU time while a node serves queries.
 *
 * <p>Much of the cost of a small write is in its messages and syncs, which any number of writes to
 * any groups can share. A node with many scans therefore starts small writes only at a {@link
 * ClockTick}. Once CPU time is scarce, it uses every second tick, and syncs its WAL on a tick too.
 * Any other node starts both at once.
 *
 * <p>Under a burst of writes, each tick needs an entry in every ID shard, and a probe and a write
 * from each shard to the written cell. The node then uses longer ticks, and its cells take the
 * calls of all shards together.
 */
public final class WritePacer implements WriteQueue.Ticks {
  /** The period on a busy node. It leaves half of a write latency of 50 ms to the three commits. */
  public static final long WRITE_PERIOD_MILLIS = 24;

  /** The period on a busy node during a burst, in which a write may take 100 ms. */
  static final long BURST_PERIOD_MILLIS = 36;

  /** Several periods, and long enough for a change of the write rate to show in the load. */
  public static final long SAMPLING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** About the time of one commit on busy nodes, so that one sync covers a step of all writes. */
  private static final long SYNC_PERIOD_MILLIS = 4;

  /** The calls that the ID shards send to a cell on one tick arrive within about this time. */
  private static final long CELL_CALL_PERIOD_MILLIS = 2;

  /** The small writes per second from which a node has a burst. */
  private static final double MIN_BURST_WRITE_RATE = 200;

  /** Above this rate a tick's writes amortize its messages, and a longer one limits throughput. */
  private static final double MAX_BURST_WRITE_RATE = 2000;

  /** The probes and writes per second from which the cells of a node take them on a tick. */
  private static final double MIN_BURST_CALL_RATE = 400;

  /** The cores that scans must use before the CPU time of writes matters. */
  private static final double MIN_SCAN_CORES = 0.05;

  /** Of the owner thread or of all cores, whichever is higher. */
  private static final double MIN_BUSY_UTILIZATION = 0.55;

  private enum Load {
    IDLE,
    MODERATE,
    BUSY
  }

  private final Scheduler scheduler;
  private final LongSupplier scanClock;
  private final LongSupplier loopClock;
  private final LongSupplier processClock;
  private final int coreCount;
  private final ClockTick shortTick;
  private final ClockTick longTick;
  private final ClockTick burstTick;
  private final ClockTick syncTick;
  private final ClockTick cellCallTick;
  private long sampleStartNanos;
  private long startScanNanos;
  private long startLoopNanos;
  private long startProcessNanos;
  private Load load = Load.IDLE;
  private long lastWriteNanos;
  private int sampledWriteCount;
  private int sampledCallCount;
  private boolean hasWriteBurst;
  private boolean hasCallBurst;

  public WritePacer(NodeContext context) {
    this(
        context.scheduler(),
        () -> context.counters().get(Counter.SCAN_NANOS),
        context.workers()::getLoopBusyNanos,
        context.workers()::getProcessCpuNanos,
        context.workers().getCoreCount());
  }

  /**
   * Creates a pacer.
   *
   * @param scanClock returns the total time of the node's scans
   * @param loopClock returns the total time in which the owner thread was busy
   * @param processClock returns the CPU time of all threads
   */
  WritePacer(
      Scheduler scheduler,
      LongSupplier scanClock,
      LongSupplier loopClock,
      LongSupplier processClock,
      int coreCount) {
    this.processClock = processClock;
    this.scheduler = scheduler;
    this.scanClock = scanClock;
    this.loopClock = loopClock;
    this.coreCount = coreCount;
    shortTick = new ClockTick(scheduler, WRITE_PERIOD_MILLIS / 2);
    longTick = new ClockTick(scheduler, WRITE_PERIOD_MILLIS);
    burstTick = new ClockTick(scheduler, BURST_PERIOD_MILLIS);
    syncTick = new ClockTick(scheduler, SYNC_PERIOD_MILLIS);
    cellCallTick = new ClockTick(scheduler, CELL_CALL_PERIOD_MILLIS);
    sampleStartNanos = scheduler.nanoTime();
  }

  /** An isolated write does not wait, nor one whose timeout is less than a sampling interval. */
  @Override
  public boolean shouldWaitForTick(int timeoutMillis) {
    long gapNanos = scheduler.nanoTime() - lastWriteNanos;
    lastWriteNanos += gapNanos;
    sampledWriteCount++;
    return sampleLoad() != Load.IDLE
        && gapNanos < SAMPLING_INTERVAL_NANOS
        && MILLISECONDS.toNanos(timeoutMillis) >= SAMPLING_INTERVAL_NANOS;
  }

  @Override
  public void scheduleWrites(Runnable startWrites) {
    if (sampleLoad() == Load.BUSY) {
      (hasWriteBurst ? burstTick : longTick).add(startWrites);
    } else {
      (hasWriteBurst ? longTick : shortTick).add(startWrites);
    }
  }

  /**
   * Runs {@code handleCall}, which passes a probe or a write to a cell's leader, at once or on a
   * tick. The calls of one tick share a round of confirmations and a log entry.
   */
  public void scheduleCellCall(Runnable handleCall) {
    sampledCallCount++;
    if (sampleLoad() != Load.IDLE && hasCallBurst) {
      cellCallTick.add(handleCall);
    } else {
      handleCall.run();
    }
  }

  /** Starts a commit of the WAL at the end of the turn, or at the next sync tick. */
  public void scheduleCommit(Runnable commit) {
    if (sampleLoad() == Load.BUSY) {
      syncTick.add(commit);
    } else {
      scheduler.defer(commit);
    }
  }

  private Load sampleLoad() {
    long elapsedNanos = scheduler.nanoTime() - sampleStartNanos;
    if (elapsedNanos >= SAMPLING_INTERVAL_NANOS) {
      long scanNanos = scanClock.getAsLong() - startScanNanos;
      long loopNanos = loopClock.getAsLong() - startLoopNanos;
      long processNanos = processClock.getAsLong() - startProcessNanos;
      if (scanNanos < MIN_SCAN_CORES * elapsedNanos) {
        load = Load.IDLE;
      } else {
        boolean isBusy =
            Math.max(loopNanos, Math.max(scanNanos, processNanos) / coreCount)
                >= MIN_BUSY_UTILIZATION * elapsedNanos;
        load = isBusy ? Load.BUSY : Load.MODERATE;
      }
      double writeRate = 1e9 * sampledWriteCount / elapsedNanos;
      hasWriteBurst = writeRate >= MIN_BURST_WRITE_RATE && writeRate < MAX_BURST_WRITE_RATE;
      hasCallBurst = 1e9 * sampledCallCount / elapsedNanos >= MIN_BURST_CALL_RATE;
      sampledWriteCount = 0;
      sampledCallCount = 0;
      sampleStartNanos += elapsedNanos;
      startScanNanos += scanNanos;
      startLoopNanos += loopNanos;
      startProcessNanos += processNanos;
    }
    return load;
  }
}
