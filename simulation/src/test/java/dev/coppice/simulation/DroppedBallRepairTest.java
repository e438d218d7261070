package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The root has so many balls that a cell stores only a part of it. Once another cell has dropped a
 * ball, the region of a replica that may lack commits is unknown.
 */
final class DroppedBallRepairTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
  private static final int BALL_COUNT = 300;
  private static final long LOST_LEAF_ID = 100;
  private static final long MERGED_LEAF_ID = 1;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;

  DroppedBallRepairTest() {
    cluster.settings = new ClusterSettings(1, 1, 1000, /* isBalancerEnabled= */ false);
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  }

  @Test
  void repairKeepsADeleteAfterAnotherCellHasDroppedABall() {
    ClientCore client = cluster.connect(ADDRESSES);
    partitionRoot();
    cluster.network.addRule(
        (source, _, type) ->
            ADDRESSES.contains(source) && type.equals("OperationOrder") ? Rule.DROP : 0,
        SECONDS.toNanos(120));
    // The planner could still order the groups that its own node leads.
    GroupPlacer.placeGroup(cluster, servers, Ids.DIRECTORY, 3, 0, 1, 2, 4);
    long mergedLabel = findOwner(MERGED_LEAF_ID);
    GroupPlacer.placeGroup(cluster, servers, findOwner(LOST_LEAF_ID), 2, 0, 1);
    GroupPlacer.placeGroup(cluster, servers, Ids.FIRST_LABEL, 2, 3, 0);
    GroupPlacer.placeGroup(cluster, servers, Ids.getShardGroupId(0), 0, 1, 4);
    long rootVersion = getTree().getNode(TreeNode.ROOT_ID).version();
    var _ =
        cluster.call(
            ReplicaFinder.findLeader(servers, mergedLabel).address,
            new OperationOrder(new Merge(mergedLabel, Ids.FIRST_LABEL)));
    cluster.runSeconds(10);
    assertThat(getTree().getNode(TreeNode.ROOT_ID).version()).isGreaterThan(rootVersion);
    cluster.await(
        () -> client.upsert(new long[] {1, 2}, new float[] {LOST_LEAF_ID, LOST_LEAF_ID}, null));
    cluster.runSeconds(2);
    servers.getLast().kill();
    cluster.await(() -> client.delete(new long[] {1}, null));
    cluster.runSeconds(1);
    servers.subList(0, 2).forEach(Server::kill);
    cluster.start(ADDRESSES.getLast(), ADDRESSES, servers.getLast().disk);
    cluster.runSeconds(5);

    var report = cluster.runRepair(ADDRESSES.subList(2, 5));

    assertThat(report.error()).isEmpty();
    assertThat(report.dataRisks()).contains(DataRisk.CELL_AND_SHARD);
    assertThat(cluster.await(() -> client.get(1))).isEmpty();
    assertThat(cluster.await(() -> client.get(2))).isPresent();
  }

  /** The ball of leaf {@code id} has the center {@code id}. */
  private void partitionRoot() {
    var centers = new float[BALL_COUNT];
    var radii = new double[BALL_COUNT];
    Arrays.fill(radii, 0.25);
    for (int index = 0; index < BALL_COUNT; index++) {
      centers[index] = index + 1;
    }
    var division = new Division.Balls(centers, radii, true);
    var nodes = new ArrayList<TreeNode>();
    nodes.add(new TreeNode(TreeNode.ROOT_ID, 1, TreeNode.NO_OWNER, division, 1));
    LongStream.rangeClosed(1, BALL_COUNT + 1)
        .forEach(id -> nodes.add(TreeNode.createLeaf(id, TreeNode.NO_OWNER)));
    long[] otherIds =
        LongStream.rangeClosed(1, BALL_COUNT + 1)
            .filter(id -> id != LOST_LEAF_ID && id != MERGED_LEAF_ID)
            .toArray();
    var groups = List.of(otherIds, new long[] {LOST_LEAF_ID}, new long[] {MERGED_LEAF_ID});
    var _ =
        cluster.call(
            ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL).address,
            new PartitionRequest(Ids.FIRST_LABEL, nodes, groups));
    cluster.runSeconds(15);
  }

  private long findOwner(long leafId) {
    return getTree().findLeaf(new float[] {leafId}).owner();
  }

  private RoutingTree getTree() {
    return servers.get(2).node.getContext().map().getTree(CollectionSpec.DEFAULT_ID);
  }
}
