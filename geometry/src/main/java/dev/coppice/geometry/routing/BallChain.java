package dev.coppice.geometry.routing;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.DistanceEstimator;
import dev.coppice.geometry.Division;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The balls of a chain of {@link Division.Balls} nodes, each the remainder of the previous one, as
 * one list of <em>groups</em>. A vector goes to the first group with a ball that contains it, and
 * there to the nearest such ball. A cover node is one group, and an ordered ball is a group by
 * itself.
 *
 * <p>The chain refers to the centers of the records, and builds the distance table of a block of
 * balls when that is first scanned.
 */
final class BallChain {
  /** Scans go a block at a time, because most of them stop at an enclosing ball. */
  static final int BLOCK_SIZE = 512;

  /** A shorter block is scanned by row, which saves the entry and exit of a loop per column. */
  static final int MIN_TABLE_SIZE = DistanceEstimator.IS_VECTORIZED ? 64 : 24;

  /** The structures of one block of balls. Each is built when a scan first needs it. */
  private static final class Block {
    double maxRadius;
    @Nullable DistanceEstimator table;
    @Nullable BallCodes codes;
  }

  private final int dimension;
  private final double relativeError;
  private final List<Block> blocks = new ArrayList<>();
  private int ballCount;
  private TreeEntry[] children = TreeEntry.NO_CHILDREN;
  private float[][] centerRows = {};
  private int[] centerOffsets = {};
  private int[] groupStarts = {};
  private int[] groupEnds = {};
  private double[] radii = {};
  private TreeEntry remainder;

  BallChain(int dimension, TreeEntry head) {
    this.dimension = dimension;
    relativeError = DistanceEstimator.computeRelativeError(dimension);
    remainder = head;
  }

  /** Appends the balls that have refined the remainder, and returns whether there were any. */
  boolean extendChain() {
    int oldCount = getBallCount();
    while (remainder.node.division() instanceof Division.Balls balls) {
      int end = getBallCount() + balls.centerCount();
      ensureCapacity(end);
      for (int index = 0, ball = getBallCount(); ball < end; index++, ball++) {
        centerRows[ball] = balls.centers();
        centerOffsets[ball] = index * dimension;
        groupStarts[ball] = balls.isCover() ? ball - index : ball;
        groupEnds[ball] = balls.isCover() ? end : ball + 1;
        radii[ball] = balls.radii()[index];
        remainder.children[index].ballIndex = ball;
        children[ball] = remainder.children[index];
      }
      ballCount = end;
      remainder = remainder.children[balls.centerCount()];
    }
    if (getBallCount() == oldCount) {
      return false;
    }
    if (blocks.size() > oldCount / BLOCK_SIZE) {
      blocks.removeLast();
    }
    for (int ball = blocks.size() * BLOCK_SIZE; ball < getBallCount(); ball++) {
      if (ball % BLOCK_SIZE == 0) {
        blocks.add(new Block());
      }
      blocks.getLast().maxRadius = Math.max(blocks.getLast().maxRadius, radii[ball]);
    }
    return true;
  }

  int getDimension() {
    return dimension;
  }

  int getBallCount() {
    return ballCount;
  }

  double getRadius(int ball) {
    return radii[ball];
  }

  int getGroupStart(int ball) {
    return groupStarts[ball];
  }

  /** Returns the ball that is {@code entry} or its ancestor, or -1. */
  int findBallAbove(@Nullable TreeEntry entry) {
    while (entry != null
        && (entry.ballIndex >= getBallCount() || !entry.equals(children[entry.ballIndex]))) {
      entry = entry.parent;
    }
    return entry == null ? -1 : entry.ballIndex;
  }

  /** Returns the index after the last ball of the group of {@code ball}. */
  int getGroupEnd(int ball) {
    return groupEnds[ball];
  }

  TreeEntry getChild(int ball) {
    return children[ball];
  }

