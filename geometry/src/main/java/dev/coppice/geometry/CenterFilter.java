package dev.coppice.geometry;

/**
 * Excludes most of a block of centers for a fraction of the memory traffic of their distances. It
 * only saves time, so a process that has no {@link Factory} routes without one. Not thread-safe.
 */
public interface CenterFilter {
  /** A service, which is loaded only if the Vector API is present. */
  interface Factory {
    /** Creates the filter of one or more row-major centers. */
    CenterFilter createFilter(float[] centers, int dimension);
  }

  /**
   * Writes the ascending indexes of at least the centers within the closed ball to {@code indexes},
   * and returns their number.
   */
  int findCenters(float[] query, double squaredRadius, int[] indexes);
}
