package dev.coppice.geometry;

/**
 * An inner node of the routing tree, with the centers of only some of its children. That suffices
 * to route a vector that is known to be in one of them, or in the remainder.
 *
 * @param childCount the number of children of the complete node
 * @param centerChildIds the children whose centers are present, ascending
 * @param division the complete node's division, restricted to those centers
 * @param successorId see {@link TreeNode#successorId}
 */
public record PartialNode(
    long id,
    long version,
    long firstChildId,
    int childCount,
    long[] centerChildIds,
    Division division,
    @Added long successorId) {}
