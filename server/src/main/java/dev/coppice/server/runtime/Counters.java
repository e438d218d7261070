package dev.coppice.server.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The monotonic counters of one event loop, which alone writes them. Those of the owner thread
 * include the query loops' when read. Simulations read them to show their coverage.
 */
public final class Counters {
  /** What is counted. */
  public enum Counter {
    QUERIES,
    QUERIES_OFFERED,
    QUERIES_CONGESTED,
    QUERIES_FAILED,
    QUERIES_PARTIAL,
    QUERIES_SHED,
    QUERY_RESTARTS,
    QUERY_STALE_ROUTES,
    DEPARTURES_FOLLOWED,
    SCANS,
    SCAN_PASSES,
    SCAN_NANOS,
    SCANS_SHED,
    SCANS_OUTDATED,
    QUERY_LOOP_SCANS,
    QUERY_LOOP_MESSAGE_NANOS,
    VECTORS_SCANNED,

    READ_PROBES,
    READ_PROBES_HEDGED,
    PROBED_READS,
    INDEX_READS,
    READS_UNAVAILABLE,
    POINTS_WRITTEN,
    POINTS_REFUSED,
    WRITES_FAILED,
    WRITES_SHED,
    WRITES_DEDUPLICATED,
    WRITES_ABANDONED,
    WRITES_STALE,
    WRITE_STALE_ROUTES,
    INTENTS_RESUMED,
    INSERTIONS_FENCED,
    HANDOFFS_BEGUN,
    HANDOFFS_SEALED,
    HANDOFFS_ACTIVATED,
    HANDOFFS_FINISHED,
    HANDOFFS_ABORTED,
    HANDOFFS_RESUMED,
    HANDOFF_TAIL_CHANGES,
    STAGINGS_DISCARDED,
    SUBTREES_REBUILT,
    SUBTREE_COLLECTIONS,
    OVERLAPS_RECEIVED,
    CELLS_RETIRED,
    COPIED_BYTES,
    COPY_NANOS,
    SNAPSHOTS_INSTALLED,
    SNAPSHOTS_RELAYED,
    CACHE_COPIES,
    CACHE_DROPS,
    CACHE_READS,
    CACHE_PULLS,
    CACHE_RELAYED_PULLS,
    CACHE_PULLS_HEDGED,
    CACHE_SENT_BYTES,
    CHECKPOINTS,
    ELECTIONS_WON,
    REPLICAS_REMOVED,
    REPLICAS_HALTED,
    VOTERS_DEMOTED,
    VOTERS_PROMOTED,
    CORRUPT_SEGMENTS,
    MAINTENANCE_TASKS,
    MAINTENANCE_FAILURES
  }

  private final AtomicLongArray values = new AtomicLongArray(Counter.values().length);
  private final List<Counters> children = new ArrayList<>();
  private final LatencyHistogram queryLatency = new LatencyHistogram();
  private final LatencyHistogram writeLatency = new LatencyHistogram();

  /** Returns counters for another thread, which count toward these. */
  public Counters createChild() {
    var child = new Counters();
    children.add(child);
    queryLatency.addChild(child.queryLatency);
    return child;
  }

  public LatencyHistogram getQueryLatency() {
    return queryLatency;
  }

  public LatencyHistogram getWriteLatency() {
    return writeLatency;
  }

  public void increment(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal indexes an array and is never stored.
  public void add(Counter counter, long amount) {
    values.setOpaque(counter.ordinal(), values.getPlain(counter.ordinal()) + amount);
  }

  @SuppressWarnings("EnumOrdinal") // As in add.
  public long get(Counter counter) {
    long value = values.getOpaque(counter.ordinal());
    for (Counters child : children) {
      value += child.get(counter);
    }
    return value;
  }
}
