package dev.coppice.protocol.cluster;

import dev.coppice.protocol.cluster.Fact.Placement;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the striped voter of each cell from the placements of all cells, so that it needs no
 * record. The two block voters of a cell share a whole block of cells, while the striped voter
 * shares few with either. The result only steers requests and leaderships.
 */
public final class Stripes {
  /**
   * With fewer nodes, the blocks of a hotspot are on a large part of the cluster already, and a
   * striped voter can share as many cells with a block voter as the other one does.
   */
  private static final int MIN_NODE_COUNT = 20;

  /** With fewer cells per node, blocks are short, and a hotspot of many cells spans many. */
  private static final int MIN_CELLS_PER_NODE = 4;

  private static final int VOTER_COUNT = 3;

  private final Long2IntOpenHashMap cellCountsByNodePair = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap cellCountsByNodeId = new Long2IntOpenHashMap();
  private int cellCount;

  /** Returns whether a cluster of this size stripes one voter of each cell. */
  public static boolean isStriped(int nodeCount, int cellCount) {
    return nodeCount >= MIN_NODE_COUNT && cellCount >= MIN_CELLS_PER_NODE * nodeCount;
  }

  /** Replaces a group's placement. Null stands for none. */
  public void replacePlacement(@Nullable Placement previous, @Nullable Placement current) {
    countPlacement(previous, -1);
    countPlacement(current, 1);
  }

  /** Returns the node of the cell's striped voter, or 0 if it has none. */
  public long findStripedNodeId(@Nullable Placement placement) {
    if (placement == null
        || !isStriped(cellCountsByNodeId.size(), cellCount)
        || !isCounted(placement)) {
      return 0;
    }
    long[] nodeIds = placement.voterNodeIds();
    long stripedNodeId = 0;
    int maxCount = 0;
    for (int index = 0; index < VOTER_COUNT; index++) {
      int count = cellCountsByNodePair.get(computeKeyOfOtherVoters(nodeIds, index));
      if (count >= maxCount) {
        stripedNodeId = count > maxCount ? nodeIds[index] : 0;
        maxCount = count;
      }
    }
    return stripedNodeId;
  }

  private void countPlacement(@Nullable Placement placement, int change) {
    if (placement == null || !isCounted(placement)) {
      return;
    }
    cellCount += change;
    long[] nodeIds = placement.voterNodeIds();
    for (int index = 0; index < VOTER_COUNT; index++) {
      changeCount(cellCountsByNodeId, nodeIds[index], change);
      changeCount(cellCountsByNodePair, computeKeyOfOtherVoters(nodeIds, index), change);
    }
  }

  private static void changeCount(Long2IntOpenHashMap counts, long key, int change) {
    if (counts.addTo(key, change) == -change) {
      counts.remove(key);
    }
  }

  private static boolean isCounted(Placement placement) {
    return Ids.isCell(placement.groupId()) && placement.voterNodeIds().length == VOTER_COUNT;
  }

  private static long computeKeyOfOtherVoters(long[] nodeIds, int index) {
    return HashCommon.murmurHash3(nodeIds[(index + 1) % VOTER_COUNT])
        + HashCommon.murmurHash3(nodeIds[(index + 2) % VOTER_COUNT]);
  }
}
