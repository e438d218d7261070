package dev.coppice.index.part;

/**
 * The range of each feature in a part, and the grid on which its blocks' bounding boxes lie. Edge
 * {@code e} on feature {@code i} is at {@code minima[i] + e * step}.
 *
 * @param features the features that a box covers; empty if the part has no boxes
 */
public record BoxGrid(float[] minima, float[] maxima, int[] features, double step) {
  public static final int MAX_AXIS_COUNT = 16;
  static final int MAX_EDGE = 255;

  /** Returns the number of features that a box covers. */
  public int getAxisCount() {
    return features.length;
  }

  /** Returns the grid coordinate of a feature value. */
  public double getCoordinate(int feature, float value) {
    return ((double) value - minima[feature]) / step;
  }
}
