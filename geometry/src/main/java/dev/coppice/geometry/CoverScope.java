package dev.coppice.geometry;

import org.jspecify.annotations.Nullable;

/**
 * A position in the cover tree, and the invariants that a cover node there must keep. A ball of a
 * cover node opens a new scope. The remainder, and each child of any other division, stays in the
 * scope of its parent, and so keeps the parent's center and level. Immutable.
 */
public final class CoverScope {
  /** The scope of the root, whose ball is all of space. */
  public static final CoverScope ROOT = new CoverScope(null, Double.POSITIVE_INFINITY, null, null);

  /** Level {@code i} has the radius {@code 2^(i / LEVELS_PER_DOUBLING)}. */
  private static final int LEVELS_PER_DOUBLING = 8;

  /** Siblings are farther apart than this share of the smaller radius. */
  private static final double SEPARATION_RATIO = 0.25;

  private final float @Nullable [] center;
  private final double radius;

  /** The last cover node above this position in the same scope, and that node's own position. */
  private final Division.@Nullable Balls siblings;

  private final @Nullable CoverScope previous;

  private CoverScope(
      float @Nullable [] center,
      double radius,
      Division.@Nullable Balls siblings,
      @Nullable CoverScope previous) {
    this.center = center;
    this.radius = radius;
    this.siblings = siblings;
    this.previous = previous;
  }

  /** Returns the radius of the lowest level that is at least {@code radius}, or 0 for 0. */
  public static double roundUpToLevel(double radius) {
    if (radius == 0) {
      return 0;
    }
    double levelRadius = 0;
    for (int level = 0; levelRadius < radius; level++) {
      levelRadius =
          Math.scalb(
              StrictMath.pow(2, (double) level / LEVELS_PER_DOUBLING), Math.getExponent(radius));
    }
    return levelRadius;
  }

  /** Returns whether two siblings with these radii may have their centers this far apart. */
  public static boolean isSeparated(
      double squaredDistance, double firstRadius, double secondRadius) {
    double separation = SEPARATION_RATIO * Math.min(firstRadius, secondRadius);
    return squaredDistance > separation * separation;
  }

  /** Returns the scope of child {@code index} of a node in this scope. */
  public CoverScope createChildScope(Division division, int index) {
    if (!(division instanceof Division.Balls balls && balls.isCover())) {
      return this;
    }
    return index == balls.centerCount()
        ? new CoverScope(center, radius, balls, this)
        : new CoverScope(balls.copyCenter(index), balls.radii()[index], null, null);
  }

  /**
   * Returns whether a new ball has a lower level than the ball of this scope, has its center in
   * that ball, and is separated from the balls that the scope already has.
   */
  public boolean canAddBall(float[] newCenter, double newRadius) {
    if (newRadius >= radius
        || newRadius != roundUpToLevel(newRadius)
        || (center != null
            && Distance.computeSquaredDistance(newCenter, center) > radius * radius)) {
      return false;
    }
    for (CoverScope scope = this; scope != null && scope.siblings != null; scope = scope.previous) {
      Division.Balls balls = scope.siblings;
      for (int ball = 0; ball < balls.centerCount(); ball++) {
        double squaredDistance =
            Distance.computeSquaredDistance(newCenter, balls.centers(), ball * newCenter.length);
        if (!isSeparated(squaredDistance, newRadius, balls.radii()[ball])) {
          return false;
        }
      }
    }
    return true;
  }
}
