package dev.coppice.geometry;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The balls of a chain of {@link Division.Balls} nodes, each the remainder of the previous one, as
 * one ordered list. It refers to the centers of the records, and builds the distance table of a
 * block of balls when that is first scanned.
 */
final class BallChain {
  /** Scans go a block at a time, because most of them stop at an enclosing ball. */
  static final int BLOCK_SIZE = 512;

  private final int dimension;
  private final List<float[]> centerRows = new ArrayList<>();
  private final IntArrayList centerOffsets = new IntArrayList();
  private final DoubleArrayList radii = new DoubleArrayList();
  private final List<TreeEntry> children = new ArrayList<>();
  private final List<DistanceEstimator> blocks = new ArrayList<>();
  private TreeEntry remainder;

  BallChain(int dimension, TreeEntry head) {
    this.dimension = dimension;
    remainder = head;
  }

  /** Appends the balls that have refined the remainder, and returns whether there were any. */
  boolean extend() {
    int oldCount = getBallCount();
    while (remainder.node.division() instanceof Division.Balls balls) {
      for (int index = 0; index < balls.centerCount(); index++) {
        centerRows.add(balls.centers());
        centerOffsets.add(index * dimension);
        radii.add(balls.radii()[index]);
        children.add(remainder.children[index]);
      }
      remainder = remainder.children[balls.centerCount()];
    }
    if (getBallCount() == oldCount) {
      return false;
    }
    if (blocks.size() > oldCount / BLOCK_SIZE) {
      blocks.removeLast();
    }
    return true;
  }

  int getDimension() {
    return dimension;
  }

  int getBallCount() {
    return radii.size();
  }

  double getRadius(int ball) {
    return radii.getDouble(ball);
  }

  TreeEntry getChild(int ball) {
    return children.get(ball);
  }

  TreeEntry getRemainder() {
    return remainder;
  }

  float[] copyCenter(int ball) {
    int offset = centerOffsets.getInt(ball);
    return Arrays.copyOfRange(centerRows.get(ball), offset, offset + dimension);
  }

  /** Evaluates the predicate of one ball. */
  boolean contains(int ball, float[] vector) {
    return computeSquaredDistance(ball, vector) <= getRadius(ball) * getRadius(ball);
  }

  double computeSquaredDistance(int ball, float[] vector) {
    return Distance.computeSquaredDistance(
        vector, centerRows.get(ball), centerOffsets.getInt(ball));
  }

  double estimateSquaredDistance(int ball, float[] vector) {
    return DistanceEstimator.estimateSquaredDistance(
        vector, centerRows.get(ball), centerOffsets.getInt(ball));
  }

  /** Estimates the squared distances to the centers from {@code block * BLOCK_SIZE} on. */
  void estimateBlock(int block, float[] vector, double[] result) {
    while (blocks.size() <= block) {
      int start = blocks.size() * BLOCK_SIZE;
      float[] rows = new float[Math.min(BLOCK_SIZE, getBallCount() - start) * dimension];
      for (int ball = start, offset = 0; offset < rows.length; ball++, offset += dimension) {
        System.arraycopy(centerRows.get(ball), centerOffsets.getInt(ball), rows, offset, dimension);
      }
      blocks.add(new CenterTable(dimension, rows).createEstimator());
    }
    blocks.get(block).estimateSquaredDistances(vector, result);
  }

  /** Returns false only if the ball is farther than {@code distance} from the estimate's vector. */
  boolean canReach(int ball, double estimate, double distance) {
    double limit = getRadius(ball) + distance;
    return computeLowerBound(estimate) <= limit * limit;
  }

  /** Returns a value below the squared distance, by a margin that exceeds all float64 rounding. */
  double computeLowerBound(double estimate) {
    return estimate * (1 - DistanceEstimator.computeRelativeError(dimension));
  }
}
