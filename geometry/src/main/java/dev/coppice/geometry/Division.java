package dev.coppice.geometry;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** Compares the elements of the arrays, which {@code equals} does not. */
  boolean hasSameValues(@Nullable Division other);

  /**
   * Closed balls and, as the last child, the remainder outside all of them. Ball {@code i} contains
   * a vector whose squared distance is at most {@code radii[i] * radii[i]}. To append balls, refine
   * the remainder.
   *
   * @param isCover whether this is a node of the cover tree, in which a vector goes to the nearest
   *     of the balls that contain it, and a tie to the lowest index. Otherwise it goes to the first
   *     of them.
   */
  record Balls(float[] centers, double[] radii, boolean isCover) implements Division {
    /** Creates ordered balls. */
    public Balls(float[] centers, double[] radii) {
      this(centers, radii, false);
    }

    /** Returns the center of one ball. */
    public float[] copyCenter(int ball) {
      int dimension = centers.length / radii.length;
      return Arrays.copyOfRange(centers, ball * dimension, (ball + 1) * dimension);
    }

    /**
     * Returns the centers of the balls of radius 0, each of which is a copy of a sampled vector.
     */
    public Stream<float[]> streamPointCenters() {
      return IntStream.range(0, radii.length)
          .filter(ball -> radii[ball] == 0)
          .mapToObj(this::copyCenter);
    }

    @Override
    public int centerCount() {
      return radii.length;
    }

    @Override
    public int getChildCount() {
      return radii.length + 1;
    }

    @Override
    public boolean hasSameValues(@Nullable Division other) {
      return other instanceof Balls balls
          && isCover == balls.isCover
          && Arrays.equals(radii, balls.radii)
          && Arrays.equals(centers, balls.centers);
    }
  }

  /** A vector goes to the child of its nearest center; a tie goes to the lowest index. */
  record NearestCenter(float[] centers, int centerCount) implements Division {
    @Override
    public int getChildCount() {
      return centerCount;
    }

    @Override
    public boolean hasSameValues(@Nullable Division other) {
      return other instanceof NearestCenter nearest
          && centerCount == nearest.centerCount
          && Arrays.equals(centers, nearest.centers);
    }
  }
}
