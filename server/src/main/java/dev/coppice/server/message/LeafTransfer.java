package dev.coppice.server.message;

import dev.coppice.geometry.TreeNode;
import java.util.List;

/**
 * What moves with the points in a handoff.
 *
 * @param pathNodes the leaves, already owned by the recipient, and their ancestors
 * @param plannedGroups the leaves of the cells that a bulk import still expects among them
 */
public record LeafTransfer(
    List<TreeNode> pathNodes, List<Watermark> watermarks, List<long[]> plannedGroups) {}
