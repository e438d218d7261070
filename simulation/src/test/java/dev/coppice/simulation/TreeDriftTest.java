package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** With the default settings, a cluster replaces a tree that no longer fits its points. */
final class TreeDriftTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int DIMENSION = 16;
  private static final int SUBSPACE_DIMENSION = 3;
  private static final long[] IDS = LongStream.range(0, 4000).toArray();

  private final ManualCluster cluster = new ManualCluster(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Server> servers;

  TreeDriftTest() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 400, /* isBalancerEnabled= */ true);
    servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, ADDRESSES.size()));
  }

  @Test
  void rebuildFollowsNewVectorsSurvivesThePlannerAndEnds() {
    float[] oldBasis = createGaussians(SUBSPACE_DIMENSION * DIMENSION);
    float[] newBasis = createGaussians(SUBSPACE_DIMENSION * DIMENSION);
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(IDS, createVectors(IDS.length, oldBasis), null));
    cluster.runSeconds(40);
    double baseline = measureCellCount(oldBasis);

    cluster.await(() -> client.upsert(IDS, createVectors(IDS.length, newBasis), null));
    assertThat(measureCellCount(newBasis)).isGreaterThan(1.5 * baseline);
    cluster.waitUntil(() -> getTree().getNodes().stream().anyMatch(TreeNode::isForwarded));
    Server leader = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    leader.kill();
    servers.set(servers.indexOf(leader), cluster.start(leader.address, ADDRESSES, leader.disk));
    cluster.waitUntilRecovered(servers);
    // A tenth of the points move in each second, also into leaves that are being drained.
    for (int round = 0; getTree().getSuccessorId() != 0; round++) {
      assertThat(round).as("tenths of a second").isLessThan(900);
      long[] ids = random.longs(0, IDS.length).distinct().limit(IDS.length / 100).toArray();
      cluster.await(() -> client.upsert(ids, createVectors(ids.length, newBasis), null));
      cluster.events.runFor(MILLISECONDS.toNanos(100));
    }
    assertThat(measureCellCount(newBasis)).isLessThan(1.25 * baseline);

    // The new planner estimates the tree once in this time.
    long rootVersion = getTree().getNodes().getFirst().version();
    cluster.runSeconds(340);
    assertThat(getTree().getNodes().getFirst().version()).isEqualTo(rootVersion);
  }

  /** Returns Gaussian vectors in the span of the rows of {@code basis}. */
  private float[] createVectors(int count, float[] basis) {
    float[] vectors = new float[DIMENSION * count];
    for (int offset = 0; offset < vectors.length; offset += DIMENSION) {
      float[] weights = createGaussians(SUBSPACE_DIMENSION);
      for (int index = 0; index < basis.length; index++) {
        vectors[offset + index % DIMENSION] += weights[index / DIMENSION] * basis[index];
      }
    }
    return vectors;
  }

  private float[] createGaussians(int count) {
    float[] values = new float[count];
    for (int index = 0; index < count; index++) {
      values[index] = (float) random.nextGaussian();
    }
    return values;
  }

  private double measureCellCount(float[] basis) {
    return IntStream.range(0, 100)
        .mapToObj(_ -> new SearchRequest(createVectors(1, basis), 20, false, 5000))
        .map(
            search -> (SearchReply) cluster.await(() -> cluster.call(ADDRESSES.getFirst(), search)))
        .mapToInt(SearchReply::cellsVisited)
        .average()
        .orElseThrow();
  }

  private RoutingTree getTree() {
    return servers.getFirst().node.getContext().map().getTree(CollectionSpec.DEFAULT_ID);
  }
}
