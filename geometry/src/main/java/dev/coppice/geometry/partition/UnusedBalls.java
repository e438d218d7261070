package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Returns the balls of deleted clusters to the owner of their chain's last remainder, the only cell
 * that can drop them (see {@link RebuildPlanner}). Merges would otherwise collect them for ever.
 */
final class UnusedBalls {
  private UnusedBalls() {}

  /** Plans to hand one cell the balls that hold no sampled point or query center. */
  static Optional<RepairPlan> planReturn(CellSample sample, RoutingTree tree, long label) {
    Long2LongMap unused = findRecipients(tree, sample.leafIds(), label);
    // A wide query intersects every ball, so only its center marks one as used.
    sample.queries().forEach(query -> unused.remove(tree.findLeaf(query.center()).id()));
    float[] points = sample.points();
    for (int offset = 0;
        offset < points.length && !unused.isEmpty();
        offset += sample.dimension()) {
      unused.remove(tree.findLeaf(points, offset).id());
    }
    if (unused.isEmpty()) {
      return Optional.empty();
    }
    long recipient = unused.values().iterator().nextLong();
    long[] leafIds =
        unused.keySet().longStream().filter(id -> unused.get(id) == recipient).toArray();
    return leafIds.length == sample.leafIds().length
        ? Optional.empty()
        : Optional.of(new RepairPlan(new SplitPlan(List.of(), leafIds), recipient));
  }

  /** Returns, for each of the leaves that is a ball, the other cell that could drop it. */
  private static Long2LongMap findRecipients(RoutingTree tree, long[] leafIds, long label) {
    Long2LongMap recipientsByLeafId = new Long2LongLinkedOpenHashMap();
    Long2LongMap recipientsByParentId = new Long2LongOpenHashMap();
    for (long id : leafIds) {
      TreeNode parent = tree.getNode(id) == null ? null : tree.getNode(tree.getParentId(id));
      if (parent != null
          && parent.division() instanceof Division.Balls balls
          && id != parent.firstChildId() + balls.centerCount()) {
        long recipient =
            recipientsByParentId.computeIfAbsent(
                parent.id(), (long _) -> findRemainderOwner(tree, parent));
        if (recipient != label && recipient != TreeNode.NO_OWNER) {
          recipientsByLeafId.put(id, recipient);
        }
      }
    }
    return recipientsByLeafId;
  }

  private static long findRemainderOwner(RoutingTree tree, TreeNode link) {
    TreeNode node = link;
    while (node.division() instanceof Division.Balls balls) {
      node = requireNonNull(tree.getNode(node.firstChildId() + balls.centerCount()));
    }
    return node.isLeaf() ? node.owner() : TreeNode.NO_OWNER;
  }
}
