package dev.coppice.geometry.partition;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a leaf that lies in earlier, unused balls. It is empty until those balls are dropped.
 * The cell that drops them must own it at that moment, so that no vector changes its cell.
 */
public record BallOverlap(long leafId, Division.Balls balls) {
  /**
   * Plans to give each overlap leaves of its own, and to move those. It skips the overlaps whose
   * leaves the cell no longer owns, so the plan may move nothing.
   *
   * @param pathNodes the cell's leaves and their ancestors
   */
  public static SplitPlan planTransfer(
      List<BallOverlap> overlaps, List<TreeNode> pathNodes, long label, long firstFreeNodeId) {
    List<TreeNode> refinements = new ArrayList<>();
    LongList movedLeafIds = new LongArrayList();
    long nextId = firstFreeNodeId;
    for (BallOverlap overlap : overlaps) {
      for (TreeNode leaf : pathNodes) {
        if (leaf.id() == overlap.leafId && leaf.isActiveLeaf() && leaf.owner() == label) {
          TreeNode link = new TreeNode(leaf.id(), leaf.version() + 1, label, overlap.balls, nextId);
          refinements.add(link);
          link.streamChildIds().forEach(id -> refinements.add(TreeNode.createLeaf(id, label)));
          link.streamChildIds().limit(overlap.balls.centerCount()).forEach(movedLeafIds::add);
          nextId += link.getChildCount();
        }
      }
    }
    return new SplitPlan(refinements, movedLeafIds.toLongArray());
  }
}
