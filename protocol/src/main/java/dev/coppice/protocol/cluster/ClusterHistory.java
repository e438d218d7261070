package dev.coppice.protocol.cluster;

import dev.coppice.protocol.schema.Added;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the history to which the data of a node belongs. Each eviction starts a new one,
 * because the evicted nodes may have, or may still commit, writes that the others lack. Node ids
 * cannot separate the two sides: a restored disk has the node id of its original.
 *
 * @param evictions the last one started this history, and the others started its ancestors
 * @param openSwitch null unless the history is pending, and its repair may yet switch to it, or
 *     have done so
 */
public record ClusterHistory(List<Eviction> evictions, @Added @Nullable OpenSwitch openSwitch) {
  /** The history of a cluster without evictions, and of all data of 0.6.0. Its id is 0. */
  public static final ClusterHistory INITIAL = new ClusterHistory(List.of());

  /**
   * The start of a history.
   *
   * @param historyId random and negative, so that it differs from every send time, which 0.6.0
   *     writes at the same offset of an envelope
   * @param trustsDisks the repair trusts disks, so any evicted node may have writes that it loses
   */
  public record Eviction(long historyId, boolean trustsDisks) {}

  /**
   * The two-phase commit of a history.
   *
   * @param memberNodeIds the nodes that the history does not evict
   * @param isCommitted the decision, which only the coordinator stores
   */
  public record OpenSwitch(long coordinatorNodeId, long[] memberNodeIds, boolean isCommitted) {}

  public ClusterHistory(List<Eviction> evictions) {
    this(evictions, null);
  }

  /** Returns a new history that descends from all of {@code ancestors}. */
  public static ClusterHistory createDescendant(
      Collection<ClusterHistory> ancestors, boolean trustsDisks, RandomGenerator random) {
    var evictions =
        new ArrayList<>(
            ancestors.stream().flatMap(each -> each.evictions.stream()).distinct().toList());
    evictions.add(new Eviction(random.nextLong() | Long.MIN_VALUE, trustsDisks));
    return new ClusterHistory(List.copyOf(evictions));
  }

  public ClusterHistory withOpenSwitch(@Nullable OpenSwitch newSwitch) {
    return new ClusterHistory(evictions, newSwitch);
  }

  /** Returns whether the outcome of this pending history is unknown, and would evict the node. */
  public boolean mayEvict(long nodeId) {
    return openSwitch != null
        && Arrays.stream(openSwitch.memberNodeIds()).noneMatch(id -> id == nodeId);
  }

  public long getId() {
    return evictions.isEmpty() ? 0 : evictions.getLast().historyId();
  }

  /** Returns whether {@code historyId} is the id of this history or of an ancestor. */
  public boolean includes(long historyId) {
    return historyId == 0 || evictions.stream().anyMatch(each -> each.historyId() == historyId);
  }

  /** Returns whether an eviction that {@code ancestor} lacks has trusted disks. */
  public boolean trustsDisksSince(ClusterHistory ancestor) {
    return evictions.stream()
        .anyMatch(each -> each.trustsDisks() && !ancestor.includes(each.historyId()));
  }
}
