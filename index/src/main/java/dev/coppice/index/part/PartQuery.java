package dev.coppice.index.part;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.ScoreKernels;
import java.util.Arrays;

/**
 * One query translated into the feature space of one part. Call {@link #project} first; the other
 * methods take the same model. Reused from part to part without allocation.
 */
public final class PartQuery {
  /** Beyond this normalized norm, codes cannot tell rows apart and float32 may overflow. */
  private static final float MAX_SQUARED_NORM = 0x1p30f;

  private final float[] normalized;
  private final float[] features;

  /** By feature: the distance to its range in the part. */
  private final float[] gaps;

  private final int[] boxEdges = new int[2 * BoxGrid.MAX_AXIS_COUNT];
  private double featureError;

  /** Creates the buffers for queries of one dimension. */
  public PartQuery(int dimension) {
    normalized = new float[dimension];
    features = new float[Matrices.padColumnCount(dimension + 1)];
    gaps = new float[features.length];
  }

  float[] getFeatures() {
    return features;
  }

  /** Returns how far the computed features of the query and of a row may be off, together. */
  double getFeatureError() {
    return featureError;
  }

  /** Computes the query's features; returns false if it is too distant for any filter to work. */
  public boolean project(PartModel model, float[] query) {
    FeatureMap map = model.featureMap();
    FeatureMap.normalize(query, map.centroid(), map.scale(), normalized);
    float squaredNorm = Matrices.computeSquaredNorm(normalized, 0, query.length);
    if (squaredNorm > MAX_SQUARED_NORM) {
      return false;
    }
    featureError =
        map.computeQueryFeatures(normalized, squaredNorm, features)
            + map.getRelativeError() * (Math.sqrt(squaredNorm) + model.radius() * map.scale());
    computeGaps(model.boxGrid().minima(), model.boxGrid().maxima());
    return true;
  }

  private void computeGaps(float[] minima, float[] maxima) {
    for (int feature = 0; feature < minima.length; feature++) {
      float below = minima[feature] - features[feature];
      float above = features[feature] - maxima[feature];
      // Adding the magnitude doubles a positive value and cancels a negative one, without a branch.
      gaps[feature] = (below + Math.abs(below) + (above + Math.abs(above))) / 2;
    }
  }

  private double sumSquaredGaps(PartModel model) {
    int featureCount = model.boxGrid().minima().length;
    return FloatKernels.getLowerBound(
        Matrices.computeSquaredNorm(gaps, 0, featureCount), featureCount);
  }

  /** Returns whether the ranges of the features prove that no row is within the radius. */
  public boolean isPartExcluded(PartModel model, double squaredRadius) {
    return sumSquaredGaps(model)
        > ScoreBound.getSquaredFeatureRadius(
            squaredRadius, model.featureMap().scale(), featureError);
  }

  /**
   * Scores the box of each block into {@code scores}, and sets {@code bound} to match. Call {@link
   * #isPartExcluded} before, since afterwards it ignores the features that boxes cover.
   *
   * @return whether the boxes match their checksums
   */
  public boolean scoreBoxes(
      PartModel model, CheckedChunks boxes, short[] scores, ScoreBound bound) {
    BoxGrid grid = model.boxGrid();
    for (int axis = 0; axis < grid.getAxisCount(); axis++) {
      int feature = grid.features()[axis];
      // Moving a distant query toward the grid only shortens its gaps.
      int lowerEdge =
          Math.clamp(
              (long) Math.floor(grid.getCoordinate(feature, features[feature])), -1024, 1024);
      boxEdges[2 * axis] = ScoreKernels.packPair(lowerEdge);
      boxEdges[2 * axis + 1] = ScoreKernels.packPair(lowerEdge + 1);
      gaps[feature] = 0;
    }
    int boxBlockCount = ScoreKernels.getBlockCount(model.getBlockCount());
    boolean isIntact = ScoreKernels.scoreBoxes(boxes, boxEdges, boxBlockCount, scores);
    Arrays.fill(scores, model.getBlockCount(), boxBlockCount * BLOCK_SIZE, ScoreKernels.EXCLUDED);
    double scoreScale = 1 / (grid.step() * grid.step());
    bound.set(
        model.featureMap().scale(),
        featureError,
        scoreScale,
        1 - scoreScale * sumSquaredGaps(model),
        0);
    return isIntact;
  }
}
