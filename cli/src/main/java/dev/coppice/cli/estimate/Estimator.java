package dev.coppice.cli.estimate;

import dev.coppice.geometry.routing.RoutingTree;
import java.util.List;
import java.util.function.Function;

/**
 * Predicts each query's radius in the full data. It counts the sampled points near that ball, and
 * the cells that the ball meets in a tree that is planned for the full size.
 */
public final class Estimator {
  /** It is also the largest {@code k}. */
  public static final int MIN_POINT_COUNT = 10_000;

  /** The share of the cores that queries may use. The rest absorbs writes and uneven load. */
  public static final double UTILIZATION = 0.7;

  /** The ratio of the sizes of two planned trees. */
  private static final int SIZE_STEP = 4;

  /** Two plans for the same data differ by about this factor in the cells of a query. */
  private static final double PLAN_ERROR = 1.25;

  /** The index's parts and codes fit some data better than other data with the same distances. */
  private static final double INDEX_ERROR = 1.5;

  /** A node's CPU time for a query besides its vectors: messages, routing and confirmation. */
  private static final Range QUERY_MICROS = new Range(25, 55, 100);

  /** The same for a further cell. It is lowest if one node has many of a query's cells. */
  private static final Range FURTHER_CELL_MICROS = new Range(8, 40, 120);

  /** The same for one component of a scanned vector. It is lowest in large batches. */
  private static final Range COMPONENT_MICROS = new Range(1, 3, 6).map(nanos -> nanos / 64 / 1000);

  private Estimator() {}

  /**
   * Returns the estimate for {@code pointCount} points. Uses the common fork-join pool.
   *
   * @param sample has from {@link #MIN_POINT_COUNT} to {@code pointCount} points
   */
  public static Estimate createEstimate(Sample sample, long pointCount, double queryRate) {
    List<QueryBall> balls =
        sample.queries().parallelStream()
            .map(query -> QueryBall.predict(sample, query, pointCount))
            .toList();
    Range vectors =
        computeMean(balls, QueryBall::scannedCount)
            .widen(INDEX_ERROR)
            .map(count -> Math.min(count, (double) pointCount));
    Range cells = estimateCells(sample, balls, pointCount);
    Range micros =
        vectors
            .combine(COMPONENT_MICROS, (count, cost) -> count * sample.getDimension() * cost)
            .combine(QUERY_MICROS, Double::sum)
            .combine(
                cells.combine(FURTHER_CELL_MICROS, (count, cost) -> (count - 1) * cost),
                Double::sum);
    return new Estimate(
        sample.points().size(),
        pointCount,
        queryRate,
        vectors,
        cells,
        micros,
        micros.map(cost -> Math.ceil(queryRate * cost / 1e6 / UTILIZATION)));
  }

  /**
   * Beyond the largest tree that the sample can plan, the count grows as it did up to that tree.
   */
  private static Range estimateCells(Sample sample, List<QueryBall> balls, long pointCount) {
    long plannedCount = Math.min(pointCount, sample.getMaxPlannedCount());
    Range cells = countCells(sample.planTree(plannedCount), balls);
    if (plannedCount < pointCount) {
      Range fewerCells = countCells(sample.planTree(plannedCount / SIZE_STEP), balls);
      double ratio = Math.clamp(cells.expected() / fewerCells.expected(), 1, SIZE_STEP);
      double stepCount = Math.log((double) pointCount / plannedCount) / Math.log(SIZE_STEP);
      cells =
          cells
              .map(count -> count * Math.pow(ratio, stepCount))
              .widen(Math.pow(PLAN_ERROR, stepCount));
    }
    double cellCount = Math.ceil((double) pointCount / sample.getTargetCellSize());
    return cells.widen(PLAN_ERROR).map(count -> Math.clamp(count, 1, cellCount));
  }

  private static Range countCells(RoutingTree tree, List<QueryBall> balls) {
    return computeMean(
        balls, ball -> ball.radius().map(radius -> tree.countCells(ball.query(), radius * radius)));
  }

  private static Range computeMean(List<QueryBall> balls, Function<QueryBall, Range> getValue) {
    return balls.stream()
        .map(getValue)
        .reduce((first, second) -> first.combine(second, Double::sum))
        .orElseThrow()
        .map(sum -> sum / balls.size());
  }
}
