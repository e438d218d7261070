package dev.coppice.server.cell;

import dev.coppice.geometry.partition.CellSample;
import dev.coppice.geometry.partition.QueryBall;
import dev.coppice.server.runtime.CacheBudget;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The work that one replica of a cell has been offered. It is local and affects no answer.
 * Thread-safe.
 */
public final class CellLoad {
  private static final int SAMPLE_CAPACITY = CellSample.MAX_QUERY_COUNT;
  private static final int SAMPLE_INTERVAL = 4;

  /**
   * After an eviction, a sample keeps its size and grows by one in this many sampled queries. On a
   * node whose samples exceed the budget, each scan would otherwise charge and evict a query.
   */
  private static final int REGROWTH_INTERVAL = 16;

  private static final int PRUNED_SCANS_PER_SCAN = 8;
  private static final double COST_SMOOTHING = 0.05;
  private static final double INITIAL_SCAN_NANOS = 100_000;

  /**
   * One scan that was slowed by compilation or preemption moves the estimate by at most this
   * factor.
   */
  private static final double MAX_COST_RATIO = 4;

  /**
   * One query of the sample. A newer query overwrites it, because each collection would otherwise
   * promote a whole sample, and the old generation would need frequent marking.
   */
  private static final class SampledQuery {
    final float[] center;
    double radius;

    SampledQuery(int dimension) {
      center = new float[dimension];
    }

    QueryBall toBall() {
      return new QueryBall(center.clone(), radius);
    }
  }

  private final CacheBudget sampleBudget;
  private final boolean samplesQueries;
  private final Deque<SampledQuery> querySample = new ArrayDeque<>();
  private final RescanRate rescanRate = new RescanRate();
  private double meanScanNanos = INITIAL_SCAN_NANOS;
  private int sampleLimit = SAMPLE_CAPACITY;
  private long completedScanCount;
  private long limitedQueryCount;
  private long prunedScanCount;
  private double intervalScanNanos;
  private int intervalScanCount;
  private int unexaminedQueryCount;
  private long offeredScanCount;
  private long writeCount;

  /** A sampled query must be a ball in the routing tree, which it is not with a partition key. */
  CellLoad(CacheBudget sampleBudget, boolean samplesQueries) {
    this.samplesQueries = samplesQueries;
    this.sampleBudget = sampleBudget;
  }

  public RescanRate getRescanRate() {
    return rescanRate;
  }

  /**
   * Counts scans that were asked for, even if they are shed, here and in the calling loop's total.
   */
  public synchronized void recordOfferedScans(int scanCount, Counters loopCounters) {
    offeredScanCount += scanCount;
    loopCounters.add(Counter.SCANS_OFFERED, scanCount);
  }

  public void recordCompletedScan(double scanNanos, float[] query, double squaredRadius) {
    recordCost(scanNanos);
    if (offerToSample(query, squaredRadius)) {
      chargeQuery(query);
    }
  }

  /**
   * Records a scan that the cell's bounds have answered. Few of them enter the sample, so that they
   * count in proportion to their cost.
   */
  public void recordPrunedScan(double scanNanos, float[] query, double squaredRadius) {
    if (isPrunedScanSampled(scanNanos) && offerToSample(query, squaredRadius)) {
      chargeQuery(query);
    }
  }

  private synchronized boolean isPrunedScanSampled(double scanNanos) {
    recordCost(scanNanos);
    return prunedScanCount++ % PRUNED_SCANS_PER_SCAN == 0;
  }

  private synchronized void recordCost(double scanNanos) {
    meanScanNanos +=
        COST_SMOOTHING * (Math.min(scanNanos, MAX_COST_RATIO * meanScanNanos) - meanScanNanos);
    intervalScanNanos += scanNanos;
    intervalScanCount++;
  }

  /** Returns whether the sample has grown. */
  private synchronized boolean offerToSample(float[] query, double squaredRadius) {
    int oldSize = querySample.size();
    if (samplesQueries
        && (oldSize < sampleLimit || completedScanCount++ % SAMPLE_INTERVAL == 0)
        && Double.isFinite(squaredRadius)) {
      if (sampleLimit < SAMPLE_CAPACITY && ++limitedQueryCount % REGROWTH_INTERVAL == 0) {
        sampleLimit++;
      }
      addToSample(query, Math.sqrt(squaredRadius));
      unexaminedQueryCount++;
    }
    return querySample.size() > oldSize;
  }

  private void chargeQuery(float[] query) {
    sampleBudget.chargeEntry((long) query.length * Float.BYTES, this::evictQuery);
  }

  private synchronized void evictQuery() {
    if (!querySample.isEmpty()) {
      dropOldestQuery();
      sampleLimit = Math.max(1, querySample.size());
    }
  }

  private synchronized void dropOldestQuery() {
    querySample.poll();
  }

  /** Adds a query, which replaces the oldest one if the sample is full. */
  private void addToSample(float[] center, double radius) {
    SampledQuery query;
    if (querySample.size() >= sampleLimit) {
      query = querySample.element();
      dropOldestQuery();
    } else {
      query = new SampledQuery(center.length);
    }
    System.arraycopy(center, 0, query.center, 0, center.length);
    query.radius = radius;
    querySample.add(query);
  }

  synchronized void recordWrites(int changeCount) {
    writeCount += changeCount;
  }

  /** Forgets the sampled queries, which say nothing about a cell whose leaves have changed. */
  synchronized void clearSample() {
    querySample.clear();
    sampleLimit = SAMPLE_CAPACITY;
    unexaminedQueryCount = 0;
  }

  public synchronized double getMeanScanNanos() {
    return meanScanNanos;
  }

  /** Returns the mean time of the scans since the previous call, or of earlier ones if none ran. */
  public synchronized double takeIntervalMeanScanNanos() {
    double nanos = intervalScanCount == 0 ? meanScanNanos : intervalScanNanos / intervalScanCount;
    intervalScanNanos = 0;
    intervalScanCount = 0;
    return nanos;
  }

  /** Returns the number of queries that were sampled since {@link #takeUnexaminedQueries}. */
  public synchronized int getUnexaminedQueryCount() {
    return unexaminedQueryCount;
  }

  /** Returns the newest of those queries. */
  public synchronized List<QueryBall> takeUnexaminedQueries(int maxCount) {
    int count = Math.min(unexaminedQueryCount, maxCount);
    unexaminedQueryCount = 0;
    return querySample.reversed().stream().limit(count).map(SampledQuery::toBall).toList();
  }

  public synchronized long getOfferedScanCount() {
    return offeredScanCount;
  }

  public synchronized long getWriteCount() {
    return writeCount;
  }

  public synchronized List<QueryBall> getQuerySample() {
    return querySample.stream().map(SampledQuery::toBall).toList();
  }
}
