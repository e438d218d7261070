package dev.coppice.payload;

/** A position on the sphere, in degrees. */
public record Location(double latitude, double longitude) {
  public Location {
    if (!isValid(latitude, longitude)) {
      throw new IllegalArgumentException(
          "lat=%s, lon=%s: expected lat from -90 to 90 and lon from -180 to 180"
              .formatted(latitude, longitude));
    }
  }

  static boolean isValid(double latitude, double longitude) {
    return Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180;
  }
}
