package dev.coppice.geometry;

import static java.util.Objects.requireNonNull;

import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The union of several {@link LeafPaths}, with the highest version of each id. Unlike a {@link
 * RoutingTree} it spends no time or memory on absent children.
 */
final class PathIndex {
  /** One node, in its complete form, if that is known, or else its partial form. */
  record Branch(
      long id,
      long version,
      long firstChildId,
      int childCount,
      @Nullable Division division,
      long successorId,
      @Nullable TreeNode completeNode) {
    boolean isBetterThan(Branch other) {
      return version > other.version
          || (version == other.version && other.completeNode == null && completeNode != null);
    }
  }

  /** The predicate of a child, which stays the same when a drop gives the child another parent. */
  private record Center(Division division, int row) {}

  private final Long2ObjectMap<Branch> branchesById = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Center> centersById = new Long2ObjectOpenHashMap<>();
  private final long[] sortedIds;

  PathIndex(List<LeafPaths> sources) {
    for (LeafPaths paths : sources) {
      for (TreeNode node : paths.nodes()) {
        addBranch(
            new Branch(
                node.id(),
                node.version(),
                node.firstChildId(),
                node.getChildCount(),
                node.division(),
                node.hasSuccessor() ? node.successorId() : 0,
                node));
      }
      for (PartialNode node : paths.partialNodes()) {
        addBranch(
            new Branch(
                node.id(),
                node.version(),
                node.firstChildId(),
                node.childCount(),
                node.division(),
                node.successorId(),
                null));
        for (int row = 0; row < node.centerChildIds().length; row++) {
          centersById.put(node.centerChildIds()[row], new Center(node.division(), row));
        }
      }
    }
    sortedIds = branchesById.keySet().toLongArray();
    Arrays.sort(sortedIds);
    for (LeafPaths paths : sources) {
      for (TreeNode node : paths.nodes()) {
        Division division = node.division();
        if (division != null) {
          for (long id : findIds(node.firstChildId(), division.centerCount())) {
            centersById.put(id, new Center(division, (int) (id - node.firstChildId())));
          }
        }
      }
    }
  }

  /**
   * Returns a node, its descendants and those of its successor, parents first; empty if there is no
   * such id.
   */
  List<Branch> listSubtree(long topId) {
    List<Branch> branches = new ArrayList<>();
    if (branchesById.containsKey(topId)) {
      branches.add(branchesById.get(topId));
    }
    for (int index = 0; index < branches.size(); index++) {
      if (index >= sortedIds.length) {
        throw new IllegalArgumentException("a child id below id=%d is used twice".formatted(topId));
      }
      Branch branch = branches.get(index);
      for (long id : findChildIds(branch)) {
        branches.add(branchesById.get(id));
      }
      if (branch.successorId != 0 && branchesById.containsKey(branch.successorId)) {
        branches.add(branchesById.get(branch.successorId));
      }
    }
    return branches;
  }

  /** Returns the children that are present, ascending. */
  long[] findChildIds(Branch branch) {
    return findIds(branch.firstChildId, branch.childCount);
  }

  /** Implements {@link LeafPaths#merge}. */
  LeafPaths selectPaths(Predicate<TreeNode> isKept, int maxCopiedCenterCount) {
    List<Branch> branches = listSubtree(TreeNode.ROOT_ID);
    LongSet keptIds = new LongOpenHashSet();
    LongSet idsWithLastLeaf = new LongOpenHashSet();
    for (Branch branch : branches.reversed()) {
      boolean isKeptLeaf =
          branch.childCount == 0 && isKept.test(requireNonNull(branch.completeNode));
      if (isKeptLeaf
          || Arrays.stream(findChildIds(branch)).anyMatch(keptIds::contains)
          || (branch.successorId != 0 && keptIds.contains(branch.successorId))) {
        keptIds.add(branch.id);
      }
      if (isKeptLeaf
          || (branch.childCount > 0
              && idsWithLastLeaf.contains(branch.firstChildId + branch.childCount - 1))) {
        idsWithLastLeaf.add(branch.id);
      }
    }
    List<TreeNode> nodes = new ArrayList<>();
    List<PartialNode> partialNodes = new ArrayList<>();
    int budget = maxCopiedCenterCount;
    for (Branch branch : branches) {
      if (!keptIds.contains(branch.id)) {
        continue;
      }
      int cost =
          idsWithLastLeaf.contains(branch.id) ? 0 : requireNonNull(branch.division).centerCount();
      if (branch.completeNode != null && cost <= budget) {
        budget -= cost;
        nodes.add(branch.completeNode);
      } else {
        long[] childIds = Arrays.stream(findChildIds(branch)).filter(keptIds::contains).toArray();
        partialNodes.add(restrict(branch, childIds));
      }
    }
    return new LeafPaths(List.copyOf(nodes), List.copyOf(partialNodes));
  }

  /** Returns an inner node with only the centers of {@code childIds}, which ascend. */
  PartialNode restrict(Branch branch, long[] childIds) {
    long remainderId = branch.firstChildId + branch.childCount - 1;
    long[] ids =
        Arrays.stream(childIds)
            .filter(id -> id != remainderId || branch.division instanceof Division.NearestCenter)
            .toArray();
    float[] rows = {};
    double[] radii = new double[ids.length];
    for (int index = 0; index < ids.length; index++) {
      Center center = requireNonNull(centersById.get(ids[index]));
      int dimension = center.division.centers().length / center.division.centerCount();
      rows = index == 0 ? new float[ids.length * dimension] : rows;
      System.arraycopy(
          center.division.centers(), center.row * dimension, rows, index * dimension, dimension);
      if (center.division instanceof Division.Balls balls) {
        radii[index] = balls.radii()[center.row];
      }
    }
    Division division =
        branch.division instanceof Division.Balls balls
            ? new Division.Balls(rows, radii, balls.isCover())
            : new Division.NearestCenter(rows, ids.length);
    return new PartialNode(
        branch.id,
        branch.version,
        branch.firstChildId,
        branch.childCount,
        ids,
        division,
        branch.successorId);
  }

  private void addBranch(Branch branch) {
    branchesById.merge(branch.id, branch, (old, next) -> next.isBetterThan(old) ? next : old);
  }

  private long[] findIds(long firstId, int count) {
    return Arrays.copyOfRange(
        sortedIds, findInsertionIndex(firstId), findInsertionIndex(firstId + count));
  }

  private int findInsertionIndex(long id) {
    int index = Arrays.binarySearch(sortedIds, id);
    return index >= 0 ? index : -index - 1;
  }
}
