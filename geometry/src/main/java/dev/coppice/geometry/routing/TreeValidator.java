package dev.coppice.geometry.routing;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/** Implements {@link RoutingTree#validate}. */
final class TreeValidator {
  private TreeValidator() {}

  static void validate(List<TreeNode> nodes, int dimension) {
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("nodes is empty");
    }
    LongOpenHashSet reachableIds = LongOpenHashSet.of(nodes.getFirst().id());
    LongOpenHashSet recordIds = new LongOpenHashSet();
    for (TreeNode node : nodes) {
      if (!reachableIds.contains(node.id())) {
        throw createException(node, "no earlier node is its parent");
      }
      if (!recordIds.add(node.id())) {
        throw createException(node, "the id is repeated");
      }
      if (node.version() < 1) {
        throw createException(node, "version=%d is not positive".formatted(node.version()));
      }
      Division division = node.division();
      if (division != null) {
        validateDivision(node, division, dimension);
      }
      for (long childId : node.streamChildAndSuccessorIds().toArray()) {
        if (childId == TreeNode.ROOT_ID || !reachableIds.add(childId)) {
          throw createException(node, "child id=%d is already in use".formatted(childId));
        }
      }
    }
  }

  private static void validateDivision(TreeNode node, Division division, int dimension) {
    if (division.getChildCount() < 2) {
      throw createException(
          node, "childCount=%d is less than 2".formatted(division.getChildCount()));
    }
    if (division.centers().length != (long) division.centerCount() * dimension) {
      throw createException(
          node,
          "centers.length=%d differs from centerCount=%d times dimension=%d"
              .formatted(division.centers().length, division.centerCount(), dimension));
    }
    for (float component : division.centers()) {
      if (!Float.isFinite(component)) {
        throw createException(node, "center component=%s is not finite".formatted(component));
      }
    }
    if (division instanceof Division.Balls balls) {
      for (double radius : balls.radii()) {
        if (radius < 0 || !Double.isFinite(radius)) {
          throw createException(node, "radius=%s is negative or not finite".formatted(radius));
        }
      }
    }
  }

  private static IllegalArgumentException createException(TreeNode node, String reason) {
    return new IllegalArgumentException("node id=%d: %s".formatted(node.id(), reason));
  }
}
