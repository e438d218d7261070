package dev.coppice.server.replica.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.rpc.ClusterMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Comparator;

/**
 * Chooses the source of each new replica of one group. They form a tree in the order in which they
 * are added, and forward each chunk as it arrives. One copy leaves the voter at the root, which is
 * usually saturated, and one enters each machine, however many nodes it has.
 *
 * <p>A chain is fastest while its hops take less time than a second copy over one link. The tree
 * branches only beyond that length.
 */
public final class SnapshotTree {
  /** A hop delays the stream for about as long as a link needs for this many chunks. */
  private static final double CHUNKS_PER_HOP = 4;

  /**
   * A branch takes no further machine after this time. Its first replicas may be serving by then,
   * and the waiting queries saturate them.
   */
  private static final long BRANCH_LIFETIME_NANOS = SECONDS.toNanos(1);

  private static final class Receiver {
    final long nodeId;
    final String machineId;
    final int depth;
    final long branchEndNanos;
    int childCount;

    Receiver(long nodeId, String machineId, int depth, long branchEndNanos) {
      this.nodeId = nodeId;
      this.machineId = machineId;
      this.depth = depth;
      this.branchEndNanos = branchEndNanos;
    }
  }

  private final double hopsPerCopy;
  private final Long2ObjectMap<Receiver> receivers = new Long2ObjectLinkedOpenHashMap<>();
  private final Object2IntMap<String> sentCopyCountsByMachineId = new Object2IntOpenHashMap<>();

  /** The snapshot is sent in {@code chunkCount} chunks. */
  public SnapshotTree(long chunkCount) {
    hopsPerCopy = Math.max(1, chunkCount / CHUNKS_PER_HOP);
  }

  /** Returns the id of the node's machine. A node whose machine is unknown has its own. */
  public static String getMachineId(ClusterMap map, long nodeId) {
    NodeRecord node = map.getNode(nodeId);
    return node == null || node.machineId().isEmpty() ? "node " + nodeId : node.machineId();
  }

  boolean includes(long nodeId) {
    return receivers.containsKey(nodeId);
  }

  /**
   * Returns the node from which {@code nodeId}, which the tree does not include, should copy. It is
   * {@code memberNodeId}, which has the snapshot, if a new branch starts.
   */
  public long addReceiver(long nodeId, String machineId, long memberNodeId, long nowNanos) {
    Receiver parent =
        receivers.values().stream()
            .filter(other -> other.machineId.equals(machineId) || nowNanos < other.branchEndNanos)
            .min(
                Comparator.comparing((Receiver other) -> !other.machineId.equals(machineId))
                    .thenComparingDouble(other -> estimateHops(other, machineId)))
            .orElse(null);
    if (parent == null) {
      receivers.put(nodeId, new Receiver(nodeId, machineId, 1, nowNanos + BRANCH_LIFETIME_NANOS));
      return memberNodeId;
    }
    receivers.put(nodeId, new Receiver(nodeId, machineId, parent.depth + 1, parent.branchEndNanos));
    parent.childCount++;
    if (!parent.machineId.equals(machineId)) {
      sentCopyCountsByMachineId.mergeInt(parent.machineId, 1, Integer::sum);
    }
    return parent.nodeId;
  }

  /**
   * Returns the delay of a copy from {@code source}, whose other copies share its core or link. A
   * machine forwards from its first receiver, so that a slow node delays few others.
   */
  private double estimateHops(Receiver source, String machineId) {
    int otherCopyCount =
        source.machineId.equals(machineId)
            ? source.childCount
            : sentCopyCountsByMachineId.getInt(source.machineId);
    return source.depth + hopsPerCopy * otherCopyCount;
  }
}
