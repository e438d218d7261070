package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Removes divisions that no longer separate cells, so that the tree stays bounded under churn. */
public final class RebuildPlanner {
  private RebuildPlanner() {}

  /**
   * Returns one leaf, the next version of the subtree's root, for each maximal subtree whose leaves
   * are all in {@code leafIds}. No query visits more cells afterwards, and the next split divides
   * the leaf according to the data that it holds then.
   *
   * @param pathNodes the cell's leaves and their ancestors, parents first
   */
  public static List<TreeNode> planCollapse(List<TreeNode> pathNodes, long[] leafIds, long label) {
    LongOpenHashSet ownedIds = new LongOpenHashSet(leafIds);
    LongOpenHashSet removedIds = new LongOpenHashSet();
    List<TreeNode> leaves = new ArrayList<>();
    for (TreeNode node : pathNodes.reversed()) {
      if (!node.isLeaf() && streamChildIds(node).allMatch(ownedIds::contains)) {
        ownedIds.add(node.id());
        streamChildIds(node).forEach(removedIds::add);
        leaves.add(new TreeNode(node.id(), node.version() + 1, label, null, 0));
      }
    }
    leaves.removeIf(leaf -> removedIds.contains(leaf.id()));
    return leaves;
  }

  private static LongStream streamChildIds(TreeNode node) {
    return LongStream.range(0, node.getChildCount()).map(index -> node.firstChildId() + index);
  }
}
