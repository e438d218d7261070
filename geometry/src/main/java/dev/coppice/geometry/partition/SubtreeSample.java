package dev.coppice.geometry.partition;

import java.util.List;

/**
 * What one cell holds below one node of the routing tree.
 *
 * @param pointCount the estimated number of the cell's points in the subtree
 * @param points a uniform sample of those points, row-major
 * @param queries balls around other points of the whole cell, each with the radius of an exact
 *     search
 */
public record SubtreeSample(long pointCount, float[] points, List<QueryBall> queries) {}
