package dev.coppice.index.search;

import dev.coppice.geometry.NeighborPosition;
import dev.coppice.index.RowMask;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.segment.RowView;
import java.util.List;

/** The state of one query during a search. Reused from search to search. */
final class QueryScan {
  private static final int MIN_BLOCK_LIMIT = 16;
  private static final int MAX_BLOCK_LIMIT = 1 << 20;
  private static final int MAX_RETAINED_K = 256;

  private final PartQueue parts = new PartQueue();
  private final DeferredRows deferredRows = new DeferredRows();
  private final ProbedParts probedParts = new ProbedParts();
  private final Shortlist shortlist = new Shortlist();
  private final RowMask mask = new RowMask();
  private NeighborPosition after = NeighborPosition.START;
  private float[] query = new float[0];
  private NeighborCollector collector = new NeighborCollector(1);
  private boolean needsSeeding;
  private boolean hasCoarseRadius;
  private int blockLimit;

  void start(ScanQuery scanQuery, List<RowView> views, WorkMeter meter) {
    mask.start(views, scanQuery.filter(), meter);
    after = scanQuery.after();
    query = scanQuery.vector();
    if (collector.getCapacity() == scanQuery.k()) {
      collector.clear();
    } else {
      collector = new NeighborCollector(scanQuery.k());
    }
    collector.limitRadius(scanQuery.squaredRadius());
    startRound(scanQuery.k());
  }

  /** Starts again on all rows, after a round that was not {@link #isComplete complete}. */
  void restartWithDoubleRank() {
    startRound(2 * getRank());
  }

  /** The radius of a round shrinks to that of the {@code rank} nearest rows. */
  private void startRound(int rank) {
    needsSeeding = collector.getSquaredRadius() == Double.POSITIVE_INFINITY;
    hasCoarseRadius = needsSeeding;
    blockLimit = needsSeeding ? Math.max(MIN_BLOCK_LIMIT, rank / 4) : MAX_BLOCK_LIMIT;
    deferredRows.clear();
    probedParts.clear();
    shortlist.reset(rank, query.length);
  }

  /** Drops the buffers that a large k has made large. The next use must be {@link #start}. */
  void releaseLargeBuffers() {
    shortlist.releaseLargeBuffers();
    if (collector.getCapacity() > MAX_RETAINED_K) {
      collector = new NeighborCollector(1);
    }
  }

  float[] getQuery() {
    return query;
  }

  NeighborCollector getCollector() {
    return collector;
  }

  RowMask getMask() {
    return mask;
  }

  /** Returns the position that a row must follow, before it can shrink the radius. */
  NeighborPosition getAfter() {
    return after;
  }

  PartQueue getParts() {
    return parts;
  }

  DeferredRows getDeferredRows() {
    return deferredRows;
  }

  ProbedParts getProbedParts() {
    return probedParts;
  }

  Shortlist getShortlist() {
    return shortlist;
  }

  int getRank() {
    return shortlist.getRank();
  }

  /** Returns whether the query came without a radius, so that the order of its parts matters. */
  boolean needsSeeding() {
    return needsSeeding;
  }

  /** Returns the radius beyond which the scan drops rows. It only shrinks. */
  double getSquaredRadius() {
    return Math.min(collector.getSquaredRadius(), shortlist.getSquaredRadius());
  }

  /**
   * Returns, once the shortlist has been offered, whether no dropped row belongs in the collector.
   * The shortlist counts rows and the collector counts ids, so two versions of an id can fail this.
   */
  boolean isComplete() {
    return collector.getSquaredRadius() <= shortlist.getSquaredRadius();
  }

  /** Returns how many of the nearest blocks to score before the radius is read again. */
  int getBlockLimit() {
    return blockLimit;
  }

  /** Returns whether the query came without a radius, and no large part has given it one yet. */
  boolean hasCoarseRadius() {
    return hasCoarseRadius;
  }

  /** Makes the query proceed as one that came with a radius. */
  void endSeeding() {
    needsSeeding = false;
    hasCoarseRadius = false;
    blockLimit = MAX_BLOCK_LIMIT;
  }

  void raiseBlockLimit() {
    hasCoarseRadius = false;
    blockLimit = Math.min(MAX_BLOCK_LIMIT, 16 * blockLimit);
  }
}
