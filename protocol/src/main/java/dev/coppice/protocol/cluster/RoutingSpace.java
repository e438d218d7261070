package dev.coppice.protocol.cluster;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.FieldValues;
import dev.coppice.payload.GeoCircle;
import java.util.List;

/**
 * The space in which the tree of a collection with a partition key routes. A routing vector is the
 * position of the key, followed by the vector. Keys are so much farther apart than vectors that the
 * tree divides by key first. Stored trees depend on every constant and function here.
 */
final class RoutingSpace {
  static final int KEY_DIMENSION = 3;

  /** The bound on the distance of two vectors in this space, in the unit of key positions. */
  static final double MAX_VECTOR_METERS = 10;

  /** A component beyond this grows only logarithmically, which bounds the distance of vectors. */
  private static final double MAX_LINEAR_COMPONENT = 256;

  /** Exceeds the image of the largest float. */
  private static final double MAX_COMPONENT = 22_000;

  private RoutingSpace() {}

  static double getUnitsPerMeter(int dimension) {
    return 2 * MAX_COMPONENT * Math.sqrt(dimension) / MAX_VECTOR_METERS;
  }

  /** Returns the position of the payload's key, in meters. */
  static double[] locateKey(Field key, byte[] payload) {
    var reader = new FieldReader(List.of(key));
    var _ = reader.read(payload);
    FieldValues values = reader.getValues(0);
    if (values.isEmpty()) {
      return locateAbsentKey();
    }
    if (key.type() == FieldType.GEO) {
      return locateDegrees(values.getDouble(0), values.getDouble(1));
    }
    return key.type() == FieldType.KEYWORD
        ? locateKeyword(values.getKeywords().getFirst())
        : locateInteger(values.getKey(0));
  }

  static double[] locateAbsentKey() {
    return new double[KEY_DIMENSION];
  }

  /** Returns a position on the sphere, where no distance exceeds the great-circle distance. */
  static double[] locateDegrees(double latitude, double longitude) {
    double axisDistance = GeoCircle.EARTH_RADIUS_METERS * StrictMath.cos(Math.toRadians(latitude));
    return new double[] {
      axisDistance * StrictMath.cos(Math.toRadians(longitude)),
      axisDistance * StrictMath.sin(Math.toRadians(longitude)),
      GeoCircle.EARTH_RADIUS_METERS * StrictMath.sin(Math.toRadians(latitude))
    };
  }

  static double[] locateKeyword(String keyword) {
    long hash = keyword.length();
    for (int index = 0; index < keyword.length(); index++) {
      hash = mixBits(hash ^ keyword.charAt(index));
    }
    return locateInteger(hash);
  }

  /** Returns a pseudorandom position in a cube of about the sphere's size. */
  static double[] locateInteger(long value) {
    double[] position = new double[KEY_DIMENSION];
    long hash = value;
    for (int axis = 0; axis < KEY_DIMENSION; axis++) {
      hash = mixBits(hash);
      position[axis] = (double) (hash >> 40);
    }
    return position;
  }

  static float[] createVector(double[] keyPosition, float[] vector) {
    float[] result = new float[KEY_DIMENSION + vector.length];
    double unitsPerMeter = getUnitsPerMeter(vector.length);
    for (int axis = 0; axis < KEY_DIMENSION; axis++) {
      result[axis] = (float) (keyPosition[axis] * unitsPerMeter);
    }
    for (int index = 0; index < vector.length; index++) {
      result[KEY_DIMENSION + index] = compressComponent(vector[index]);
    }
    return result;
  }

  /** Returns whether no point with the query's key is farther from it here than as a vector. */
  static boolean preservesDistances(float[] query) {
    for (float component : query) {
      if (Math.abs(component) > MAX_LINEAR_COMPONENT) {
        return false;
      }
    }
    return true;
  }

  private static float compressComponent(float component) {
    float magnitude = Math.abs(component);
    if (magnitude <= MAX_LINEAR_COMPONENT) {
      return component;
    }
    double image = MAX_LINEAR_COMPONENT * (1 + StrictMath.log(magnitude / MAX_LINEAR_COMPONENT));
    return Math.copySign(Math.min(magnitude, (float) image), component);
  }

  /** SplitMix64, written out because a library may change its hash. */
  private static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
