package dev.coppice.payload;

/** A box in degrees, with its edges. It crosses the antimeridian if {@code west > east}. */
public record GeoBox(double south, double north, double west, double east) {
  public boolean contains(double latitude, double longitude) {
    return latitude >= south
        && latitude <= north
        && (containsLongitude(longitude)
            || (Math.abs(longitude) == 180 && containsLongitude(-longitude)));
  }

  private boolean containsLongitude(double longitude) {
    return west <= east
        ? longitude >= west && longitude <= east
        : longitude >= west || longitude <= east;
  }
}
