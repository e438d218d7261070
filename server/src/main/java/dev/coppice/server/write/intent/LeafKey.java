package dev.coppice.server.write.intent;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.Ids;

/** Identifies a leaf among all collections. Its id alone does not: every root has the id 0. */
record LeafKey(int collectionId, long leafId) {
  static LeafKey create(TreeNode leaf) {
    return new LeafKey(Ids.getCollectionId(leaf.owner()), leaf.id());
  }
}
