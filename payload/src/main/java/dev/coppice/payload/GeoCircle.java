package dev.coppice.payload;

/**
 * The locations within a great-circle distance of a center. It uses {@link StrictMath}, so that all
 * replicas agree on a location at the boundary, which geometry libraries do not promise.
 */
public final class GeoCircle {
  public static final double EARTH_RADIUS_METERS = 6_371_008.8;

  /** Includes a location whose distance the caller computed with other rounding errors. */
  private static final double TOLERANCE_METERS = 1e-7;

  private static final double BOUNDS_MARGIN_DEGREES = 1e-5;

  private final Location center;
  private final double centerCosine;
  private final double maxHaversine;
  private final GeoBox bounds;

  public GeoCircle(Location center, double radiusMeters) {
    this.center = center;
    centerCosine = computeCosine(center.latitude());
    double angle = (radiusMeters + TOLERANCE_METERS) / EARTH_RADIUS_METERS;
    maxHaversine = angle >= Math.PI ? Double.POSITIVE_INFINITY : computeHaversine(angle);
    double degrees = Math.toDegrees(angle) + BOUNDS_MARGIN_DEGREES;
    double south = center.latitude() - degrees;
    double north = center.latitude() + degrees;
    if (south <= -90 || north >= 90) {
      bounds = new GeoBox(Math.max(south, -90), Math.min(north, 90), -180, 180);
    } else {
      double sine = Math.min(1, StrictMath.sin(Math.toRadians(degrees)) / centerCosine);
      double halfWidth = Math.toDegrees(StrictMath.asin(sine)) + BOUNDS_MARGIN_DEGREES;
      bounds =
          new GeoBox(
              south,
              north,
              wrapLongitude(center.longitude() - halfWidth),
              wrapLongitude(center.longitude() + halfWidth));
    }
  }

  /** Returns a box that contains the circle. */
  public GeoBox getBounds() {
    return bounds;
  }

  public boolean contains(double latitude, double longitude) {
    if (!bounds.contains(latitude, longitude)) {
      return false;
    }
    double latitudeAngle = Math.toRadians(latitude - center.latitude());
    double longitudeAngle = Math.toRadians(wrapLongitude(longitude - center.longitude()));
    return computeHaversine(latitudeAngle)
            + centerCosine * computeCosine(latitude) * computeHaversine(longitudeAngle)
        <= maxHaversine;
  }

  private static double computeHaversine(double angle) {
    double sine = StrictMath.sin(angle / 2);
    return sine * sine;
  }

  private static double computeCosine(double degrees) {
    return StrictMath.cos(Math.toRadians(degrees));
  }

  private static double wrapLongitude(double degrees) {
    return degrees > 180 ? degrees - 360 : degrees < -180 ? degrees + 360 : degrees;
  }
}
