package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.FloatKernels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the axes, the stages and the code width of a part by the bytes that a query is expected
 * to read: a shorter code has a looser bound, which sends more rows to re-ranking. How many more is
 * measured, with some of the part's rows as queries.
 */
final class CodePlanner {
  /** A choice and its cost in bytes per row. {@code axes} is empty if the part is not rotated. */
  record Plan(float[] axes, int[] features, List<CodeLayout> stages, double cost) {}

  /** Axes pay even in a small part, because they exclude it for the queries of other clusters. */
  private static final int MIN_ROTATED_ROW_COUNT = 96;

  /** With fewer rows an axis is larger than the codes that it saves, and dominates the build. */
  private static final int MIN_ROWS_PER_AXIS = 8;

  private static final int AXIS_SAMPLE_COUNT = 768;
  private static final int VARIANCE_SAMPLE_COUNT = 256;
  private static final int PROBE_COUNT = FloatKernels.COLUMN_ALIGNMENT;
  private static final int PROBED_ROW_COUNT = 4096;

  /**
   * A query is expected to find one result in its part per this many rows that a part can hold: 12,
   * or fewer with long vectors, whose clusters are spread over more parts.
   */
  private static final int CAPACITY_PER_NEIGHBOR = 2800;

  private static final int BIN_COUNT = 1024;

  // The mean squared error of a field relative to the variance of a normal feature.
  private static final double WIDE_DISTORTION = 0.0002;
  private static final double MEDIUM_DISTORTION = 0.0029;
  private static final double NARROW_DISTORTION = 0.0122;

  /** A random access costs as much as streaming this many times its size, plus the latency. */
  private static final double RANDOM_ACCESS_FACTOR = 2;

  private static final double LATENCY_BYTES = 1024;

  /** A byte of a short stage costs this much, because its kernel is faster. */
  private static final double SHORT_STAGE_COST = 0.75;

  /**
   * Blocks pass a stage this many times as often as rows; less than 32, as their rows are close.
   */
  private static final double BLOCK_SURVIVAL_FACTOR = 4;

  /** With less of the variance in the first stage, the rows of a block are not close. */
  private static final double MIN_FIRST_STAGE_SHARE = 0.4;

  /** Rows that pass four stages are so few and scattered that re-ranking them is cheaper. */
  private static final int MAX_STAGED_FEATURE_COUNT = 4 * CodeLayout.SHORT_FIELD_COUNT;

  /** The cost of setting up a stage for a query. */
  private static final double STAGE_BYTES = 2048;

  private final float[] rows;
  private final int rowCount;
  private final int dimension;
  private final float[] varianceSample;
  private final int varianceSampleCount;
  private final float[] variances;
  private final double totalVariance;

  /** The fraction of rows that pass a bound whose slack is {@code bin / BIN_COUNT * variance}. */
  private final double[] survivorFractions = new double[BIN_COUNT + 1];

  private CodePlanner(float[] rows, int rowCount, int dimension) {
    this.rows = rows;
    this.rowCount = rowCount;
    this.dimension = dimension;
    varianceSampleCount = Math.min(rowCount, VARIANCE_SAMPLE_COUNT);
    varianceSample = Matrices.sampleRows(rows, rowCount, dimension, varianceSampleCount, 0.5);
    variances = Matrices.computeMeanSquares(varianceSample, varianceSampleCount, dimension);
    totalVariance = Math.max(Matrices.computeSum(variances), Float.MIN_NORMAL);
    measureSurvivors();
  }

  /** Returns the cheapest plan for normalized rows. */
  static Plan createPlan(float[] rows, int rowCount, int dimension) {
    var planner = new CodePlanner(rows, rowCount, dimension);
    Plan plan = planner.planCode(planner.variances, sortDescending(planner.variances), 0, 0);
    return rowCount < MIN_ROTATED_ROW_COUNT ? plan : planner.tryRotation(plan);
  }

  /**
   * Returns rows, half of them mixed with another row. A mixture has the covariance of the rows but
   * no near duplicates, which would make a code look sufficient that excludes nothing for others.
   */
  private float[] createProbes() {
    float[] probes = Matrices.sampleRows(rows, rowCount, dimension, PROBE_COUNT, 0.3);
    int half = probes.length / 2;
    for (int index = 0; index < half; index++) {
      probes[index] = (probes[index] + probes[half + index]) * (float) Math.sqrt(0.5);
    }
    return probes;
  }

