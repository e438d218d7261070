package dev.coppice.index.filter;

import dev.coppice.index.column.QuantizedBox;
import dev.coppice.payload.GeoBox;
import dev.coppice.payload.GeoCircle;
import dev.coppice.payload.Location;
import org.jspecify.annotations.Nullable;

/**
 * Decides from its quantized coordinates whether a location is in a circle, unless it is within 9
 * mm of the boundary. That margin exceeds half the diagonal of a unit, and all rounding errors.
 */
final class CircleBounds {
  private static final double MARGIN_RADIANS = 1.4e-9;
  private static final double RELATIVE_MARGIN = 1e-12;
  private static final double MAX_ELLIPSE_RADIANS = 0.1;
  private static final double UNIT_RADIANS = Math.toRadians(QuantizedBox.UNIT_DEGREES);

  private final double latitude;
  private final double longitude;
  private final double cosine;
  private final double sine;

  // A haversine below the first is inside, and one above the second is outside.
  private final double innerHaversine;
  private final double outerHaversine;

  private CircleBounds(Location center, double radiusMeters) {
    latitude = Math.toRadians(center.latitude());
    longitude = Math.toRadians(center.longitude());
    cosine = Math.cos(latitude);
    sine = Math.sin(latitude);
    double angle = radiusMeters / GeoCircle.EARTH_RADIUS_METERS;
    innerHaversine =
        computeHaversine(Math.clamp(angle - MARGIN_RADIANS, 0, Math.PI)) * (1 - RELATIVE_MARGIN);
    outerHaversine =
        computeHaversine(Math.min(angle + MARGIN_RADIANS, Math.PI)) * (1 + RELATIVE_MARGIN);
  }

  static Region createRegion(Location center, double radiusMeters) {
    var bounds = new CircleBounds(center, radiusMeters);
    QuantizedBox outer = QuantizedBox.enclose(new GeoCircle(center, radiusMeters).getBounds());
    return new Region(
        outer, bounds.inscribeBox(center), bounds.createEllipses(center, outer), bounds);
  }

  /**
   * Bounds the haversine within {@code box}, by x^2 (1 - x^2 / 3) <= sin^2 x <= x^2 and |cos'(x)|
   * <= 1. Returns null for a box in which those bounds are loose, or the longitudes wrap around.
   */
  private @Nullable Ellipses createEllipses(Location center, QuantizedBox box) {
    double centerY = center.latitude() / QuantizedBox.UNIT_DEGREES - 0.5;
    double centerX = center.longitude() / QuantizedBox.UNIT_DEGREES - 0.5;
    double height =
        UNIT_RADIANS * Math.max(Math.abs(box.north() - centerY), Math.abs(centerY - box.south()));
    double width =
        UNIT_RADIANS * Math.max(Math.abs(box.east() - centerX), Math.abs(centerX - box.west()));
    if (box.west() > box.east()
        || Math.max(height, width) > MAX_ELLIPSE_RADIANS
        || cosine <= height) {
      return null;
    }
    double scale = 4 / (UNIT_RADIANS * UNIT_RADIANS);
    double heightFactor = 1 - height * height / 12;
    return new Ellipses(
        centerY,
        centerX,
        cosine * Math.min(1, cosine + height),
        scale * innerHaversine,
        cosine * (cosine - height) * (1 - width * width / 12) / heightFactor,
        scale * outerHaversine / heightFactor);
  }

  /** Gives each term of the haversine half of the limit, by sin(x) <= x and |cos'(x)| <= 1. */
  private QuantizedBox inscribeBox(Location center) {
    double halfHeight = Math.sqrt(2 * innerHaversine);
    double halfWidth = halfHeight / Math.sqrt(cosine * Math.min(1, cosine + halfHeight));
    var box =
        new GeoBox(
            Math.max(-90, center.latitude() - Math.toDegrees(halfHeight)),
            Math.min(90, center.latitude() + Math.toDegrees(halfHeight)),
            Math.max(-180, center.longitude() - Math.toDegrees(halfWidth)),
            Math.min(180, center.longitude() + Math.toDegrees(halfWidth)));
    return QuantizedBox.inscribe(box);
  }

  Side findSide(int quantizedLatitude, int quantizedLongitude) {
    double height = Math.min((quantizedLatitude + 0.5) * UNIT_RADIANS, Math.PI / 2) - latitude;
    double width = Math.abs((quantizedLongitude + 0.5) * UNIT_RADIANS - longitude);
    width = width > Math.PI ? 2 * Math.PI - width : width;
    // Taylor bounds, which are tight in a small circle: x^2 (1 - x^2 / 3) <= sin^2 x <= x^2.
    double heightTerm = height * height / 4;
    double widthTerm = width * width / 4;
    double linearCosine = cosine - sine * height;
    if (heightTerm + cosine * (linearCosine + 2 * heightTerm) * widthTerm < innerHaversine) {
      return Side.INSIDE;
    }
    double minCosine = linearCosine > 2 * heightTerm ? linearCosine - 2 * heightTerm : 0;
    double third = 1.0 / 3;
    if (heightTerm * (1 - heightTerm * third)
            + cosine * minCosine * widthTerm * (1 - widthTerm * third)
        > outerHaversine) {
      return Side.OUTSIDE;
    }
    double haversine =
        computeHaversine(height) + cosine * Math.cos(latitude + height) * computeHaversine(width);
    return haversine < innerHaversine
        ? Side.INSIDE
        : haversine > outerHaversine ? Side.OUTSIDE : Side.UNKNOWN;
  }

  private static double computeHaversine(double angle) {
    double halfSine = Math.sin(angle / 2);
    return halfSine * halfSine;
  }
}
