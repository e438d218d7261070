package dev.coppice.server.message;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.PartialNode;
import dev.coppice.geometry.TreeNode;
import java.util.List;

/**
 * What moves with the points in a handoff.
 *
 * @param pathNodes the leaves, already owned by the recipient, and their complete ancestors
 * @param plannedGroups the leaves of the cells that a bulk import still expects among them
 * @param partialNodes the other ancestors
 */
public record LeafTransfer(
    List<TreeNode> pathNodes,
    List<Watermark> watermarks,
    List<long[]> plannedGroups,
    List<PartialNode> partialNodes) {
  public LeafTransfer(LeafPaths paths, List<Watermark> watermarks, List<long[]> plannedGroups) {
    this(paths.nodes(), watermarks, plannedGroups, paths.partialNodes());
  }

  public LeafPaths getPaths() {
    return new LeafPaths(pathNodes, partialNodes);
  }
}
