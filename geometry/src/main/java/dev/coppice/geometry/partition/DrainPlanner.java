package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Plans how a cell gives up its leaves in the old tree of a rebuild. It divides each by the part of
 * the new tree in which the leaf has points, into pieces for the owners of those new leaves.
 *
 * <p>Unlike the other planners it needs every point of the cell, because a point of a forwarded
 * leaf that the new tree gives to another cell would be lost.
 */
public final class DrainPlanner {
  private final RoutingTree tree;
  private final long label;
  private final LongSet leafIds;

  /** For each old leaf of the cell, the new leaves of its points, with their owners. */
  private final Long2ObjectMap<Long2LongMap> destinationsByLeafId = new Long2ObjectRBTreeMap<>();

  private final LabelCounts destinationCounts = new LabelCounts();
  private boolean isTreeStale;

  /** {@code tree} is the complete tree, has a successor, and belongs to the calling thread. */
  public DrainPlanner(RoutingTree tree, long label, long[] leafIds) {
    this.tree = tree;
    this.label = label;
    this.leafIds = new LongOpenHashSet(leafIds);
    for (TreeNode leaf : tree.listOldLeaves()) {
      if (this.leafIds.contains(leaf.id())) {
        destinationsByLeafId.put(leaf.id(), new Long2LongRBTreeMap());
      }
    }
  }

  public void addPoint(float[] vector) {
    TreeNode leaf = tree.findLeaf(vector);
    Long2LongMap destinations = destinationsByLeafId.get(leaf.id());
    // The fact that another cell has forwarded the point's old leaf may not have arrived yet.
    TreeNode newLeaf =
        destinations == null && leafIds.contains(leaf.id()) ? leaf : tree.findNewLeaf(vector);
    boolean isStaying = leafIds.contains(newLeaf.id());
    isTreeStale |=
        newLeaf.owner() == TreeNode.NO_OWNER
            || isStaying != (newLeaf.owner() == label)
            || (destinations == null && !isStaying);
    if (destinations != null) {
      destinations.put(newLeaf.id(), newLeaf.owner());
      destinationCounts.addPoint(newLeaf.owner());
    }
  }

  /** Returns empty if the tree contradicts the cell's leaves or points. */
  public Optional<DrainPlan> createPlan(long firstFreeNodeId) {
    long defaultLabel = findDefaultLabel();
    if (isTreeStale || defaultLabel == TreeNode.NO_OWNER) {
      return Optional.empty();
    }
    List<List<TreeNode>> divisions = new ArrayList<>();
    long nextId = firstFreeNodeId;
    for (var entry : destinationsByLeafId.long2ObjectEntrySet()) {
      TreeNode leaf = requireNonNull(tree.getNode(entry.getLongKey()));
      Long2LongMap destinations = entry.getValue();
      List<TreeNode> pathNodes = tree.getPathNodes(destinations.keySet().toLongArray());
      divisions.add(
          destinations.isEmpty()
              ? List.of(leaf.withOwner(defaultLabel))
              : PrunedCopy.create(
                  pathNodes.subList(1, pathNodes.size()),
                  destinations,
                  defaultLabel,
                  leaf,
                  nextId));
      nextId += divisions.getLast().size() - 1;
    }
    return Optional.of(new DrainPlan(label, tree.getSuccessorId(), divisions));
  }

  /** Returns who gets the pieces without points. A cell without new leaves is to retire. */
  private long findDefaultLabel() {
    if (destinationsByLeafId.size() < leafIds.size()) {
      return label;
    }
    long mainLabel = destinationCounts.findMainLabel();
    return mainLabel != TreeNode.NO_OWNER
        ? mainLabel
        : tree.findNewLeaf(new float[tree.getDimension()]).owner();
  }
}
