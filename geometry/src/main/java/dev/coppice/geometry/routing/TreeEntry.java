package dev.coppice.geometry.routing;

import dev.coppice.geometry.TreeNode;
import org.jspecify.annotations.Nullable;

/** The position of one node id in a {@link RoutingTree}. */
final class TreeEntry {
  static final TreeEntry[] NO_CHILDREN = {};

  /** Changes only when a rebuild removes the nodes between this one and an ancestor. */
  @Nullable TreeEntry parent;

  /** Exceeds the depth of each ancestor. */
  final int depth;

  /** The first node of the chain of balls whose remainder this is; otherwise this entry. */
  final TreeEntry chainHead;

  /** The index in the {@link BallChain} that has last listed this entry as a ball. */
  int ballIndex;

  TreeNode node;
  TreeEntry[] children = NO_CHILDREN;

  /** Null in an inner node. */
  @Nullable LeafOwner owner;

  @Nullable TreeEntry previousOwnedLeaf;
  @Nullable TreeEntry nextOwnedLeaf;

  /** The number of the last change that may have dropped unknown balls at this node. */
  long unknownDropNumber;

  /** Built when a vector is first routed through this inner node. */
  @Nullable Router router;

  TreeEntry(long id, @Nullable TreeEntry parent, boolean isRemainder) {
    this.parent = parent;
    depth = parent == null ? 0 : parent.depth + 1;
    chainHead = parent != null && isRemainder ? parent.chainHead : this;
    node = TreeNode.createPlaceholder(id);
  }
}
