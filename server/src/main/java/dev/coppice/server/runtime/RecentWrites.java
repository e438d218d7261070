package dev.coppice.server.runtime;

import dev.coppice.protocol.runtime.Scheduler;

/**
 * The last admitted write of each recently written id, for all ID shards of a node. The writes that
 * leave no version in a row are also in tables of their own, which other writes do not displace.
 */
public final class RecentWrites extends WriteTable {
  /**
   * Both generations together take at most a quarter of {@code NodeTuning.writeMemoryBytes}, and so
   * do the two other tables. {@link PipelinedWrites} takes a quarter of one generation.
   */
  private static final int GENERATION_DIVISOR = 8;

  private final long clockId;
  private final WriteTable deletes;
  private final WriteTable unchangedUpserts;
  private final PipelinedWrites pipelinedWrites;

  public RecentWrites(Scheduler scheduler, NodeTuning tuning) {
    long maxGenerationBytes = tuning.writeMemoryBytes() / GENERATION_DIVISOR;
    super(scheduler, maxGenerationBytes);
    clockId = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
    deletes = new WriteTable(scheduler, maxGenerationBytes / 2);
    unchangedUpserts = new WriteTable(scheduler, maxGenerationBytes / 2);
    pipelinedWrites = new PipelinedWrites(maxGenerationBytes / 4);
  }

  /** Returns the identity of this run's monotonic clock. Thread-safe. */
  public long getClockId() {
    return clockId;
  }

  public PipelinedWrites getPipelinedWrites() {
    return pipelinedWrites;
  }

  public WriteTable getDeletes() {
    return deletes;
  }

  public WriteTable getUnchangedUpserts() {
    return unchangedUpserts;
  }
}
