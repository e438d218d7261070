package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Removes divisions that no longer separate cells, so that the tree stays bounded under churn. No
 * vector changes its cell, no query visits more cells afterwards, and the next split divides the
 * leaves according to the data that they hold then.
 *
 * <p>A subtree that one cell wholly owns becomes a leaf. That cannot remove a ball from a chain
 * whose later balls are in use, so the owner of a chain's last remainder also drops balls that it
 * owns and whose space falls only to its own leaves. Child ids are consecutive, so only the first
 * balls of a node can go; a node that loses all takes over the children of the next one.
 *
 * <p>Either change of a node needs the leaf at the end of its chain, so a node has one writer.
 */
public final class CollapsePlanner {
  private final long label;
  private final Long2ObjectMap<TreeNode> nodesById = new Long2ObjectOpenHashMap<>();

  /** The nodes whose leaves are all owned. */
  private final LongSet ownedIds;

  private final List<TreeNode> changes = new ArrayList<>();

  private CollapsePlanner(List<TreeNode> pathNodes, long[] leafIds, long label) {
    this.label = label;
    ownedIds = new LongOpenHashSet(leafIds);
    for (TreeNode node : pathNodes.reversed()) {
      nodesById.put(node.id(), node);
      if (!node.isLeaf() && node.streamChildIds().allMatch(ownedIds::contains)) {
        ownedIds.add(node.id());
      }
    }
  }

  /**
   * Returns the next versions of the nodes that change, parents first. There are none during a
   * rebuild, whose two roots must not change.
   *
   * @param pathNodes the cell's leaves and their ancestors, parents first
   */
  public static List<TreeNode> planCollapse(List<TreeNode> pathNodes, long[] leafIds, long label) {
    if (!pathNodes.isEmpty() && pathNodes.getFirst().hasSuccessor()) {
      return List.of();
    }
    CollapsePlanner planner = new CollapsePlanner(pathNodes, leafIds, label);
    Deque<TreeNode> pending = new ArrayDeque<>(pathNodes.stream().limit(1).toList());
    while (!pending.isEmpty()) {
      planner
          .rebuildNode(pending.removeFirst())
          .filter(planner.nodesById::containsKey)
          .forEach(id -> pending.add(planner.nodesById.get(id)));
    }
    return planner.changes;
  }

  /** Rebuilds a node or the chain that it starts, and returns the ids that remain below that. */
  private LongStream rebuildNode(TreeNode node) {
    if (ownedIds.contains(node.id())) {
      if (!node.isLeaf()) {
        changes.add(new TreeNode(node.id(), node.version() + 1, label, null, 0));
      }
      return LongStream.empty();
    }
    if (!(node.division() instanceof Division.Balls)) {
      return node.streamChildIds();
    }
    List<TreeNode> chain = new ArrayList<>();
    long endId = node.id();
    while (!ownedIds.contains(endId)
        && nodesById.containsKey(endId)
        && nodesById.get(endId).division() instanceof Division.Balls balls) {
      TreeNode link = nodesById.get(endId);
      chain.add(link);
      endId = link.firstChildId() + balls.centerCount();
    }
    int[] droppedCounts = ownedIds.contains(endId) ? countDroppable(chain) : new int[chain.size()];
    LongStream.Builder remainingIds = LongStream.builder();
    TreeNode target = node;
    for (int index = 0; index < chain.size(); index++) {
      TreeNode link = chain.get(index);
      int ballCount = link.getChildCount() - 1;
      if (droppedCounts[index] < ballCount) {
        if (droppedCounts[index] > 0 || target.id() != link.id()) {
          changes.add(createSuffix(target, link, droppedCounts[index]));
        }
        link.streamChildIds().limit(ballCount).skip(droppedCounts[index]).forEach(remainingIds);
        target = chain.get(Math.min(index + 1, chain.size() - 1));
      }
    }
    return remainingIds.add(endId).build();
  }

  /**
   * Returns how many leading balls each node of the chain can lose. The last node keeps a ball,
   * because one of its balls is not owned.
   */
  private int[] countDroppable(List<TreeNode> chain) {
    int[] counts = new int[chain.size()];
    for (int index = 0; index < chain.size(); index++) {
      TreeNode link = chain.get(index);
      while (counts[index] < link.getChildCount() - 1 && canDrop(link, counts[index])) {
        counts[index]++;
      }
    }
    return counts;
  }

  private boolean canDrop(TreeNode link, int ballIndex) {
    return ownedIds.contains(link.firstChildId() + ballIndex)
        && ownedIds.containsAll(
            ChainBall.of(link, ballIndex)
                .findSuccessors(id -> ownedIds.contains(id) ? null : nodesById.get(id)));
  }

  /** Returns the next version of {@code target}, with the remaining children of {@code source}. */
  private TreeNode createSuffix(TreeNode target, TreeNode source, int droppedCount) {
    Division.Balls balls = (Division.Balls) requireNonNull(source.division());
    int dimension = balls.centers().length / balls.centerCount();
    Division suffix =
        new Division.Balls(
            Arrays.copyOfRange(balls.centers(), droppedCount * dimension, balls.centers().length),
            Arrays.copyOfRange(balls.radii(), droppedCount, balls.centerCount()),
            balls.isCover());
    return new TreeNode(
        target.id(), target.version() + 1, label, suffix, source.firstChildId() + droppedCount);
  }
}
