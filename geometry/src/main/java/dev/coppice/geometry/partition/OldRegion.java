package dev.coppice.geometry.partition;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.LeafSelector;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Describes the leaves that a cell has in the old tree of a rebuild exactly, for a {@link
 * LeafSelector}. The description has every center that competes for a vector of those leaves, and
 * omits the balls that are too far from them.
 */
public final class OldRegion {
  private static final long INSIDE = 1;

  private OldRegion() {}

  /**
   * Returns a complete tree in which a vector's leaf has an owner if the vector is in an old one of
   * {@code leafIds}.
   *
   * @param pathNodes {@code leafIds} and their complete ancestors, parents first
   */
  public static List<TreeNode> describe(List<TreeNode> pathNodes, long[] leafIds) {
    LongSet ownedIds = new LongOpenHashSet(leafIds);
    LongSet pathIds = LongOpenHashSet.toSet(pathNodes.stream().mapToLong(TreeNode::id));
    LongSet oldIds = LongOpenHashSet.of(TreeNode.ROOT_ID);
    List<TreeNode> oldNodes = new ArrayList<>();
    Long2LongMap labelsById = new Long2LongOpenHashMap();
    // The innermost ball around each node, and those around the leaves by their ids.
    Long2ObjectMap<ChainBall> ballsByNodeId = new Long2ObjectOpenHashMap<>();
    Map<Long, ChainBall> enclosingBalls = new LinkedHashMap<>();
    boolean isUnbounded = false;
    for (TreeNode node : pathNodes) {
      if (!oldIds.contains(node.id())) {
        continue;
      }
      oldNodes.add(node);
      ChainBall ball = ballsByNodeId.get(node.id());
      if (node.isLeaf()) {
        labelsById.put(node.id(), ownedIds.contains(node.id()) ? INSIDE : TreeNode.NO_OWNER);
      }
      if (ownedIds.contains(node.id()) && ball == null) {
        isUnbounded = true;
      } else if (ownedIds.contains(node.id())) {
        enclosingBalls.put(ball.link().firstChildId() + ball.index(), ball);
      }
      for (long childId : node.streamChildIds().filter(pathIds::contains).toArray()) {
        int index = (int) (childId - node.firstChildId());
        oldIds.add(childId);
        ballsByNodeId.put(childId, isBall(node, index) ? ChainBall.of(node, index) : ball);
      }
    }
    for (TreeNode node : oldNodes) {
      for (long childId : node.streamChildIds().filter(id -> !pathIds.contains(id)).toArray()) {
        int index = (int) (childId - node.firstChildId());
        if (isUnbounded
            || !isBall(node, index)
            || enclosingBalls.values().stream().anyMatch(ball -> ball.intersects(node, index))) {
          labelsById.put(childId, TreeNode.NO_OWNER);
        }
      }
    }
    return PrunedCopy.create(
        oldNodes, labelsById, TreeNode.NO_OWNER, TreeNode.createLeaf(TreeNode.ROOT_ID, INSIDE), 1);
  }

  private static boolean isBall(TreeNode node, int childIndex) {
    return node.division() instanceof Division.Balls balls && childIndex < balls.centerCount();
  }
}
