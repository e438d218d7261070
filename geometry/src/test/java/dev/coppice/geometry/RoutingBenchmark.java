package dev.coppice.geometry;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Times {@code findLeaf} followed by {@code findLeaves} on a tree with one ball for each isotropic
 * 64-dimensional cluster. The arguments are cluster counts.
 */
final class RoutingBenchmark {
  private static final int DIMENSION = 64;
  private static final int QUERY_COUNT = 4096;

  /** The radii of a top-20 query and of an enclosure, in standard deviations of the cluster. */
  private static final double QUERY_SIGMAS = 9;

  private static final double BALL_SIGMAS = 21;

  private RoutingBenchmark() {}

  public static void main(String[] arguments) {
    for (String argument : arguments) {
      measure(Integer.parseInt(argument));
    }
  }

  private static void measure(int clusterCount) {
    SplittableRandom random = new SplittableRandom(1);
    float[] centers = new float[clusterCount * DIMENSION];
    for (int index = 0; index < centers.length; index++) {
      centers[index] = (float) random.nextGaussian();
    }
    double[] radii = random.doubles(clusterCount, 0.1 * BALL_SIGMAS, 0.3 * BALL_SIGMAS).toArray();
    RoutingTree tree = new RoutingTree(DIMENSION);
    tree.merge(
        List.of(new TreeNode(TreeNode.ROOT_ID, 1, 1, new Division.Balls(centers, radii), 1)));
    float[][] queries = new float[QUERY_COUNT][DIMENSION];
    double[] squaredRadii = new double[QUERY_COUNT];
    for (int query = 0; query < QUERY_COUNT; query++) {
      int cluster = random.nextInt(clusterCount);
      double sigma = radii[cluster] / BALL_SIGMAS;
      squaredRadii[query] = Math.pow(QUERY_SIGMAS * sigma, 2);
      for (int axis = 0; axis < DIMENSION; axis++) {
        queries[query][axis] =
            (float) random.nextGaussian(centers[cluster * DIMENSION + axis], sigma);
      }
    }
    int routeCount = Math.max(QUERY_COUNT, 20_000_000 / clusterCount);
    for (int run = 0; run < 4; run++) {
      long[] leafCount = {0};
      long startNanos = System.nanoTime();
      for (int route = 0; route < routeCount; route++) {
        int query = route % QUERY_COUNT;
        tree.findLeaf(queries[query]);
        tree.findLeaves(queries[query], squaredRadii[query], (_, _) -> leafCount[0]++);
      }
      System.out.printf(
          "clusters=%d run=%d microseconds=%.2f leaves=%.2f%n",
          clusterCount,
          run,
          (System.nanoTime() - startNanos) / 1e3 / routeCount,
          (double) leafCount[0] / routeCount);
    }
  }
}
