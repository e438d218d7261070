package dev.coppice.geometry.partition;

import java.util.List;

/**
 * What one cell contributes to the estimate of a rebuild. All cells use the same sampling rates.
 *
 * @param points a uniform sample of the cell's {@code pointCount} points, row-major
 * @param queries balls around another such sample, each with the radius of a search in the cell
 */
public record PointSample(long pointCount, float[] points, List<QueryBall> queries) {}
