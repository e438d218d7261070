package dev.coppice.server.replica.disk;

import dev.coppice.server.storage.WriteAheadLog;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the node's disk is stalled: it hangs, fails, is full or is too slow, so that the
 * node cannot store entries although it answers its peers. Durations are counted in ticks, so that
 * a pause of the process is no stall.
 */
public final class DiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);

  /** Five seconds of the node's ticks. */
  static final int TIMEOUT_TICK_COUNT = 10;

  private final WriteAheadLog wal;
  private final BooleanSupplier isAnyBufferFull;
  private final LongSupplier getFlushCount;

  /** The last sequence at the tick from which {@code logTickCount} counts. */
  private long awaitedSequence;

  private int logTickCount;
  private boolean isLogSlow;
  private long flushCount;
  private int flushTickCount;
  private boolean isStalled;

  public DiskMonitor(
      WriteAheadLog wal, BooleanSupplier isAnyBufferFull, LongSupplier getFlushCount) {
    this.wal = wal;
    this.isAnyBufferFull = isAnyBufferFull;
    this.getFlushCount = getFlushCount;
  }

  public boolean isStalled() {
    return isStalled;
  }

  public boolean isLogSlow() {
    return isLogSlow;
  }

  public void tick() {
    measureLog();
    measureFlushes();
    boolean isNowStalled = isLogSlow || flushTickCount >= TIMEOUT_TICK_COUNT;
    if (isNowStalled && !isStalled) {
      LOGGER.error(
          "The disk is stalled: {} has not completed in 5 s. The node gives up its leaderships"
              + " and votes.",
          isLogSlow ? "a write of the log" : "the flush of a full write buffer");
    } else if (isStalled && !isNowStalled) {
      LOGGER.info("The disk is no longer stalled");
    }
    isStalled = isNowStalled;
  }

  /** A slow log stays so until it has no backlog, or completes one in time. */
  private void measureLog() {
    if (wal.getDurableSequence() < awaitedSequence) {
      isLogSlow |= ++logTickCount >= TIMEOUT_TICK_COUNT;
      return;
    }
    isLogSlow &= logTickCount >= TIMEOUT_TICK_COUNT && wal.getPendingBytes() > 0;
    awaitedSequence = wal.getLastSequence();
    logTickCount = 0;
  }

  private void measureFlushes() {
    boolean hasFlushed = getFlushCount.getAsLong() != flushCount;
    flushCount = getFlushCount.getAsLong();
    flushTickCount = !hasFlushed && isAnyBufferFull.getAsBoolean() ? flushTickCount + 1 : 0;
  }
}
