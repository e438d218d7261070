package dev.coppice.protocol.rpc;

import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Region;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Creates published cluster maps of any size, with a two-level tree and one cell per leaf. */
public final class SyntheticMap {
  static final int DIMENSION = 64;

  private SyntheticMap() {}

  public static ClusterMap create(
      String address, int nodeCount, int rootChildCount, int leavesPerChild) {
    var random = new SplittableRandom(1);
    var map = new ClusterMap(1, new ClusterSettings(DIMENSION, 1, 130_000, true));
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      map.publishFacts(List.of(new NodeRecord(nodeId, 1, address, "", "", NodeState.UP)));
    }
    map.publishFacts(List.of(createPlacement(Ids.getShardGroupId(0), nodeCount, random)));
    map.publishFacts(List.of(createInnerNode(TreeNode.ROOT_ID, 1, rootChildCount, random)));
    long leafId = rootChildCount + 1L;
    for (int childId = 1; childId <= rootChildCount; childId++) {
      var facts = new ArrayList<Fact>();
      facts.add(createInnerNode(childId, leafId, leavesPerChild, random));
      for (int count = 0; count < leavesPerChild; count++, leafId++) {
        long label = leafId - rootChildCount;
        facts.add(new Region(TreeNode.createLeaf(leafId, label)));
        facts.add(createPlacement(label, nodeCount, random));
      }
      map.publishFacts(facts);
    }
    return map;
  }

  private static Region createInnerNode(
      long id, long firstChildId, int childCount, RandomGenerator random) {
    float[] centers = new float[childCount * DIMENSION];
    for (int index = 0; index < centers.length; index++) {
      centers[index] = (float) random.nextGaussian();
    }
    return new Region(
        new TreeNode(id, 1, 1, new Division.NearestCenter(centers, childCount), firstChildId));
  }

  private static Placement createPlacement(long groupId, int nodeCount, RandomGenerator random) {
    return new Placement(
        groupId, 1, random.longs(1, nodeCount + 1).distinct().limit(3).toArray(), new long[0]);
  }
}
