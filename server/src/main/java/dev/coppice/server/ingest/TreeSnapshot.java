package dev.coppice.server.ingest;

import static java.util.Objects.requireNonNullElseGet;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.index.Row;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.message.FillMessage.FillRegion;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/** A collection's routing tree at one moment, by which any number of threads may route. */
final class TreeSnapshot {
  /** The index of a leaf that the snapshot lacks. */
  static final int NO_LEAF = -1;

  private final CollectionSpec collection;
  private final long changeCount;
  private final List<TreeNode> nodes;
  private final Long2IntMap indexesByNodeId = new Long2IntOpenHashMap();

  /** A tree belongs to one thread at a time. The last one used has the warmest caches. */
  private final Deque<RoutingTree> idleTrees = new ConcurrentLinkedDeque<>();

  TreeSnapshot(ClusterMap map, CollectionSpec collection) {
    this.collection = collection;
    changeCount = map.getCollections().getTreeChangeCount(collection.id());
    nodes = map.getTree(collection.id()).getNodes();
    indexesByNodeId.defaultReturnValue(NO_LEAF);
    for (int index = 0; index < nodes.size(); index++) {
      indexesByNodeId.put(nodes.get(index).id(), index);
    }
  }

  boolean isCurrent(ClusterMap map) {
    return changeCount == map.getCollections().getTreeChangeCount(collection.id());
  }

  int getLeafIndex(long leafId) {
    return indexesByNodeId.get(leafId);
  }

  /**
   * Returns whether the leaves of {@code region} have the same regions here as in their cell. A
   * later version of an ancestor is harmless, because only the cell itself can enlarge them. During
   * a rebuild other cells can, by forwarding their leaves.
   */
  boolean includesRegion(FillRegion region) {
    if (!nodes.isEmpty() && nodes.getFirst().hasSuccessor()) {
      return false;
    }
    for (long leafId : region.leafIds()) {
      int index = indexesByNodeId.get(leafId);
      if (index == NO_LEAF || !nodes.get(index).isLeaf()) {
        return false;
      }
    }
    for (int ancestor = 0; ancestor < region.ancestorIds().length; ancestor++) {
      int index = indexesByNodeId.get(region.ancestorIds()[ancestor]);
      if (index != NO_LEAF && nodes.get(index).version() < region.ancestorVersions()[ancestor]) {
        return false;
      }
    }
    return true;
  }

  /** Routes the rows from {@code firstPosition} to below {@code endPosition}. Thread-safe. */
  RoutedSlice routeRows(Snapshot rows, long firstPosition, long endPosition) {
    RoutingTree tree =
        requireNonNullElseGet(
            idleTrees.pollLast(),
            () -> RoutingTree.create(collection.getRoutingDimension(), nodes));
    var keys = new LongArrayList((int) (endPosition - firstPosition));
    float[] vector = new float[collection.dimension()];
    RowCursor cursor = rows.openCursor();
    for (long position = firstPosition; position < endPosition; position++) {
      if (cursor.seek(position)) {
        cursor.copyVector(vector, 0);
        byte[] payload = collection.partitionKey() == null ? Row.NO_PAYLOAD : cursor.getPayload();
        long leafIndex =
            getLeafIndex(tree.findLeaf(collection.getRoutingVector(vector, payload)).id());
        keys.add(leafIndex << Integer.SIZE | (position - firstPosition));
      }
    }
    idleTrees.addLast(tree);
    return new RoutedSlice(firstPosition, keys.toLongArray());
  }
}
