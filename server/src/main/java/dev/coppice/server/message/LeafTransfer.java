package dev.coppice.server.message;

import dev.coppice.geometry.LeafPaths;
import dev.coppice.geometry.PartialNode;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.LeafAssignment;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What moves with the points in a handoff.
 *
 * @param pathNodes the leaves, already owned by the recipient, and their complete ancestors
 * @param plannedGroups the leaves of the cells that a bulk import still expects among them
 * @param partialNodes the other ancestors
 * @param record the donor's record of the collection, if it has committed one
 * @param assignments those of a rebuild among the leaves
 */
public record LeafTransfer(
    List<TreeNode> pathNodes,
    List<Watermark> watermarks,
    List<long[]> plannedGroups,
    List<PartialNode> partialNodes,
    @Added @Nullable CollectionRecord record,
    @Added List<LeafAssignment> assignments) {
  public LeafTransfer(LeafPaths paths, List<Watermark> watermarks, List<long[]> plannedGroups) {
    this(paths.nodes(), watermarks, plannedGroups, paths.partialNodes(), null, List.of());
  }

  public LeafPaths getPaths() {
    return new LeafPaths(pathNodes, partialNodes);
  }
}
