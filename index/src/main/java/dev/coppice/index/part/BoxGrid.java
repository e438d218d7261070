package dev.coppice.index.part;

/**
 * The range of each feature in a part, and the grid on which its blocks' bounding boxes lie. A box
 * covers the first {@code axisCount} features of the code layout; edge {@code e} on feature {@code
 * i} is at {@code minima[i] + e * step}.
 *
 * @param axisCount 0 if the part has no boxes
 */
public record BoxGrid(float[] minima, float[] maxima, int axisCount, double step) {
  static final int MAX_AXIS_COUNT = 16;
  static final int MAX_EDGE = 255;

  /** Returns the grid coordinate of a feature value. */
  double getCoordinate(int feature, float value) {
    return ((double) value - minima[feature]) / step;
  }
}
