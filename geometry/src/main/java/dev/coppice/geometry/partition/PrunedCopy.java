package dev.coppice.geometry.partition;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Copies the part of a tree that leads to some <em>labeled</em> nodes. The copy routes a vector of
 * such a node to a leaf whose owner is that label, because it only lacks competing centers.
 */
final class PrunedCopy {
  /** The label of a node whose descendants have different labels. No cell has it. */
  private static final long MIXED = -1;

  /** Stands for a remainder that leads to no labeled node. No tree node has this id. */
  private static final long UNLABELED_ID = Long.MIN_VALUE;

  private record PendingNode(long sourceId, long id, long version) {}

  private final Long2ObjectMap<TreeNode> nodesById = new Long2ObjectOpenHashMap<>();
  private final Long2LongMap labelsById;

  private PrunedCopy(List<TreeNode> pathNodes, Long2LongMap labeledIds, long defaultLabel) {
    labelsById = new Long2LongOpenHashMap(labeledIds);
    labelsById.put(UNLABELED_ID, defaultLabel);
    for (TreeNode node : pathNodes.reversed()) {
      nodesById.put(node.id(), node);
      long[] labels =
          Arrays.stream(findKeptChildIds(node)).map(labelsById::get).distinct().toArray();
      if (labels.length > 0) {
        labelsById.put(node.id(), labels.length == 1 ? labels[0] : MIXED);
      }
    }
  }

  /**
   * Returns the copy, parents first. Its root is the next version of {@code target}, and its other
   * nodes have consecutive ids from {@code firstFreeNodeId}.
   *
   * @param pathNodes the ancestors of the labeled nodes, parents first; the first one is copied
   * @param defaultLabel the owner of each remainder that leads to no labeled node
   */
  static List<TreeNode> create(
      List<TreeNode> pathNodes,
      Long2LongMap labeledIds,
      long defaultLabel,
      TreeNode target,
      long firstFreeNodeId) {
    return new PrunedCopy(pathNodes, labeledIds, defaultLabel)
        .copyNodes(pathNodes.getFirst().id(), target, firstFreeNodeId);
  }

  private List<TreeNode> copyNodes(long topId, TreeNode target, long firstFreeNodeId) {
    List<TreeNode> copies = new ArrayList<>();
    var pending = new ArrayDeque<PendingNode>();
    pending.add(new PendingNode(topId, target.id(), target.version() + 1));
    long nextId = firstFreeNodeId;
    while (!pending.isEmpty()) {
      PendingNode next = pending.removeFirst();
      long label = labelsById.get(next.sourceId);
      if (label != MIXED) {
        copies.add(new TreeNode(next.id, next.version, label, null, 0));
        continue;
      }
      TreeNode source = nodesById.get(next.sourceId);
      long[] childIds = findKeptChildIds(source);
      if (childIds.length == 1) {
        pending.addFirst(new PendingNode(childIds[0], next.id, next.version));
        continue;
      }
      Division division = restrictDivision(source, childIds);
      copies.add(new TreeNode(next.id, next.version, target.owner(), division, nextId));
      for (int index = 0; index < division.getChildCount(); index++) {
        long sourceId = index < childIds.length ? childIds[index] : UNLABELED_ID;
        pending.add(new PendingNode(sourceId, nextId++, 1));
      }
    }
    return copies;
  }

  private long[] findKeptChildIds(TreeNode node) {
    var ids = new LongArrayList();
    for (int index = 0; index < node.getChildCount(); index++) {
      if (labelsById.containsKey(node.firstChildId() + index)) {
        ids.add(node.firstChildId() + index);
      }
    }
    return ids.toLongArray();
  }

  private static Division restrictDivision(TreeNode node, long[] childIds) {
    Division division = requireNonNull(node.division());
    int dimension = division.centers().length / division.centerCount();
    int[] rows =
        Arrays.stream(childIds)
            .mapToInt(id -> (int) (id - node.firstChildId()))
            .filter(row -> row < division.centerCount())
            .toArray();
    float[] centers = new float[rows.length * dimension];
    for (int index = 0; index < rows.length; index++) {
      System.arraycopy(
          division.centers(), rows[index] * dimension, centers, index * dimension, dimension);
    }
    return division instanceof Division.Balls balls
        ? new Division.Balls(
            centers,
            IntStream.of(rows).mapToDouble(row -> balls.radii()[row]).toArray(),
            balls.isCover())
        : new Division.NearestCenter(centers, rows.length);
  }
}
