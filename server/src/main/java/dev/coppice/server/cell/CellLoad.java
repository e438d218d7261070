package dev.coppice.server.cell;

import dev.coppice.geometry.partition.CellSample;
import dev.coppice.geometry.partition.QueryBall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The work that one replica of a cell has been offered. It is local and affects no answer. */
public final class CellLoad {
  private static final int SAMPLE_CAPACITY = CellSample.MAX_QUERY_COUNT;
  private static final int SAMPLE_INTERVAL = 4;
  private static final double COST_SMOOTHING = 0.05;
  private static final double INITIAL_SCAN_NANOS = 100_000;

  /**
   * One scan that was slowed by compilation or preemption moves the estimate by at most this
   * factor.
   */
  private static final double MAX_COST_RATIO = 4;

  private final Deque<QueryBall> querySample = new ArrayDeque<>();
  private double meanScanNanos = INITIAL_SCAN_NANOS;
  private long completedScanCount;
  private long offeredScanCount;
  private long writeCount;

  /** Counts a scan that was asked for, whether or not it is then shed. */
  public void recordOfferedScans(int scanCount) {
    offeredScanCount += scanCount;
  }

  public void recordCompletedScan(
      double scanNanos, float[] query, double squaredRadius, boolean isUseful) {
    meanScanNanos +=
        COST_SMOOTHING * (Math.min(scanNanos, MAX_COST_RATIO * meanScanNanos) - meanScanNanos);
    if ((querySample.size() < SAMPLE_CAPACITY || completedScanCount++ % SAMPLE_INTERVAL == 0)
        && Double.isFinite(squaredRadius)) {
      if (querySample.size() == SAMPLE_CAPACITY) {
        querySample.remove();
      }
      querySample.add(new QueryBall(query, Math.sqrt(squaredRadius), isUseful));
    }
  }

  void recordWrites(int changeCount) {
    writeCount += changeCount;
  }

  /** Forgets the sampled queries, which say nothing about a cell whose leaves have changed. */
  void clearSample() {
    querySample.clear();
  }

  public double getMeanScanNanos() {
    return meanScanNanos;
  }

  public long getOfferedScanCount() {
    return offeredScanCount;
  }

  public long getWriteCount() {
    return writeCount;
  }

  public List<QueryBall> getQuerySample() {
    return List.copyOf(querySample);
  }

  /** Returns the share of the sampled scans that found no neighbor; 0 until the sample is full. */
  public double getVainScanShare() {
    return querySample.size() < SAMPLE_CAPACITY
        ? 0
        : querySample.stream().filter(ball -> !ball.isUseful()).count() / (double) SAMPLE_CAPACITY;
  }
}
