package dev.coppice.index.column;

import static dev.coppice.index.column.ColumnLayout.quantizeDegrees;

import dev.coppice.payload.GeoBox;

/** A box of quantized locations, with its edges. It has none if {@code south > north}. */
public record QuantizedBox(int south, int north, int west, int east) {
  public static final QuantizedBox EMPTY = new QuantizedBox(1, 0, 0, 0);

  /** The size of a unit. A location lies less than this above its quantized coordinates. */
  public static final double UNIT_DEGREES = 1e-7;

  private static final int MIN_LONGITUDE = quantizeDegrees(-180);
  private static final int MAX_LONGITUDE = quantizeDegrees(180);

  public static final QuantizedBox WORLD = enclose(new GeoBox(-90, 90, -180, 180));

  /** Returns a box that has every location of {@code box}. */
  public static QuantizedBox enclose(GeoBox box) {
    // Longitudes 180 and -180 coincide, so a box with an edge there gets the other one too.
    boolean isWrapped = box.west() > box.east() || box.west() == -180 || box.east() == 180;
    int west = box.west() == -180 ? MAX_LONGITUDE : quantizeDegrees(box.west());
    int east = box.east() == 180 ? MIN_LONGITUDE : quantizeDegrees(box.east());
    boolean isRing = (isWrapped && west <= east) || (box.west() == -180 && box.east() == 180);
    return new QuantizedBox(
        quantizeDegrees(box.south()),
        quantizeDegrees(box.north()),
        isRing ? MIN_LONGITUDE : west,
        isRing ? MAX_LONGITUDE : east);
  }

  /** Returns a box that has only locations of {@code box}. */
  public static QuantizedBox inscribe(GeoBox box) {
    int west = quantizeDegrees(box.west()) + 1;
    int east = quantizeDegrees(box.east()) - 1;
    return box.west() <= box.east() && west > east
        ? EMPTY
        : new QuantizedBox(
            quantizeDegrees(box.south()) + 1, quantizeDegrees(box.north()) - 1, west, east);
  }

  /** Returns whether the box crosses the antimeridian. */
  boolean isWrapped() {
    return west > east;
  }

  /** Returns a bit for each of a chunk's locations that lies in this box. */
  public long findLocations(int[] latitudes, int[] longitudes) {
    return south > north
        ? 0
        : Chunks.findInRange(latitudes, south, north) & Chunks.findInRange(longitudes, west, east);
  }
}
