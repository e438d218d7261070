package dev.coppice.geometry;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One version of one node of the routing tree. The region of an id never shrinks. It grows only by
 * the region of a dropped ball that the same cell owned, or by part of a forwarded leaf. Refine,
 * handoff and rebuild each replace a node by one with the next version, so copies of the tree merge
 * by keeping the highest version of each id.
 *
 * @param version 1 for a new node; 0 for a placeholder, which is a child whose record is absent
 * @param owner the label of the cell that owns a leaf; routing ignores it in an inner node
 * @param division null in a leaf
 * @param firstChildId child {@code i} of an inner node has the id {@code firstChildId + i}
 * @param successorId 0, or the root of the tree that a rebuild is filling. The root of the old tree
 *     names it, and so does each old leaf that is <em>forwarded</em>: the successor routes its
 *     vectors, and its owner only stores the record.
 */
public record TreeNode(
    long id,
    long version,
    long owner,
    @Nullable Division division,
    long firstChildId,
    @Added long successorId) {
  /** The id of the node whose region is all of space. */
  public static final long ROOT_ID = 0;

  /** The owner of a placeholder. No cell has this label. */
  public static final long NO_OWNER = 0;

  public TreeNode(
      long id, long version, long owner, @Nullable Division division, long firstChildId) {
    this(id, version, owner, division, firstChildId, 0);
  }

  /** Returns the first version of a leaf. */
  public static TreeNode createLeaf(long id, long owner) {
    return new TreeNode(id, 1, owner, null, 0);
  }

  public static TreeNode createPlaceholder(long id) {
    return new TreeNode(id, 0, NO_OWNER, null, 0);
  }

  public boolean isLeaf() {
    return division == null;
  }

  public boolean isForwarded() {
    return division == null && successorId != 0;
  }

  /** Returns whether this is a leaf whose owner stores its points. */
  public boolean isActiveLeaf() {
    return division == null && successorId == 0;
  }

  /** Returns whether this is the root of a tree that is being rebuilt. */
  public boolean hasSuccessor() {
    return division != null && successorId != 0;
  }

  /** Returns the number of children, which is 0 for a leaf. */
  public int getChildCount() {
    return division == null ? 0 : division.getChildCount();
  }

  public LongStream streamChildIds() {
    return LongStream.range(0, getChildCount()).map(index -> firstChildId + index);
  }

  public LongStream streamChildAndSuccessorIds() {
    return hasSuccessor()
        ? LongStream.concat(streamChildIds(), LongStream.of(successorId))
        : streamChildIds();
  }

  /** Returns this node with the division object of {@code other}, if that has the same values. */
  public TreeNode shareDivision(@Nullable TreeNode other) {
    return division != null && other != null && division.hasSameValues(other.division)
        ? new TreeNode(id, version, owner, other.division, firstChildId, successorId)
        : this;
  }

  /** Returns the next version of this node, owned by {@code newOwner}. */
  public TreeNode withOwner(long newOwner) {
    return new TreeNode(id, version + 1, newOwner, division, firstChildId, successorId);
  }

  /** Returns the next version of this root, which starts a rebuild, or of this leaf, forwarded. */
  public TreeNode withSuccessor(long newSuccessorId) {
    return new TreeNode(id, version + 1, owner, division, firstChildId, newSuccessorId);
  }
}
