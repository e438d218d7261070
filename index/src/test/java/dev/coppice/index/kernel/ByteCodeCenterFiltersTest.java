package dev.coppice.index.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.CenterFilter;
import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteCodeCenterFiltersTest {
  private static final int BALL_COUNT = 1300;

  @Test
  void isTheServiceOfTheRoutingTree() {
    assertThat(ServiceLoader.load(CenterFilter.Factory.class))
        .singleElement()
        .isInstanceOf(ByteCodeCenterFilters.class);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 1, 0, true",
    "20, 1e-30, 0, true",
    "20, 1e30, 0, true",
    "20, 1, 1e5, true",
    "20, 1, 0, false"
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
