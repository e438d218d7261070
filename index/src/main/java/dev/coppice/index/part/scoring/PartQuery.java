package dev.coppice.index.part.scoring;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.geometry.Distance;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.index.kernel.ScoreKernels;
import dev.coppice.index.part.BoxGrid;
import dev.coppice.index.part.FeatureMap;
import dev.coppice.index.part.Matrices;
import dev.coppice.index.part.PartModel;
import java.util.Arrays;

/**
 * One query translated into the feature space of one part. Call {@link #project} first; the other
 * methods take the same model. Reused from part to part without allocation.
 */
public final class PartQuery {
  /**
   * Rounding errors grow with the distance of the query. One that is more than this many radii from
   * the centroid is replaced by the point at that distance in its direction.
   */
  private static final double MAX_RELATIVE_NORM = 32;

  /** Covers the float64 rounding of two squared distances whose difference is taken. */
  private static final double DIFFERENCE_MARGIN = 0x1p-38;

  /** Within this factor of 1, a scale is a float32, and only a distant query overflows. */
  private static final double MAX_FLOAT_SCALE = 0x1p100;

  private final float[] normalized;
  private final float[] features;

  /** By feature: the distance to its range in the part. */
  private final float[] gaps;

  private final int[] boxEdges = new int[2 * BoxGrid.MAX_AXIS_COUNT];
  private final RadiusMap radiusMap = new RadiusMap();

  /** Creates the buffers for queries of one dimension. */
  public PartQuery(int dimension) {
    normalized = new float[dimension];
    features = new float[Matrices.padColumnCount(dimension + 1)];
    gaps = new float[features.length];
  }

  float[] getFeatures() {
    return features;
  }

  float[] getGaps() {
    return gaps;
  }

  RadiusMap getRadiusMap() {
    return radiusMap;
  }

  /** Computes the query's features, and what a search radius means for them. */
  public void project(PartModel model, float[] query) {
    FeatureMap map = model.featureMap();
    double scale = map.scale();
    double partRadius = model.radius() * scale;
    double maxNorm = MAX_RELATIVE_NORM * partRadius;
    float squaredNorm = normalizeQuery(query, map.centroid(), scale);
    double factor = scale * scale;
    double offset = 0;
    if (squaredNorm > 2 * maxNorm * maxNorm) {
      // A distant query q is contracted to maxNorm, which bounds its features. The new factor and
      // offset keep the distance bound valid, because for any row v and contraction a in (0, 1):
      // |a q - v|^2 = a |q - v|^2 - a (1 - a) |q|^2 + (1 - a) |v|^2, and |v| <= partRadius.
      double fullSquaredNorm = factor * Distance.computeSquaredDistance(query, map.centroid());
      double contraction = maxNorm / Math.sqrt(fullSquaredNorm);
      FeatureMap.normalize(query, map.centroid(), contraction * scale, normalized);
      squaredNorm = Matrices.computeSquaredNorm(normalized, 0, query.length);
      factor *= contraction * (1 + DIFFERENCE_MARGIN);
      offset =
          partRadius * partRadius
              - contraction * (1 - contraction) * fullSquaredNorm * (1 - DIFFERENCE_MARGIN);
    }
    double featureError =
        map.computeQueryFeatures(normalized, squaredNorm, features)
            + map.getRelativeError() * (Math.sqrt(squaredNorm) + partRadius);
    radiusMap.set(factor, offset, featureError);
    computeGaps(model.boxGrid().minima(), model.boxGrid().maxima());
  }

  /** Returns the squared norm of the normalized query. It is infinite only for a distant one. */
  private float normalizeQuery(float[] query, float[] centroid, double scale) {
    if (scale < MAX_FLOAT_SCALE && scale > 1 / MAX_FLOAT_SCALE) {
      return FloatKernels.estimateNormalized(query, centroid, (float) scale, normalized);
    }
    FeatureMap.normalize(query, centroid, scale, normalized);
    return Matrices.computeSquaredNorm(normalized, 0, query.length);
  }

  private void computeGaps(float[] minima, float[] maxima) {
    for (int feature = 0; feature < minima.length; feature++) {
      float below = minima[feature] - features[feature];
      float above = features[feature] - maxima[feature];
      // Adding the magnitude doubles a positive value and cancels a negative one, without a branch.
      gaps[feature] = (below + Math.abs(below) + (above + Math.abs(above))) / 2;
    }
  }

  /** Returns at most the sum of the squares of {@link #getGaps}. */
  double sumSquaredGaps(PartModel model) {
    int featureCount = model.boxGrid().minima().length;
    return FloatKernels.getLowerBound(
        Matrices.computeSquaredNorm(gaps, 0, featureCount), featureCount);
  }

  /** Returns whether the ranges of the features prove that no row is within the radius. */
  public boolean isPartExcluded(PartModel model, double squaredRadius) {
    return sumSquaredGaps(model) > radiusMap.getSquaredFeatureRadius(squaredRadius);
  }

  /**
   * Scores the box of each block into {@code scores}, and sets {@code bound} to match. Call {@link
   * #isPartExcluded} before, since afterwards it ignores the features that boxes cover.
   */
  public void scoreBoxes(PartModel model, short[] boxes, short[] scores, ScoreBound bound) {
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
    ScoreKernels.scoreBoxes(boxes, grid.getAxisCount(), boxEdges, boxBlockCount, scores);
    Arrays.fill(scores, model.getBlockCount(), boxBlockCount * BLOCK_SIZE, ScoreKernels.EXCLUDED);
    double scoreScale = 1 / (grid.step() * grid.step());
    bound.set(radiusMap, scoreScale, 1 - scoreScale * sumSquaredGaps(model), 0);
  }
}
