package dev.coppice.geometry;

import static java.util.Objects.requireNonNullElse;

import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Determines which of a cell's vectors lie in a subset of its leaves. A vector is known to be in an
 * owned leaf, so only the centers that lead to owned leaves are evaluated, and only down to the
 * first subtree whose owned leaves are all selected or all unselected.
 */
public final class LeafSelector {
  private sealed interface Step {}

  private enum Result implements Step {
    SELECTED,
    UNSELECTED
  }

  private record BallStep(CenterTable table, double[] radii, boolean isCover, List<Step> children)
      implements Step {}

  private record CenterStep(CenterTable table, List<Step> children) implements Step {}

  private LeafSelector() {}

  /**
   * Returns an immutable, thread-safe predicate. For a vector in an owned leaf it is true if {@link
   * RoutingTree#findLeaf} gives one of {@code selectedLeafIds}. For any other vector its result is
   * unspecified.
   *
   * @param paths the paths to the owned leaves
   * @throws IllegalArgumentException if a selected id is not owned
   */
  public static Predicate<float[]> create(int dimension, LeafPaths paths, long[] selectedLeafIds) {
    return create(dimension, paths, selectedLeafIds, List.of());
  }

  /**
   * The same for paths that may {@linkplain LeafPaths#spansBothTrees span both trees} of a rebuild.
   * Their own centers cannot tell in which of the two a vector is.
   *
   * @param oldRegion a complete tree whose leaves with an owner make up the old leaves of {@code
   *     paths}; unused unless those span both trees
   */
  public static Predicate<float[]> create(
      int dimension, LeafPaths paths, long[] selectedLeafIds, List<TreeNode> oldRegion) {
    Long2ObjectOpenHashMap<Step> stepsById = new Long2ObjectOpenHashMap<>();
    for (long id : paths.getLeafIds()) {
      stepsById.put(id, Result.UNSELECTED);
    }
    for (long id : selectedLeafIds) {
      if (stepsById.put(id, Result.SELECTED) == null) {
        throw new IllegalArgumentException("selected id=%d is not a leaf of paths".formatted(id));
      }
    }
    long successorId = paths.getSuccessorId();
    PathIndex index =
        new PathIndex(List.of(successorId == 0 ? paths : paths.select(TreeNode::isActiveLeaf)));
    for (PathIndex.Branch branch : index.listSubtree(TreeNode.ROOT_ID).reversed()) {
      if (index.findChildIds(branch).length > 0) {
        stepsById.put(branch.id(), createStep(dimension, index, branch, stepsById));
      }
    }
    Step oldRoot = stepsById.get(TreeNode.ROOT_ID);
    Step newRoot = successorId == 0 ? null : stepsById.get(successorId);
    if (oldRoot == null || newRoot == null) {
      Step root = requireNonNullElse(oldRoot == null ? newRoot : oldRoot, Result.UNSELECTED);
      return vector -> isSelected(root, vector);
    }
    if (oldRegion.isEmpty()) {
      throw new IllegalArgumentException("paths span both trees, but oldRegion is empty");
    }
    Predicate<float[]> isInOldLeaf =
        create(
            dimension,
            LeafPaths.of(oldRegion),
            oldRegion.stream()
                .filter(node -> node.isLeaf() && node.owner() != TreeNode.NO_OWNER)
                .mapToLong(TreeNode::id)
                .toArray());
    return vector -> {
      boolean isOldSelected = isSelected(oldRoot, vector);
      return isOldSelected == isSelected(newRoot, vector)
          ? isOldSelected
          : isOldSelected == isInOldLeaf.test(vector);
    };
  }

  private static Step createStep(
      int dimension,
      PathIndex index,
      PathIndex.Branch branch,
      Long2ObjectOpenHashMap<Step> stepsById) {
    long[] childIds = index.findChildIds(branch);
    List<Step> children = Arrays.stream(childIds).mapToObj(stepsById::get).toList();
    int prefixLength = children.size() - 1;
    while (prefixLength > 0
        && children.getLast() instanceof Result last
        && children.get(prefixLength - 1) == last) {
      prefixLength--;
    }
    if (prefixLength == 0) {
      return children.getLast();
    }
    if (branch.division() instanceof Division.Balls balls && !balls.isCover()) {
      // A vector in none of the ordered balls of the prefix belongs to the equal children after it.
      childIds = Arrays.copyOf(childIds, prefixLength);
    }
    Division division = index.restrict(branch, childIds).division();
    CenterTable table = new CenterTable(dimension, division.centers());
    return division instanceof Division.Balls balls
        ? new BallStep(table, balls.radii(), balls.isCover(), children)
        : new CenterStep(table, children);
  }

  private static boolean isSelected(Step root, float[] vector) {
    Step step = root;
    while (true) {
      switch (step) {
        case Result result -> {
          return result == Result.SELECTED;
        }
        case CenterStep(CenterTable table, List<Step> children) ->
            step = children.get(CenterTable.findMinimumIndex(computeDistances(table, vector)));
        case BallStep balls -> step = balls.children().get(findBall(balls, vector));
      }
    }
  }

  /** Returns the index of the last child if no ball contains the vector. */
  private static int findBall(BallStep step, float[] vector) {
    double[] squaredDistances = computeDistances(step.table(), vector);
    double[] radii = step.radii();
    int nearest = step.children().size() - 1;
    double minimum = Double.POSITIVE_INFINITY;
    for (int ball = 0; ball < radii.length; ball++) {
      if (squaredDistances[ball] <= radii[ball] * radii[ball] && squaredDistances[ball] < minimum) {
        if (!step.isCover()) {
          return ball;
        }
        nearest = ball;
        minimum = squaredDistances[ball];
      }
    }
    return nearest;
  }

  private static double[] computeDistances(CenterTable table, float[] vector) {
    double[] squaredDistances = new double[table.getCenterCount()];
    table.computeSquaredDistances(vector, squaredDistances);
    return squaredDistances;
  }
}
