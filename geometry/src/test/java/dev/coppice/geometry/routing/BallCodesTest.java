package dev.coppice.geometry.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BallCodesTest {
  private static final int BALL_COUNT = 1300;

  @ParameterizedTest
  @CsvSource({
    "3, 1, 0, true",
    "20, 1e-30, 0, true",
    "20, 1e30, 0, true",
    "20, 1, 1e5, true",
    "20, 1, 0, false",
    "5, 1e-42, 0, true",
    "7, 1e37, 0, true",
    "70, 1, 0, true"
  })
  void routingMissesNoLeaf(int dimension, double scale, double offset, boolean isCover) {
    var random = new SplittableRandom(dimension);
    float[] centers = new float[BALL_COUNT * dimension];
    for (int index = 0; index < centers.length; index++) {
      centers[index] = (float) random.nextGaussian(offset, scale);
    }
    double deviation = 0.1 * scale;
    double spread = deviation * Math.sqrt(dimension);
    var balls =
        new Division.Balls(
            centers, random.doubles(BALL_COUNT, spread, 8 * spread).toArray(), isCover);
    RoutingTree tree = RoutingTree.create(dimension, List.of(new TreeNode(0, 1, 1, balls, 1)));
    for (int trial = 0; trial < 500; trial++) {
      float[] query = balls.copyCenter(random.nextInt(BALL_COUNT));
      float[] point = balls.copyCenter(random.nextInt(BALL_COUNT));
      double share = random.nextDouble(0.6);
      for (int axis = 0; axis < dimension; axis++) {
        query[axis] = (float) random.nextGaussian(query[axis], deviation);
        point[axis] = (float) (query[axis] + share * (point[axis] - query[axis]));
      }
      var leafIds = new LongOpenHashSet();

      tree.findLeaves(
          query,
          Distance.computeSquaredDistance(query, point),
          findLeafId(balls, query),
          (leaf, _) -> leafIds.add(leaf.id()));

      assertThat(leafIds.contains(findLeafId(balls, point))).isTrue();
      assertThat(tree.findLeaf(point).id()).isEqualTo(findLeafId(balls, point));
    }
  }

  /**
   * The ball of the query barely reaches a point on a bisector, or on the sphere of a larger ball.
   */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "2, 1e12", "5, 1e30"})
  void routingFindsPointsOnBoundaries(int dimension, float outlierDistance) {
    var random = new SplittableRandom(dimension);
    float[] centers = new float[BALL_COUNT * dimension];
    for (int index = 0; index < centers.length; index++) {
      centers[index] = 2 * random.nextInt(-20, 21);
    }
    centers[0] = outlierDistance;
    var balls =
        new Division.Balls(
            centers, random.ints(BALL_COUNT, 1, 40).asDoubleStream().toArray(), true);
    RoutingTree tree = RoutingTree.create(dimension, List.of(new TreeNode(0, 1, 1, balls, 1)));
    for (int trial = 0; trial < 1000; trial++) {
      float[] query = balls.copyCenter(1 + random.nextInt(BALL_COUNT - 1));
      float[] point = query.clone();
      point[random.nextInt(dimension)] += random.nextInt(-8, 9);
      double distance = Math.sqrt(Distance.computeSquaredDistance(query, point));
      var boundsByLeafId = new HashMap<Long, Double>();

      tree.findLeaves(
          query,
          distance * distance,
          1 + random.nextInt(BALL_COUNT),
          (leaf, bound) -> boundsByLeafId.put(leaf.id(), bound));

      assertThat(boundsByLeafId.get(findLeafId(balls, point))).isBetween(0.0, distance);
    }
  }

  @Test
  void blockOfOneBallNeedsNoFallback() {
    var root = new TreeEntry(TreeNode.ROOT_ID, null);
    root.node = new TreeNode(0, 1, 1, new Division.Balls(new float[] {5}, new double[] {2}), 1);
    root.children = new TreeEntry[] {new TreeEntry(1, root), new TreeEntry(2, root)};
    var chain = new BallChain(1, root);
    chain.extendChain();
    var candidates = new BallCandidates(1);

    assertThat(chain.getCodes(0).tryAddCandidates(chain, new float[] {8}, 1, -1, candidates))
        .isTrue();
    assertThat(candidates.getCount()).isOne();
  }

  private static long findLeafId(Division.Balls balls, float[] vector) {
    int chosenBall = BALL_COUNT;
    double minimum = Double.POSITIVE_INFINITY;
    for (int ball = 0; ball < BALL_COUNT && (balls.isCover() || chosenBall == BALL_COUNT); ball++) {
      double distance =
          Distance.computeSquaredDistance(vector, balls.centers(), ball * vector.length);
      if (distance < minimum && distance <= balls.radii()[ball] * balls.radii()[ball]) {
        chosenBall = ball;
        minimum = distance;
      }
    }
    return chosenBall + 1L;
  }
}
