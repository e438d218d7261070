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
    QUERIES("Searches that this node has coordinated, retries included."),
    QUERIES_ANSWERED("Searches that this node has answered with a result."),
    CLIENT_FAILURES(
        "Searches and writes that failed for their callers, as Java clients and gateways report"
            + " them."),
    QUERIES_OFFERED(
        "Searches that clients had for this node, including those that they held back or shed."),
    QUERIES_CONGESTED("Searches that met a long queue or were refused."),
    QUERIES_FAILED("Searches that ended in an error other than overload."),
    QUERIES_PARTIAL("Searches that ended in a result flagged as partial."),
    QUERIES_SHED("Searches refused because of overload."),
    QUERY_RESTARTS("Searches that began again with a fresh set of cells."),
    QUERY_STALE_ROUTES("Scans whose cell no longer owned the expected leaves."),
    DEPARTURES_FOLLOWED("Cells scanned again because a point moved into them during a search."),
    SCANS("Searches of one cell for one query."),
    SCANS_OFFERED("Scans that callers had for this node, including those held back or shed."),
    SCANS_PRUNED("Scans that the bounds of a cell's parts answered without a pass."),
    SCAN_PASSES("Passes over a cell, each for a batch of scans."),
    SCAN_NANOS("Nanoseconds spent in scans."),
    SCANS_SHED("Scan requests refused because of overload."),
    SCANS_OUTDATED("Scans repeated because their confirmation showed a relevant later write."),
    QUERY_LOOP_SCANS("Scans handled on a query loop instead of the owner thread."),
    QUERY_LOOP_MESSAGE_NANOS("Nanoseconds that query loops spent outside of scans."),
    VECTORS_SCANNED("Rows that scans have scored."),

    READ_PROBES("Messages sent to other voters to confirm scans."),
    READ_PROBES_HEDGED("Probes sent to a further voter because the first did not confirm in time."),
    PROBED_READS("Confirmations by a majority's answers to probes."),
    INDEX_READS("Reads that asked the group's leader for its commit index."),
    READS_UNAVAILABLE("Reads that failed because no majority confirmed them."),
    POINTS_WRITTEN("Upserts and deletes of single points that ID shards led here have completed."),
    POINTS_REFUSED("Points of write requests that were refused."),
    WRITES_FAILED("Write requests with an error, or with refused or unknown ids."),
    WRITES_SHED("Write requests refused because of overload."),
    WRITES_DEDUPLICATED("Retries of write requests that had already been accepted."),
    WRITES_ABANDONED("Write requests that arrived after their client had given them up."),
    WRITES_STALE("Write requests refused because their token was too old."),
    WRITE_STALE_ROUTES("Groups of cell writes that were routed again after a failure."),
    INTENTS_RESUMED("Unfinished writes that this node took over as a new leader of an ID shard."),
    INSERTIONS_FENCED("Late insertions that a cell dropped because their write was complete."),
    HANDOFFS_BEGUN("Handoffs that this node began to drive as the donor's leader."),
    HANDOFFS_SEALED("Handoffs sealed by a local replica of the donor."),
    HANDOFFS_ACTIVATED("Handoffs activated by a local replica of the recipient."),
    HANDOFFS_FINISHED("Handoffs completed by a local replica of the donor."),
    HANDOFFS_ABORTED("Handoffs aborted by a local replica of the donor."),
    HANDOFFS_RESUMED("Frozen handoffs that this node took over as a new leader."),
    HANDOFF_TAIL_CHANGES("Writes forwarded to a recipient because they arrived during a handoff."),
    STAGINGS_DISCARDED("Incomplete handoffs whose points a local recipient has discarded."),
    SUBTREES_REBUILT("Collapses of a cell's part of the routing tree."),
    LEAVES_FORWARDED("Leaves of an old routing tree that this node has forwarded to the new one."),
    TREES_PROMOTED("Rebuilds of a routing tree that a local replica has ended."),
    ROUTES_CONFIRMED("Insertions that waited for a quorum because a rebuild had changed the tree."),
    OVERLAPS_RECEIVED("Handoffs received to remove an overlap between balls."),
    CELLS_RETIRED("Local replicas of cells that have given away their last leaf."),
    COPIED_BYTES("Bytes sent for snapshots and handoffs."),
    COPY_NANOS("Nanoseconds spent reading the files of snapshots for other nodes."),
    SNAPSHOTS_INSTALLED("Snapshots that have replaced the state of a local replica."),
    SPOOLED_ENTRIES_APPLIED("Log entries that a replica has read from the source of its snapshot."),
    SNAPSHOTS_RELAYED("Snapshots passed on to another node while they were being received."),
    CACHE_COPIES("Cells that this node has copied into a cache."),
    CACHE_DROPS("Caches that this node has dropped."),
    CACHE_READS("Rounds of scans on caches that a pull has confirmed."),
    CACHE_PULLS("Pulls that this node's caches have sent."),
    CACHE_RELAYED_PULLS("Pulls that this node's caches have received from other caches."),
    CACHE_PULLS_HEDGED("Pulls sent to another source because the previous one was late."),
    CACHE_SENT_BYTES("Bytes of log entries sent to the caches of other nodes."),
    CHECKPOINTS("States of replicas written to the WAL."),
    ELECTIONS_WON("Leaderships that this node has taken up."),
    REPLICAS_REMOVED("Replicas removed from this node."),
    REPLICAS_HALTED(
        "Replicas that have stopped because their group's history diverged or is being rebuilt."),
    SLOW_PERIODS("Times that this node has found itself slow, and given up its load."),
    STOP_TICKETS_REDEEMED(
        "Starts at which the directory has confirmed the disk of an orderly stop."),
    VOTERS_DEMOTED("Demotions of absent or stalled voters that this node has proposed."),
    VOTERS_PROMOTED("Promotions of returned voters that this node has proposed."),
    CORRUPT_SEGMENTS("Replicas dropped because of a damaged file."),
    MAINTENANCE_TASKS("Flushes and merges of segments."),
    MAINTENANCE_FAILURES("Flushes and merges that have failed.");

    private final String description;

    Counter(String description) {
      this.description = description;
    }

    /** Returns the help text of the counter's metric. */
    public String getDescription() {
      return description;
    }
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
