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
  private final CenterTable table;
  private final double[] radii;
  private final TreeEntry[] children;
  private final TreeEntry remainder;
  private final double[] squaredDistances;
  private long queryNumber;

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
    table = new CenterTable(dimension, chainCenters.toFloatArray());
    radii = chainRadii.toDoubleArray();
    children = chainChildren.toArray(TreeEntry.NO_CHILDREN);
    squaredDistances = new double[radii.length];
  }

  @Override
  public TreeEntry findChild(Traversal traversal) {
    computeDistances(traversal);
    for (int ball = 0; ball < radii.length; ball++) {
      if (squaredDistances[ball] <= radii[ball] * radii[ball]) {
        return children[ball];
      }
    }
    return remainder;
  }

  @Override
  public void pushChildren(Traversal traversal, double radius, double lowerBound) {
    computeDistances(traversal);
    double exteriorBound = lowerBound;
    for (int ball = 0; ball < radii.length; ball++) {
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

  private void computeDistances(Traversal traversal) {
    if (queryNumber != traversal.getQueryNumber()) {
      queryNumber = traversal.getQueryNumber();
      table.computeSquaredDistances(traversal.getQuery(), squaredDistances);
    }
  }
}
