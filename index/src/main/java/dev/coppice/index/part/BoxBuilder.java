package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.ScoreKernels;
import java.util.Arrays;

/** Orders the rows of a part as a k-d tree whose leaves are blocks, and bounds each block. */
final class BoxBuilder {
  private static final int MIN_BLOCK_COUNT = 16;
  private static final int VARIANCE_SAMPLE_COUNT = 32;

  /** Boxes exclude too little unless their axes hold this share of the variance. */
  private static final double MIN_VARIANCE_SHARE = 0.4;

  /** An axis with less than this share of the first axis's variance is never split. */
  private static final double MIN_AXIS_VARIANCE = 0.05;

  private final FeatureTable table;
  private final int[] axisFeatures;
  private final BoxGrid grid;
  private final long[] keys;

  BoxBuilder(FeatureTable table, int[] features) {
    this.table = table;
    axisFeatures = Arrays.copyOf(features, chooseAxisCount(table, features));
    double maxRange = 0x1p-20;
    for (int feature : axisFeatures) {
      maxRange = Math.max(maxRange, (double) table.maxima()[feature] - table.minima()[feature]);
    }
    double step = maxRange / (BoxGrid.MAX_EDGE - 0.01);
    grid = new BoxGrid(table.minima(), table.maxima(), axisFeatures, step);
    keys = new long[table.rowCount()];
    Arrays.setAll(keys, row -> row);
  }

  private static int chooseAxisCount(FeatureTable table, int[] features) {
    float[] variances = table.meanSquares();
    double covered = 0;
    int count = 0;
    // A path through the tree splits at most one axis per level, and the others bound little.
    int levelCount = Integer.SIZE - Integer.numberOfLeadingZeros(table.rowCount() / BLOCK_SIZE);
    int maxCount = Math.min(features.length, Math.min(levelCount + 1, BoxGrid.MAX_AXIS_COUNT));
    while (count < maxCount
        && variances[features[count]] > MIN_AXIS_VARIANCE * variances[features[0]]) {
      covered += variances[features[count++]];
    }
    boolean isUseful =
        table.rowCount() >= MIN_BLOCK_COUNT * BLOCK_SIZE
            && covered >= MIN_VARIANCE_SHARE * Matrices.computeSum(variances);
    return isUseful ? count : 0;
  }

  BoxGrid getGrid() {
    return grid;
  }

  /** Returns the rows of the table in the order in which they are stored. */
  int[] orderRows() {
    if (axisFeatures.length > 0) {
      splitRows(0, keys.length);
    }
    int[] order = new int[keys.length];
    Arrays.setAll(order, position -> SortKeys.getPayload(keys[position]));
    return order;
  }

  private void splitRows(int from, int to) {
    int blockCount = ScoreKernels.getBlockCount(to - from);
    if (blockCount < 2) {
      return;
    }
    int feature = findWidestFeature(from, to);
    for (int position = from; position < to; position++) {
      int row = SortKeys.getPayload(keys[position]);
      keys[position] = SortKeys.createKey(table.getValue(row, feature), row);
    }
    // A block of lookup codes is a pair of blocks, so no higher split divides one.
    int split = from + (blockCount == 2 ? 1 : (blockCount + 1) / 4 * 2) * BLOCK_SIZE;
    SortKeys.partitionAt(keys, from, to, split);
    splitRows(from, split);
    splitRows(split, to);
  }

  private int findWidestFeature(int from, int to) {
    int stride = (to - from) / VARIANCE_SAMPLE_COUNT;
    int widest = axisFeatures[0];
    float maxSpread = 0;
    for (int feature : axisFeatures) {
      float sum = 0;
      float squareSum = 0;
      for (int index = 0; index < VARIANCE_SAMPLE_COUNT; index++) {
        float value = table.getValue(SortKeys.getPayload(keys[from + index * stride]), feature);
        sum += value;
        squareSum += value * value;
      }
      float spread = squareSum - sum * sum / VARIANCE_SAMPLE_COUNT;
      if (spread > maxSpread) {
        maxSpread = spread;
        widest = feature;
      }
    }
    return widest;
  }

  /** Returns the boxes in the layout of {@link ScoreKernels#scoreBoxes}. */
  short[] encodeBoxes(float[][] columns) {
    int axisCount = axisFeatures.length;
    int boxCount = ScoreKernels.getBlockCount(keys.length);
    short[] words = new short[ScoreKernels.getBlockCount(boxCount) * axisCount * BLOCK_SIZE];
    for (int box = 0; box < boxCount; box++) {
      int end = Math.min(keys.length, (box + 1) * BLOCK_SIZE);
      for (int axis = 0; axis < axisCount; axis++) {
        int feature = axisFeatures[axis];
        float minimum = Matrices.findMinimum(columns[feature], box * BLOCK_SIZE, end);
        float maximum = Matrices.findMaximum(columns[feature], box * BLOCK_SIZE, end);
        int lowerEdge = (int) grid.getCoordinate(feature, minimum);
        int upperEdge = (int) Math.ceil(grid.getCoordinate(feature, maximum));
        words[(box / BLOCK_SIZE * axisCount + axis) * BLOCK_SIZE + box % BLOCK_SIZE] =
            (short) (lowerEdge | upperEdge << Byte.SIZE);
      }
    }
    return words;
  }
}
