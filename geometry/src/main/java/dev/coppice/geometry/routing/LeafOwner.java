package dev.coppice.geometry.routing;

import dev.coppice.geometry.LeafSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The leaves of a {@link RoutingTree} that have one owner, as a list through their entries. */
final class LeafOwner {
  final long label;

  // The state of the latest OwnerSearch that has met this owner.
  long searchNumber;
  double boundLimit;
  double lowerBound;
  @Nullable LeafSet skippedLeaves;

  private @Nullable TreeEntry firstLeaf;

  /** Null until it is needed after a change. */
  private @Nullable LeafSet leaves;

  LeafOwner(long label) {
    this.label = label;
  }

  void addLeaf(TreeEntry leaf) {
    leaf.owner = this;
    leaf.nextOwnedLeaf = firstLeaf;
    if (firstLeaf != null) {
      firstLeaf.previousOwnedLeaf = leaf;
    }
    firstLeaf = leaf;
    leaves = null;
  }

  void removeLeaf(TreeEntry leaf) {
    if (leaf.previousOwnedLeaf == null) {
      firstLeaf = leaf.nextOwnedLeaf;
    } else {
      leaf.previousOwnedLeaf.nextOwnedLeaf = leaf.nextOwnedLeaf;
    }
    if (leaf.nextOwnedLeaf != null) {
      leaf.nextOwnedLeaf.previousOwnedLeaf = leaf.previousOwnedLeaf;
    }
    leaf.owner = null;
    leaf.previousOwnedLeaf = null;
    leaf.nextOwnedLeaf = null;
    leaves = null;
  }

  boolean hasLeaves() {
    return firstLeaf != null;
  }

  LeafSet getLeaves() {
    if (leaves == null) {
      var ids = new LongArrayList();
      for (TreeEntry leaf = firstLeaf; leaf != null; leaf = leaf.nextOwnedLeaf) {
        ids.add(leaf.node.id());
      }
      long[] sortedIds = ids.toLongArray();
      Arrays.sort(sortedIds);
      leaves = new LeafSet(sortedIds);
    }
    return leaves;
  }
}
