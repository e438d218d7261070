package dev.coppice.planner;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The labels that own leaves in the published tree. Reading them takes time linear in its size. */
final class LeafOwners {
  private final ClusterModel model;
  private final LongSet labels = new LongOpenHashSet();
  private long readRound = -1;

  LeafOwners(ClusterModel model) {
    this.model = model;
  }

  /** Returns whether {@code cell} owns a leaf. The tree is read at most once per round. */
  boolean ownsLeaf(GroupModel cell, RoutingTree tree) {
    if (readRound != model.round) {
      readRound = model.round;
      labels.clear();
      tree.getNodes().stream().filter(TreeNode::isLeaf).forEach(leaf -> labels.add(leaf.owner()));
    }
    return labels.contains(cell.id);
  }
}
