package dev.coppice.geometry.partition;

import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * The pieces into which the cell {@code label} divides its old leaves.
 *
 * @param divisions for each old leaf, its next version and its descendants, parents first. The
 *     owner of a leaf among them is the cell that its points belong to in the new tree.
 */
public record DrainPlan(long label, long successorId, List<List<TreeNode>> divisions) {
  /**
   * Returns the records that divide the old leaves, and forward the pieces whose points stay.
   *
   * @param excludedLeafIds the old leaves that have since got a point that does not stay
   */
  public List<TreeNode> createChanges(LongSet excludedLeafIds) {
    List<TreeNode> changes = new ArrayList<>();
    for (List<TreeNode> nodes : divisions) {
      boolean canForward = !excludedLeafIds.contains(nodes.getFirst().id());
      for (TreeNode node : nodes) {
        boolean isForwarded = canForward && node.isLeaf() && node.owner() == label;
        if (isForwarded || nodes.size() > 1) {
          changes.add(
              new TreeNode(
                  node.id(),
                  node.version(),
                  label,
                  node.division(),
                  node.firstChildId(),
                  isForwarded ? successorId : 0));
        }
      }
    }
    return changes;
  }

  /** Returns the handoffs of the other pieces, which follow those changes. */
  public List<HandoffPlan> listHandoffs() {
    var leafIdsByLabel = new TreeMap<Long, LongArrayList>();
    divisions.stream()
        .flatMap(List::stream)
        .filter(node -> node.isLeaf() && node.owner() != label)
        .forEach(
            leaf ->
                leafIdsByLabel
                    .computeIfAbsent(leaf.owner(), _ -> new LongArrayList())
                    .add(leaf.id()));
    List<HandoffPlan> handoffs = new ArrayList<>();
    leafIdsByLabel.forEach(
        (recipient, leafIds) ->
            handoffs.add(
                new HandoffPlan(new SplitPlan(List.of(), leafIds.toLongArray()), recipient)));
    return handoffs;
  }
}