  /**
   * Reads the entry and the first line of the center of {@code balls[0..count)}, and returns a
   * meaningless sum. So short a loop keeps many cache misses in flight.
   */
  int prefetchBalls(int[] balls, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      int ball = balls[index];
      sum +=
          children[ball].ballIndex + Float.floatToRawIntBits(centerRows[ball][centerOffsets[ball]]);
    }
    return sum;
  }

  TreeEntry getRemainder() {
    return remainder;
  }

  float[] copyCenter(int ball) {
    return Arrays.copyOfRange(
        centerRows[ball], centerOffsets[ball], centerOffsets[ball] + dimension);
  }

  void copyCenter(int ball, float[] target) {
    System.arraycopy(centerRows[ball], centerOffsets[ball], target, 0, dimension);
  }

  double computeSquaredDistance(int ball, float[] vector) {
    return Distance.computeSquaredDistance(vector, centerRows[ball], centerOffsets[ball]);
  }

  double estimateSquaredDistance(int ball, float[] vector) {
    return DistanceEstimator.estimateSquaredDistance(vector, centerRows[ball], centerOffsets[ball]);
  }

  /** Estimates the squared distances to the centers from {@code block * BLOCK_SIZE} on. */
  void estimateBlock(int block, float[] vector, double[] result) {
    int start = block * BLOCK_SIZE;
    if (getBallCount() - start < MIN_TABLE_SIZE) {
      for (int ball = start; ball < getBallCount(); ball++) {
        result[ball - start] = estimateSquaredDistance(ball, vector);
      }
      return;
    }
    getTable(block).estimateSquaredDistances(vector, result);
  }

  /** Returns the estimator for the centers from {@code block * BLOCK_SIZE} on. */
  DistanceEstimator getTable(int block) {
    Block state = blocks.get(block);
    if (state.table == null) {
      state.table = new CenterTable(dimension, copyCenters(block)).createEstimator();
    }
    return state.table;
  }

  /** Requires {@link DistanceEstimator#IS_VECTORIZED}. */
  BallCodes getCodes(int block) {
    Block state = blocks.get(block);
    if (state.codes == null) {
      state.codes = new BallCodes(this, block * BLOCK_SIZE, copyCenters(block));
    }
    return state.codes;
  }

  double getMaxRadius(int block) {
    return blocks.get(block).maxRadius;
  }

  /** Returns false only if the ball is farther than {@code distance} from the estimate's vector. */
  boolean canReach(int ball, double estimate, double distance) {
    double limit = radii[ball] + distance;
    return computeLowerBound(estimate) <= limit * limit;
  }

  /** Returns true only if the ball contains the estimate's vector. */
  boolean isSurelyInside(int ball, double estimate) {
    return computeUpperBound(estimate) <= radii[ball] * radii[ball];
  }

  /** Returns whether the estimate's vector is so central that a sibling is rarely nearer. */
  boolean isNearCenter(int ball, double estimate) {
    return 4 * estimate <= radii[ball] * radii[ball];
  }

  /** Bounds the distance from the estimate's vector to the complement of the ball from below. */
  double computeDistanceToExterior(int ball, double estimate) {
    return Bounds.computeDistanceToExterior(Math.sqrt(computeUpperBound(estimate)), radii[ball]);
  }

  /** Returns a value below the squared distance, by a margin that exceeds all float64 rounding. */
  double computeLowerBound(double estimate) {
    return estimate * (1 - relativeError);
  }

  /** Returns a value above the squared distance, by the same margin. */
  double computeUpperBound(double estimate) {
    return estimate * (1 + relativeError);
  }

  private float[] copyCenters(int block) {
    int start = block * BLOCK_SIZE;
    float[] rows = new float[Math.min(BLOCK_SIZE, getBallCount() - start) * dimension];
    for (int ball = start, offset = 0; offset < rows.length; ball++, offset += dimension) {
      System.arraycopy(centerRows[ball], centerOffsets[ball], rows, offset, dimension);
    }
    return rows;
  }

  private void ensureCapacity(int minCapacity) {
    if (minCapacity > radii.length) {
      int capacity = Math.max(minCapacity, 2 * radii.length);
      children = Arrays.copyOf(children, capacity);
      centerRows = Arrays.copyOf(centerRows, capacity);
      centerOffsets = Arrays.copyOf(centerOffsets, capacity);
      groupStarts = Arrays.copyOf(groupStarts, capacity);
      groupEnds = Arrays.copyOf(groupEnds, capacity);
      radii = Arrays.copyOf(radii, capacity);
    }
  }
}
