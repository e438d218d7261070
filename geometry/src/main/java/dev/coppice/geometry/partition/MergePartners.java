package dev.coppice.geometry.partition;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Ranks the cells that a cell could merge with. */
public final class MergePartners {
  private static final int MAX_PARTNER_COUNT = 16;

  /** A subtree beside the path from one of the cell's leaves to the root. */
  private record Sibling(TreeNode node, int siblingCount, double squaredDistance) {}

  private MergePartners() {}

  /**
   * Returns the labels of up to 16 other cells, best first. The owners of sibling leaves come
   * first, because merging with them makes subtrees collapsible: siblings in narrow nodes before
   * those in wide ones, and then by the distance between their centers. The owners of regions that
   * branch off higher in the tree follow. Takes time linear in the size of the tree.
   */
  public static List<Long> findNeighbors(RoutingTree tree, long label) {
    List<TreeNode> level =
        tree.getNodes().stream()
            .filter(node -> node.isActiveLeaf() && node.owner() == label)
            .toList();
    LongOpenHashSet pathIds = new LongOpenHashSet();
    level.forEach(leaf -> pathIds.add(leaf.id()));
    LongLinkedOpenHashSet labels = new LongLinkedOpenHashSet();
    while (!level.isEmpty() && labels.size() < MAX_PARTNER_COUNT) {
      List<Sibling> siblings = new ArrayList<>();
      List<TreeNode> parents = new ArrayList<>();
      for (TreeNode node : level) {
        if (node.id() == tree.getSuccessorId()) {
          continue;
        }
        TreeNode parent = getNode(tree, tree.getParentId(node.id()));
        if (pathIds.add(parent.id())) {
          parents.add(parent);
          addSiblings(tree, parent, (int) (node.id() - parent.firstChildId()), siblings);
        }
      }
      siblings.sort(
          Comparator.comparingInt(Sibling::siblingCount)
              .thenComparingDouble(Sibling::squaredDistance));
      for (Sibling sibling : siblings) {
        addOwners(tree, sibling.node(), label, pathIds, labels);
      }
      level = parents;
    }
    return List.copyOf(labels);
  }

  private static void addSiblings(
      RoutingTree tree, TreeNode parent, int childIndex, List<Sibling> siblings) {
    Division division = Objects.requireNonNull(parent.division());
    int dimension = tree.getDimension();
    // A remainder has no center, and takes that of the last ball.
    int lastCenter = division.centerCount() - 1;
    int offset = Math.min(childIndex, lastCenter) * dimension;
    float[] center = Arrays.copyOfRange(division.centers(), offset, offset + dimension);
    for (int index = 0; index < division.getChildCount(); index++) {
      double squaredDistance =
          Distance.computeSquaredDistance(
              center, division.centers(), Math.min(index, lastCenter) * dimension);
      TreeNode child = getNode(tree, parent.firstChildId() + index);
      siblings.add(new Sibling(child, division.getChildCount(), squaredDistance));
    }
  }

  /** Adds the owners of the leaves under {@code top}, shallowest first, except under pathIds. */
  private static void addOwners(
      RoutingTree tree,
      TreeNode top,
      long label,
      LongOpenHashSet pathIds,
      LongLinkedOpenHashSet labels) {
    ArrayDeque<TreeNode> pending = new ArrayDeque<>(List.of(top));
    while (!pending.isEmpty() && labels.size() < MAX_PARTNER_COUNT) {
      TreeNode node = pending.removeFirst();
      if (node.isActiveLeaf() && node.owner() != label && node.owner() != TreeNode.NO_OWNER) {
        labels.add(node.owner());
      } else if (!pathIds.contains(node.id())) {
        for (int index = 0; index < node.getChildCount(); index++) {
          pending.add(getNode(tree, node.firstChildId() + index));
        }
      }
    }
  }

  private static TreeNode getNode(RoutingTree tree, long id) {
    return Objects.requireNonNull(tree.getNode(id));
  }
}
