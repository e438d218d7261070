package dev.coppice.geometry.partition;

import dev.coppice.geometry.CoverScope;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.clustering.DistanceMatrix;
import dev.coppice.geometry.clustering.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Chooses the balls of one cover node: a greedy net of the candidates, highest level first. */
final class CoverNet {
  /**
   * A ball takes the level of a sibling that contains its center and is at most this much larger. A
   * bisector with a smaller sibling prunes only for queries inside that sibling.
   */
  private static final double MAX_RAISE_RATIO = 1.5;

  /** An optional ball is omitted within this share of the radius of a much larger one. */
  private static final double NESTED_DISTANCE_RATIO = 0.6;

  /** How much larger that is. Distinct clusters differ less than near-duplicates do. */
  private static final double MIN_NESTED_RATIO = 8;

  /** Exceeds the relative error of an estimated squared distance. */
  private static final double ESTIMATE_MARGIN = 0.999;

  /**
   * A candidate or a chosen ball.
   *
   * @param isOptional whether its cluster is too small for a ball inside a much wider cluster
   */
  record Ball(float[] center, double radius, boolean isOptional) {}

  private CoverNet() {}

  /** Returns the candidates that keep the invariants of {@code scope}, with the radii of levels. */
  static List<Ball> selectBalls(List<Ball> candidates, CoverScope scope) {
    List<Ball> sorted =
        candidates.stream().sorted(Comparator.comparingDouble(Ball::radius).reversed()).toList();
    if (sorted.isEmpty()) {
      return sorted;
    }
    var matrix = new DistanceMatrix(sorted.stream().map(Ball::center).toList(), true);
    double[] fittedRadii =
        sorted.stream().mapToDouble(ball -> CoverScope.roundUpToLevel(ball.radius())).toArray();
    double[] chosenRadii = new double[sorted.size()];
    Arrays.fill(chosenRadii, -1);
    List<Ball> chosen = new ArrayList<>();
    for (int index = 0; index < sorted.size(); index++) {
      Ball ball = sorted.get(index);
      double[] squaredDistances = matrix.getRow(index);
      double radius = fittedRadii[index];
      double raisedRadius = radius;
      double nearest = Double.POSITIVE_INFINITY;
      boolean isNested = false;
      for (int other = 0; other < index; other++) {
        double otherRadius = fittedRadii[other];
        double squaredDistance = squaredDistances[other];
        if (chosenRadii[other] >= 0 && squaredDistance <= otherRadius * otherRadius) {
          nearest = Math.min(nearest, ESTIMATE_MARGIN * squaredDistance);
          if (otherRadius <= MAX_RAISE_RATIO * radius) {
            raisedRadius = Math.max(raisedRadius, otherRadius);
          }
          double nestedDistance = NESTED_DISTANCE_RATIO * otherRadius;
          isNested |=
              otherRadius > MIN_NESTED_RATIO * radius
                  && squaredDistance < nestedDistance * nestedDistance;
        }
      }
      for (double choice : new double[] {raisedRadius, radius}) {
        if (!(isNested && ball.isOptional())
            && CoverScope.isSeparated(nearest, choice, choice)
            && scope.canAddBall(ball.center(), choice)) {
          chosenRadii[index] = choice;
          chosen.add(new Ball(ball.center(), choice, false));
          break;
        }
      }
    }
    return chosen;
  }

  static Division createDivision(List<Ball> balls) {
    return new Division.Balls(
        Vectors.concatenate(balls.stream().map(Ball::center).toList()),
        balls.stream().mapToDouble(Ball::radius).toArray(),
        true);
  }
}
