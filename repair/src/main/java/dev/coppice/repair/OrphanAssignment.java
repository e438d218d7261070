package dev.coppice.repair;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Gives the leaves that no live cell owns to new cells, one for each owner that the tree names.
 *
 * @param pathNodes the orphans, with their new owners, the forwarded leaves, and their ancestors
 * @param leafIdsByLabel the leaves of each new cell
 */
record OrphanAssignment(List<TreeNode> pathNodes, NavigableMap<Long, long[]> leafIdsByLabel) {
  /** Exceeds the versions that a lost cell can have written without any other node's knowledge. */
  static final long VERSION_GAP = 1 << 20;

  /**
   * Raises the version of each node whose leaves are all orphans, because a client may have cached
   * a later version than {@code tree} has. Other inner nodes may have a live writer.
   */
  static OrphanAssignment create(RoutingTree tree, LongSet ownedLeafIds, long firstLabel) {
    var nodes = new ArrayList<>(List.of(requireNonNull(tree.getNode(TreeNode.ROOT_ID))));
    for (int index = 0; index < nodes.size(); index++) {
      nodes
          .get(index)
          .streamChildAndSuccessorIds()
          .forEach(id -> nodes.add(requireNonNull(tree.getNode(id))));
    }
    var labelsByOldOwner = new HashMap<Long, Long>();
    var orphansByLabel = new TreeMap<Long, LongArrayList>();
    var orphanIds = new LongOpenHashSet();
    var pathIds = new LongOpenHashSet();
    var pathNodes = new ArrayList<TreeNode>();
    for (TreeNode node : nodes.reversed()) {
      if (node.isLeaf()
          ? ownedLeafIds.contains(node.id())
          : node.streamChildAndSuccessorIds().noneMatch(pathIds::contains)) {
        continue;
      }
      long owner = node.owner();
      if (node.isActiveLeaf()) {
        labelsByOldOwner.putIfAbsent(owner, firstLabel + labelsByOldOwner.size());
        owner = requireNonNull(labelsByOldOwner.get(owner));
        orphansByLabel.computeIfAbsent(owner, _ -> new LongArrayList()).add(node.id());
      }
      long version = node.version();
      if (!node.isForwarded() && node.streamChildAndSuccessorIds().allMatch(orphanIds::contains)) {
        orphanIds.add(node.id());
        version += VERSION_GAP;
      }
      pathIds.add(node.id());
      pathNodes.add(
          new TreeNode(
              node.id(), version, owner, node.division(), node.firstChildId(), node.successorId()));
    }
    var leafIdsByLabel = new TreeMap<Long, long[]>();
    orphansByLabel.forEach((label, leafIds) -> leafIdsByLabel.put(label, leafIds.toLongArray()));
    return new OrphanAssignment(List.copyOf(pathNodes.reversed()), leafIdsByLabel);
  }
}
