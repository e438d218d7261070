package dev.coppice.index.part.scoring;

/**
 * Converts a search radius into a bound on the distance between the computed features of one query
 * and those of any row of one part within that radius. Mutable, so that it can be reused.
 */
final class RadiusMap {
  /** Covers every float64 rounding error that is relative to the result. */
  private static final double RADIUS_FACTOR = 1 + 0x1p-30;

  private double factor;
  private double offset;
  private double featureError;

  /**
   * Declares that the squared distance between exact features is at most {@code factor *
   * squaredRadius + offset}, and that computing them adds at most {@code featureError} to its root.
   */
  void set(double factor, double offset, double featureError) {
    this.factor = factor;
    this.offset = offset;
    this.featureError = featureError;
  }

  void copyFrom(RadiusMap other) {
    set(other.factor, other.offset, other.featureError);
  }

  double getSquaredFeatureRadius(double squaredRadius) {
    double exactRadius = Math.sqrt(Math.max(0, factor * squaredRadius + offset));
    double radius = (exactRadius + featureError) * RADIUS_FACTOR;
    return radius * radius;
  }
}
