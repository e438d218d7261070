package dev.coppice.geometry.routing;

/**
 * Lower bounds on the Euclidean distance from a query to a region, conservative under rounding.
 *
 * <p>A squared distance between float32 vectors neither overflows nor underflows in float64, so its
 * relative error is at most {@code (dimension + 3) * 2^-53}, under 5e-13 for 4,096 dimensions. That
 * error affects the query's distances, the comparison that assigned a point to its region, and the
 * point's distance from the query. {@link #SLACK} exceeds their sum. A result may be negative.
 */
final class Bounds {
  private static final double SLACK = 1e-11;
  private static final double DOWN = 1 - SLACK;
  private static final double UP = 1 + SLACK;

  private Bounds() {}

  /** Bounds the distance to a ball whose center is {@code centerDistance} from the query. */
  static double computeDistanceToBall(double centerDistance, double radius) {
    return centerDistance * DOWN - radius * UP;
  }

  /** Bounds the distance to the complement of a ball. */
  static double computeDistanceToExterior(double centerDistance, double radius) {
    return radius * DOWN - centerDistance * UP;
  }

  /**
   * Bounds the distance to the vectors that are not farther from a center {@code a} than from a
   * center {@code b}.
   *
   * <p>The difference of the two squared distances is affine, with gradient {@code 2 |a - b|}. A
   * point that is nearer to the query than {@code a} is within {@code 2 |query - a|} of {@code a},
   * so the rounding error of its assignment is a small multiple of {@code squaredDistanceToA}. Any
   * other point satisfies the bound trivially.
   *
   * @param separation the distance from {@code a} to {@code b}, or any upper bound on it
   */
  static double computeDistanceToHalfSpace(
      double squaredDistanceToA, double squaredDistanceToB, double separation) {
    double difference = squaredDistanceToA * DOWN - squaredDistanceToB;
    return difference <= 0 ? 0 : difference / (2 * UP * separation);
  }

  /**
   * Bounds {@code |x - a|^2 - |x - b|^2} from above for a vector {@code x} that is in the ball
   * around {@code a} and outside the ball around {@code b}.
   */
  static double computeRadicalOffset(double radiusOfA, double radiusOfB) {
    return radiusOfA * radiusOfA * UP - radiusOfB * radiusOfB * DOWN;
  }

  /** Returns a value that is at least the exact value of the computed {@code distance}. */
  static double roundUp(double distance) {
    return distance * UP;
  }
}
