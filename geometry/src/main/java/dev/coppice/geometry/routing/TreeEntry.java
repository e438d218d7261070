package dev.coppice.geometry.routing;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import org.jspecify.annotations.Nullable;

/** The position of one node id in a {@link RoutingTree}. */
final class TreeEntry {
  static final TreeEntry[] NO_CHILDREN = {};

  /** Changes only when a rebuild removes the nodes between this one and an ancestor. */
  @Nullable TreeEntry parent;

  /** Exceeds the depth of each ancestor. */
  final int depth;

  /** The index in the {@link BallChain} that has last listed this entry as a ball. */
  int ballIndex;

  TreeNode node;
  TreeEntry[] children = NO_CHILDREN;

  /** Null in an inner node. */
  @Nullable LeafOwner owner;

  @Nullable TreeEntry previousOwnedLeaf;
  @Nullable TreeEntry nextOwnedLeaf;

  /**
   * The number of the last change that may have dropped unknown balls at this node, or forwarded
   * it.
   */
  long unknownDropNumber;

  /** Built when a vector is first routed through this inner node. */
  @Nullable Router router;

  TreeEntry(long id, @Nullable TreeEntry parent) {
    this.parent = parent;
    depth = parent == null ? 0 : parent.depth + 1;
    node = TreeNode.createPlaceholder(id);
  }

  /** Returns whether this is the remainder of its parent's balls. */
  boolean isRemainder() {
    return parent != null
        && parent.node.division() instanceof Division.Balls
        && equals(parent.children[parent.children.length - 1]);
  }
}
