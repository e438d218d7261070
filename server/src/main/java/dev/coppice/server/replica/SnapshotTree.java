package dev.coppice.server.replica;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Comparator;

/**
 * Chooses the source of each new replica of one group, on its leader. The replicas form a tree in
 * the order in which they ask, and forward each chunk as it arrives. One copy leaves the member at
 * the root, which is usually saturated, and one enters each machine, however many nodes it has.
 *
 * <p>A chain is fastest while its hops take less time than a second copy over one link. The tree
 * branches only beyond that length (journal/snapshot-tree.md).
 */
final class SnapshotTree {
  /** A hop delays the stream for about as long as a link needs for this many chunks. */
  private static final double CHUNKS_PER_HOP = 4;

  private static final class Receiver {
    final long nodeId;
    final String machineId;
    final int depth;
    int childCount;

    Receiver(long nodeId, String machineId, int depth) {
      this.nodeId = nodeId;
      this.machineId = machineId;
      this.depth = depth;
    }
  }

  private final long rootNodeId;
  private final double hopsPerCopy;
  private final Long2ObjectMap<Receiver> receivers = new Long2ObjectLinkedOpenHashMap<>();
  private final Object2IntMap<String> sentCopyCountsByMachineId = new Object2IntOpenHashMap<>();

  /** {@code rootNodeId} has the snapshot, which is sent in {@code chunkCount} chunks. */
  SnapshotTree(long rootNodeId, long chunkCount) {
    this.rootNodeId = rootNodeId;
    hopsPerCopy = Math.max(1, chunkCount / CHUNKS_PER_HOP);
  }

  boolean includes(long nodeId) {
    return nodeId == rootNodeId || receivers.containsKey(nodeId);
  }

  /** Returns the node from which {@code nodeId}, which the tree does not include, should copy. */
  long addReceiver(long nodeId, String machineId) {
    Receiver parent =
        receivers.values().stream()
            .min(
                Comparator.comparing((Receiver other) -> !other.machineId.equals(machineId))
                    .thenComparingDouble(other -> estimateHops(other, machineId)))
            .orElse(null);
    receivers.put(nodeId, new Receiver(nodeId, machineId, parent == null ? 1 : parent.depth + 1));
    if (parent == null) {
      return rootNodeId;
    }
    parent.childCount++;
    if (!parent.machineId.equals(machineId)) {
      sentCopyCountsByMachineId.mergeInt(parent.machineId, 1, Integer::sum);
    }
    return parent.nodeId;
  }

  /** Returns the delay of a copy from {@code source}, whose other copies share its core or link. */
  private double estimateHops(Receiver source, String machineId) {
    int linkCopyCount =
        source.machineId.equals(machineId) ? 0 : sentCopyCountsByMachineId.getInt(source.machineId);
    return source.depth + hopsPerCopy * Math.max(source.childCount, linkCopyCount);
  }
}
