package dev.coppice.geometry;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells which of a cell's vectors lie in a subset of its leaves. A vector is known to be in an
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
   * Returns an immutable, thread-safe predicate. For a vector in one of {@code ownedLeafIds} it is
   * true if {@link RoutingTree#findLeaf} gives one of {@code selectedLeafIds}. For any other vector
   * its result is unspecified.
   *
   * @param pathNodes the owned leaves and their ancestors, in any order
   * @throws IllegalArgumentException if an owned id is not a leaf, or a selected id is not owned
   */
  public static Predicate<float[]> create(
      int dimension, List<TreeNode> pathNodes, long[] ownedLeafIds, long[] selectedLeafIds) {
    RoutingTree tree = RoutingTree.create(dimension, pathNodes);
    Long2ObjectOpenHashMap<Step> stepsById = new Long2ObjectOpenHashMap<>();
    for (long id : ownedLeafIds) {
      TreeNode leaf = tree.getNode(id);
      if (leaf == null || !leaf.isLeaf()) {
        throw new IllegalArgumentException("owned id=%d is not a leaf of pathNodes".formatted(id));
      }
      stepsById.put(id, Result.UNSELECTED);
    }
    for (long id : selectedLeafIds) {
      if (stepsById.put(id, Result.SELECTED) == null) {
        throw new IllegalArgumentException("selected id=%d is not in ownedLeafIds".formatted(id));
      }
    }
    for (TreeNode node : tree.getPathNodes(ownedLeafIds).reversed()) {
      Division division = node.division();
      if (division != null) {
        stepsById.put(node.id(), createStep(dimension, division, node.firstChildId(), stepsById));
      }
    }
    Step root = stepsById.getOrDefault(TreeNode.ROOT_ID, Result.UNSELECTED);
    return vector -> isSelected(root, vector);
  }

  private static Step createStep(
      int dimension, Division division, long firstChildId, Long2ObjectOpenHashMap<Step> stepsById) {
    IntArrayList indexes = new IntArrayList();
    List<Step> children = new ArrayList<>();
    for (int index = 0; index < division.getChildCount(); index++) {
      Step child = stepsById.get(firstChildId + index);
      if (child != null) {
        indexes.add(index);
        children.add(child);
      }
    }
    int prefixLength = children.size() - 1;
    while (prefixLength > 0
        && children.getLast() instanceof Result last
        && children.get(prefixLength - 1) == last) {
      prefixLength--;
    }
    if (prefixLength == 0) {
      return children.getLast();
    }
    if (division instanceof Division.Balls balls) {
      // A vector in none of the ordered balls of the prefix belongs to the equal children after it.
      boolean hasRemainder = indexes.topInt() == balls.centerCount();
      indexes.size(balls.isCover() ? indexes.size() - (hasRemainder ? 1 : 0) : prefixLength);
      double[] radii = indexes.intStream().mapToDouble(index -> balls.radii()[index]).toArray();
      return new BallStep(
          createTable(dimension, division, indexes), radii, balls.isCover(), List.copyOf(children));
    }
    return new CenterStep(createTable(dimension, division, indexes), List.copyOf(children));
  }

  private static CenterTable createTable(int dimension, Division division, IntArrayList indexes) {
    float[] rows = new float[indexes.size() * dimension];
    for (int row = 0; row < indexes.size(); row++) {
      System.arraycopy(
          division.centers(), indexes.getInt(row) * dimension, rows, row * dimension, dimension);
    }
    return new CenterTable(dimension, rows);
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
