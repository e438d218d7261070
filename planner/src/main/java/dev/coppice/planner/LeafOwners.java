package dev.coppice.planner;

import dev.coppice.geometry.TreeNode;
import dev.coppice.planner.model.ClusterModel;
import dev.coppice.planner.model.ClusterView;
import dev.coppice.planner.model.GroupModel;
import dev.coppice.protocol.cluster.Ids;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The labels that own leaves in the published tree. Reading them takes time linear in its size. */
final class LeafOwners {
  private final ClusterModel model;
  private final LongSet labels = new LongOpenHashSet();
  private final IntSet readCollectionIds = new IntOpenHashSet();
  private long readRound = -1;

  LeafOwners(ClusterModel model) {
    this.model = model;
  }

  /** Returns whether {@code cell} owns a leaf. The tree is read at most once per round. */
  boolean ownsLeaf(GroupModel cell, ClusterView view) {
    if (readRound != model.round) {
      readRound = model.round;
      labels.clear();
      readCollectionIds.clear();
    }
    int collectionId = Ids.getCollectionId(cell.id);
    if (readCollectionIds.add(collectionId)) {
      view.getTree(collectionId).getNodes().stream()
          .filter(TreeNode::isLeaf)
          .forEach(leaf -> labels.add(leaf.owner()));
    }
    return labels.contains(cell.id);
  }
}