  private void measureSurvivors() {
    float[] probeColumns = Matrices.transpose(createProbes(), PROBE_COUNT, dimension);
    int count = Math.min(rowCount, PROBED_ROW_COUNT);
    // Squared distances less the probe's squared norm, which cancels below.
    float[] distances = new float[count * PROBE_COUNT];
    for (int index = 0; index < count; index++) {
      int offset = (int) ((long) index * rowCount / count) * dimension;
      int start = index * PROBE_COUNT;
      FloatKernels.combineRows(
          probeColumns, dimension, PROBE_COUNT, rows, offset, distances, start);
      float squaredNorm = Matrices.computeSquaredNorm(rows, offset, dimension);
      for (int position = start; position < start + PROBE_COUNT; position++) {
        distances[position] = squaredNorm - 2 * distances[position];
      }
    }
    double binsPerUnit = BIN_COUNT / totalVariance;
    int neighborCount =
        Math.ceilDiv(Partitioner.getMaxPartRowCount(dimension), CAPACITY_PER_NEIGHBOR);
    // The radius also covers the rows that a probe was made from.
    int rank = Math.min(count, 1 + Math.ceilDiv(neighborCount * count, rowCount));
    double weight = 1.0 / distances.length;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      float radius = findNearDistance(distances, probe, rank);
      for (int position = probe; position < distances.length; position += PROBE_COUNT) {
        long bin = (long) ((distances[position] - radius) * binsPerUnit);
        survivorFractions[Math.clamp(bin, 0, BIN_COUNT)] += weight;
      }
    }
    for (int bin = 1; bin <= BIN_COUNT; bin++) {
      survivorFractions[bin] += survivorFractions[bin - 1];
    }
  }

  /** Returns the {@code rank}-th smallest distance of one probe. */
  private static float findNearDistance(float[] distances, int probe, int rank) {
    float[] nearest = new float[rank];
    Arrays.fill(nearest, Float.POSITIVE_INFINITY);
    for (int position = probe; position < distances.length; position += PROBE_COUNT) {
      for (int index = rank - 1; index >= 0 && distances[position] < nearest[index]; index--) {
        nearest[Math.min(index + 1, rank - 1)] = nearest[index];
        nearest[index] = distances[position];
      }
    }
    return nearest[rank - 1];
  }

  private Plan tryRotation(Plan unrotated) {
    int sampleCount = Math.min(rowCount, AXIS_SAMPLE_COUNT);
    float[] sample = Matrices.sampleRows(rows, rowCount, dimension, sampleCount, 0);
    float[] axes =
        PrincipalAxes.findAxes(sample, sampleCount, dimension, rowCount / MIN_ROWS_PER_AXIS);
    int axisCount = axes.length / dimension;
    float[] axisVariances = measureAxisVariances(axes, axisCount);
    int[] axisOrder = sortDescending(axisVariances);

    Plan best = unrotated;
    double residualVariance = totalVariance;
    for (int count = 1; count <= axisCount; count++) {
      residualVariance = Math.max(0, residualVariance - axisVariances[axisOrder[count - 1]]);
      float[] featureVariances = new float[count + 1];
      for (int axis = 0; axis < count; axis++) {
        featureVariances[axis] = axisVariances[axisOrder[axis]];
      }
      // The norm of a residual varies far less than the residual does.
      featureVariances[count] = (float) (residualVariance / 16);
      double axisBytes = (double) count * dimension * Float.BYTES / rowCount;
      int[] order = IntStream.rangeClosed(0, count).toArray();
      Plan plan = planCode(featureVariances, order, residualVariance, axisBytes);
      best = plan.cost() < best.cost() ? plan : best;
    }
    if (best.cost() >= unrotated.cost()) {
      return unrotated;
    }
    float[] chosenAxes = new float[(best.features().length - 1) * dimension];
    for (int axis = 0; axis < chosenAxes.length / dimension; axis++) {
      System.arraycopy(axes, axisOrder[axis] * dimension, chosenAxes, axis * dimension, dimension);
    }
    return PrincipalAxes.isOrthonormal(chosenAxes, dimension)
        ? new Plan(chosenAxes, best.features(), best.stages(), best.cost())
        : unrotated;
  }

  private float[] measureAxisVariances(float[] axes, int axisCount) {
    float[] columns = Matrices.transpose(axes, axisCount, dimension);
    int stride = Matrices.padColumnCount(axisCount);
    float[] coordinates = new float[varianceSampleCount * stride];
    for (int row = 0; row < varianceSampleCount; row++) {
      FloatKernels.combineRows(
          columns, dimension, stride, varianceSample, row * dimension, coordinates, row * stride);
    }
    return Arrays.copyOf(
        Matrices.computeMeanSquares(coordinates, varianceSampleCount, stride), axisCount);
  }

  /** Returns the cheapest code for the features, taken in {@code order}. */
  private Plan planCode(
      float[] featureVariances, int[] order, double residualVariance, double fixedCost) {
    double[] prefixSums = new double[order.length + 1];
    for (int index = 0; index < order.length; index++) {
      prefixSums[index + 1] = prefixSums[index] + featureVariances[order[index]];
    }
    Plan single = planSingleStage(prefixSums, order, residualVariance, fixedCost);
    double firstStageVariance = prefixSums[Math.min(order.length, CodeLayout.SHORT_FIELD_COUNT)];
    if (order.length > MAX_STAGED_FEATURE_COUNT
        || firstStageVariance < MIN_FIRST_STAGE_SHARE * totalVariance) {
      return single;
    }
    Plan staged = planShortStages(prefixSums, order, residualVariance, fixedCost);
    return staged.cost() < single.cost() ? staged : single;
  }

  private Plan planShortStages(
      double[] prefixSums, int[] order, double residualVariance, double fixedCost) {
    List<CodeLayout> stages = new ArrayList<>();
    double cost = fixedCost;
    double rowFraction = 1;
    for (int from = 0; from < order.length; from += CodeLayout.SHORT_FIELD_COUNT) {
      int to = Math.min(order.length, from + CodeLayout.SHORT_FIELD_COUNT);
      stages.add(CodeLayout.createShort(Arrays.copyOfRange(order, from, to)));
      double rowBytes = Short.BYTES * stages.getLast().getWordCount();
      // A stage is streamed while many blocks reach it, and otherwise read block by block.
      double blockCost = getRandomAccessCost(BLOCK_SIZE * rowBytes) / BLOCK_SIZE;
      cost +=
          Math.min(SHORT_STAGE_COST * rowBytes, blockCost * BLOCK_SURVIVAL_FACTOR * rowFraction);
      cost += from == 0 ? 0 : STAGE_BYTES / rowCount;
      double remainingVariance = residualVariance + prefixSums[order.length] - prefixSums[to];
      rowFraction = estimateSurvivors(MEDIUM_DISTORTION * prefixSums[to], remainingVariance);
    }
    return new Plan(new float[0], order, stages, cost + getRerankCost() * rowFraction);
  }

  /** Returns the fraction of rows that pass a code with this error, which leaves out a variance. */
  private double estimateSurvivors(double squaredError, double omittedVariance) {
    double slack = 2 * Math.sqrt(totalVariance * squaredError) + 2 * omittedVariance;
    return survivorFractions[(int) Math.min(BIN_COUNT, slack / totalVariance * BIN_COUNT)];
  }

  private double getRerankCost() {
    return getRandomAccessCost(dimension * Float.BYTES);
  }

  private static double getRandomAccessCost(double byteCount) {
    return RANDOM_ACCESS_FACTOR * byteCount + LATENCY_BYTES;
  }

  private Plan planSingleStage(
      double[] prefixSums, int[] order, double residualVariance, double fixedCost) {
    int featureCount = order.length;
    int stride = Math.max(1, featureCount / 64);
    CodeLayout best = new CodeLayout(order, 0, 0, Math.ceilDiv(featureCount, 4));
    double bestCost = Double.POSITIVE_INFINITY;
    for (int wide = 0; 2 * wide <= featureCount + 1; wide += stride) {
      int wideEnd = Math.min(featureCount, 2 * wide);
      for (int medium = 0; wideEnd + 3 * medium <= featureCount + 2; medium += stride) {
        int mediumEnd = Math.min(featureCount, wideEnd + 3 * medium);
        int narrow = Math.ceilDiv(featureCount - mediumEnd, 4);
        double squaredError =
            WIDE_DISTORTION * prefixSums[wideEnd]
                + MEDIUM_DISTORTION * (prefixSums[mediumEnd] - prefixSums[wideEnd])
                + NARROW_DISTORTION * (prefixSums[featureCount] - prefixSums[mediumEnd]);
        double cost =
            fixedCost
                + Short.BYTES * (1 + wide + medium + narrow)
                + getRerankCost() * estimateSurvivors(squaredError, residualVariance);
        if (cost < bestCost) {
          bestCost = cost;
          best = new CodeLayout(order, wide, medium, narrow);
        }
      }
    }
    return new Plan(new float[0], order, List.of(best), bestCost);
  }

  private static int[] sortDescending(float[] values) {
    return IntStream.range(0, values.length)
        .mapToLong(index -> SortKeys.createKey(-values[index], index))
        .sorted()
        .mapToInt(SortKeys::getPayload)
        .toArray();
  }
}
