package dev.coppice.index.filter;

import dev.coppice.index.column.Chunks;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Two ellipses {@code y^2 + weight * x^2 < limit} around one center, in the units of quantized
 * locations. Results are valid for locations less than 2^31 units from the center.
 */
final class Ellipses {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

  /** Shrinks the inner ellipse and enlarges the outer one by far more than float32 can err. */
  private static final double RELATIVE_MARGIN = 1e-5;

  // The center is a whole number of units, which subtracts exactly, and a remainder.
  private final int latitude;
  private final int longitude;
  private final float latitudeRemainder;
  private final float longitudeRemainder;

  private final float innerWeight;
  private final float innerLimit;
  private final float outerWeight;
  private final float outerLimit;

  Ellipses(
      double centerY,
      double centerX,
      double innerWeight,
      double innerLimit,
      double outerWeight,
      double outerLimit) {
    latitude = (int) Math.rint(centerY);
    longitude = (int) Math.rint(centerX);
    latitudeRemainder = (float) (centerY - latitude);
    longitudeRemainder = (float) (centerX - longitude);
    this.innerWeight = (float) innerWeight;
    this.innerLimit = (float) (innerLimit * (1 - RELATIVE_MARGIN));
    this.outerWeight = (float) outerWeight;
    this.outerLimit = (float) (outerLimit * (1 + RELATIVE_MARGIN));
  }

  /** Returns a bit for each of a chunk's locations in the inner ellipse. */
  long findInInner(int[] latitudes, int[] longitudes) {
    return findLocations(latitudes, longitudes, innerWeight, innerLimit);
  }

  long findInOuter(int[] latitudes, int[] longitudes) {
    return findLocations(latitudes, longitudes, outerWeight, outerLimit);
  }

  private long findLocations(int[] latitudes, int[] longitudes, float weight, float limit) {
    long bits = 0;
    for (int index = 0; index < Chunks.SIZE; index += INTS.length()) {
      FloatVector y =
          ((FloatVector)
                  IntVector.fromArray(INTS, latitudes, index)
                      .sub(latitude)
                      .convert(VectorOperators.I2F, 0))
              .sub(latitudeRemainder);
      FloatVector x =
          ((FloatVector)
                  IntVector.fromArray(INTS, longitudes, index)
                      .sub(longitude)
                      .convert(VectorOperators.I2F, 0))
              .sub(longitudeRemainder);
      bits |=
          x.mul(x).mul(weight).add(y.mul(y)).compare(VectorOperators.LT, limit).toLong() << index;
    }
    return bits;
  }
}
