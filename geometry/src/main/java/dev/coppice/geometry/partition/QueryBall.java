package dev.coppice.geometry.partition;

/**
 * A recent query that reached a cell.
 *
 * @param radius the Euclidean distance to the k-th neighbor; planners ignore an infinite ball
 * @param isUseful whether the cell contributed a neighbor
 */
public record QueryBall(float[] center, double radius, boolean isUseful) {}
