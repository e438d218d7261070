package dev.coppice.geometry.clustering;

import dev.coppice.geometry.CenterTable;
import dev.coppice.geometry.DistanceEstimator;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Lloyd's algorithm, started from random points, with a fixed number of iterations. */
public final class KMeans {
  private static final int ITERATION_COUNT = 10;

  private KMeans() {}

  /**
   * Returns {@code centerCount} centers, which need not be distinct. None is a mere copy of a
   * point.
   */
  public static List<float[]> findCenters(
      List<float[]> points, int centerCount, RandomGenerator random) {
    List<float[]> centers = new ArrayList<>();
    for (int center = 0; center < centerCount; center++) {
      centers.add(points.get(random.nextInt(points.size())));
    }
    double[] squaredDistances = new double[centerCount];
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      DistanceEstimator table = Vectors.createEstimator(centers);
      List<List<float[]>> members = new ArrayList<>();
      centers.forEach(_ -> members.add(new ArrayList<>()));
      for (float[] point : points) {
        table.estimateSquaredDistances(point, squaredDistances);
        members.get(CenterTable.findMinimumIndex(squaredDistances)).add(point);
      }
      for (int center = 0; center < centerCount; center++) {
        float[] mean =
            members.get(center).isEmpty()
                ? points.get(random.nextInt(points.size()))
                : Vectors.computeMean(members.get(center));
        boolean needsOffset =
            iteration == ITERATION_COUNT - 1 && CenterOffsets.isCopy(mean, members.get(center));
        centers.set(center, needsOffset ? CenterOffsets.createCenter(mean, points) : mean);
      }
    }
    return centers;
  }
}
