package dev.coppice.geometry;

/**
 * An immutable rule that assigns every vector of a region to exactly one child. Centers are
 * row-major. Distances are those of {@link Distance}, so every machine picks the same child.
 */
public sealed interface Division {
  /** Returns the centers, row-major. */
  float[] centers();

  /** Returns the number of rows in {@link #centers}. */
  int centerCount();

  /** Returns the number of children. */
  int getChildCount();

  /**
   * Ordered closed balls. A vector goes to the first ball {@code i} whose squared distance is at
   * most {@code radii[i] * radii[i]}, or else to the last child, the remainder. To append a ball,
   * refine the remainder.
   */
  record Balls(float[] centers, double[] radii) implements Division {
    @Override
    public int centerCount() {
      return radii.length;
    }

    @Override
    public int getChildCount() {
      return radii.length + 1;
    }
  }

  /** A vector goes to the child of its nearest center; a tie goes to the lowest index. */
  record NearestCenter(float[] centers, int centerCount) implements Division {
    @Override
    public int getChildCount() {
      return centerCount;
    }
  }
}
