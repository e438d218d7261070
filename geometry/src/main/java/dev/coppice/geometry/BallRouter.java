package dev.coppice.geometry;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Routes through a chain of {@link Division.Balls} nodes, each the remainder of the previous one,
 * as one ordered list of balls.
 */
final class BallRouter implements Router {
  /** Distances are computed a block at a time, because most searches stop at an enclosing ball. */
  private static final int BLOCK_SIZE = 512;

  private final List<CenterTable> blocks = new ArrayList<>();
  private final double[] blockDistances;
  private final double[] radii;
  private final TreeEntry[] children;
  private final TreeEntry remainder;
  private final double[] squaredDistances;
  private long queryNumber;

  /** The length of the prefix of {@link #squaredDistances} that belongs to the current query. */
  private int computedCount;

  BallRouter(int dimension, TreeEntry head) {
    FloatArrayList chainCenters = new FloatArrayList();
    DoubleArrayList chainRadii = new DoubleArrayList();
    List<TreeEntry> chainChildren = new ArrayList<>();
    TreeEntry entry = head;
    while (entry.node.division() instanceof Division.Balls balls) {
      chainCenters.addElements(chainCenters.size(), balls.centers());
      chainRadii.addElements(chainRadii.size(), balls.radii());
      chainChildren.addAll(List.of(entry.children));
      entry = chainChildren.removeLast();
    }
    remainder = entry;
    for (int start = 0; start < chainCenters.size(); start += BLOCK_SIZE * dimension) {
      int end = Math.min(start + BLOCK_SIZE * dimension, chainCenters.size());
      blocks.add(new CenterTable(dimension, chainCenters.subList(start, end).toFloatArray()));
    }
    blockDistances = new double[blocks.getFirst().getCenterCount()];
    radii = chainRadii.toDoubleArray();
    children = chainChildren.toArray(TreeEntry.NO_CHILDREN);
    squaredDistances = new double[radii.length];
  }

  @Override
  public TreeEntry findChild(Traversal traversal) {
    startQuery(traversal);
    for (int ball = 0; ball < radii.length; ball++) {
      if (ball == computedCount) {
        computeNextBlock(traversal);
      }
      if (squaredDistances[ball] <= radii[ball] * radii[ball]) {
        return children[ball];
      }
    }
    return remainder;
  }

  @Override
  public void pushChildren(Traversal traversal, double radius, double lowerBound) {
    startQuery(traversal);
    double exteriorBound = lowerBound;
    for (int ball = 0; ball < radii.length; ball++) {
      if (ball == computedCount) {
        computeNextBlock(traversal);
      }
      double limit = Bounds.roundUp(radii[ball] + radius);
      if (squaredDistances[ball] <= limit * limit) {
        double distance = Math.sqrt(squaredDistances[ball]);
        double bound = Math.max(exteriorBound, Bounds.computeDistanceToBall(distance, radii[ball]));
        if (bound <= radius) {
          traversal.push(children[ball], bound);
        }
        exteriorBound =
            Math.max(exteriorBound, Bounds.computeDistanceToExterior(distance, radii[ball]));
        if (exteriorBound > radius) {
          return;
        }
      }
    }
    traversal.push(remainder, exteriorBound);
  }

  private void startQuery(Traversal traversal) {
    if (queryNumber != traversal.getQueryNumber()) {
      queryNumber = traversal.getQueryNumber();
      computedCount = 0;
    }
  }

  private void computeNextBlock(Traversal traversal) {
    CenterTable block = blocks.get(computedCount / BLOCK_SIZE);
    block.computeSquaredDistances(traversal.getQuery(), blockDistances);
    System.arraycopy(blockDistances, 0, squaredDistances, computedCount, block.getCenterCount());
    computedCount += block.getCenterCount();
  }
}
