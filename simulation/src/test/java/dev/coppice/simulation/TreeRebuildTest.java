package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.partition.LeafAssignment;
import dev.coppice.geometry.partition.RebuildPlan;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.planner.message.Operation.DrainLeaves;
import dev.coppice.planner.message.Operation.Merge;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.ImportMessage.ImportAction;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.ImportMessage.ImportStatus;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.HandoffMessage.StartRebuild;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rebuild moves the boundary between two cells from 0 to -20. No point lies between the two, so
 * the right cell gets that space without a handoff.
 */
final class TreeRebuildTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1", "a3:1", "a4:1");
  private static final long SHARD = Ids.getShardGroupId(0);
  private static final long LEFT_LABEL = Ids.FIRST_LABEL;
  private static final long[] OUTER_IDS = {1, 2};
  private static final long[] INNER_IDS = {3};
  private static final float[] INNER_VECTOR = {-5};

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;
  private final ClientCore client;
  private final long rightLabel;

  TreeRebuildTest() {
    cluster.settings = new ClusterSettings(1, 1, 1000, /* isBalancerEnabled= */ false);
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(OUTER_IDS, new float[] {-100, 100}, null));
    callLeader(
        LEFT_LABEL,
        new PartitionRequest(LEFT_LABEL, createHalves(0), List.of(new long[] {1}, new long[] {2})));
    cluster.runSeconds(10);
    rightLabel = getTree(servers.getFirst()).findLeaf(new float[] {100}).owner();
    placeGroup(LEFT_LABEL, 0, 1, 2);
    placeGroup(rightLabel, 4, 3, 2);
    placeGroup(Ids.DIRECTORY, 3, 0, 1, 2, 4);
    placeGroup(SHARD, 0, 1, 2, 3, 4);
  }

  @Test
  void deposedShardLeaderDoesNotReviveAPointInTheSpaceOfAForwardedLeaf() {
    Server oldLeader = servers.getFirst();
    long pauseNanos = SECONDS.toNanos(14);
    placeGroup(LEFT_LABEL, 1, 0, 2);
    dropMessages(servers.subList(0, 1), Set.of("CellWrite"), servers, MILLISECONDS.toNanos(200));
    var insertion = cluster.startRequest(() -> client.upsert(INNER_IDS, INNER_VECTOR, null));
    cluster.events.runFor(MILLISECONDS.toNanos(200));
    oldLeader.process.pause(pauseNanos);
    dropMessages(servers, Set.of("RaftBatch"), List.of(oldLeader), pauseNanos + SECONDS.toNanos(2));
    cluster.await(() -> insertion);
    cluster.await(() -> client.delete(INNER_IDS, null));

    startRebuild();
    drainLeftCell();
    cluster.runSeconds(30);

    assertThat(getTree(oldLeader).findLeaf(INNER_VECTOR).owner()).isEqualTo(rightLabel);
    assertThat(searchAll()).containsExactlyInAnyOrder(OUTER_IDS);
  }

  @Test
  void repairReclaimsAPointOfALeafThatOnlyLostNodesKnewAsForwarded() {
    List<Server> lostServers = servers.subList(0, 2);
    List<Server> otherServers = servers.subList(2, 5);
    long durationNanos = SECONDS.toNanos(5);
    dropMessages(servers, Set.of("OperationOrder"), servers, durationNanos);
    startRebuild();
    dropMessages(lostServers, Set.of("NodeReport", "SyncReply"), otherServers, durationNanos);
    dropMessages(lostServers, Set.of("RaftBatch"), servers.subList(2, 3), durationNanos);
    drainLeftCell();
    cluster.await(() -> client.upsert(INNER_IDS, INNER_VECTOR, null));
    lostServers.forEach(Server::kill);
    assertThat(otherServers)
        .allMatch(server -> getTree(server).findLeaf(INNER_VECTOR).owner() == LEFT_LABEL);

    List<String> addresses = ADDRESSES.subList(2, 5);
    cluster.runRepair(addresses);
    ClientCore newClient = cluster.connect(addresses);
    assertThat(searchAll()).containsExactlyInAnyOrder(1, 2, 3);
    cluster.await(() -> newClient.delete(INNER_IDS, null));
    cluster.runSeconds(30);

    assertThat(getTree(servers.getLast()).getSuccessorId()).isZero();
    assertThat(searchAll()).containsExactlyInAnyOrder(OUTER_IDS);
  }

  /** The ID shard's remaining replica has the point, and the cell's has only its removal. */
  @Test
  void repairKeepsADeleteInTheSpaceOfAForwardedLeaf() {
    dropMessages(servers, Set.of("OperationOrder"), servers, SECONDS.toNanos(30));
    placeGroup(rightLabel, 0, 1, 3);
    placeGroup(SHARD, 0, 1, 4);
    startRebuild();
    drainLeftCell();
    cluster.await(() -> client.upsert(INNER_IDS, INNER_VECTOR, null));
    cluster.runSeconds(2);
    dropMessages(
        servers.subList(0, 2), Set.of("RaftBatch"), servers.subList(4, 5), SECONDS.toNanos(5));
    cluster.await(() -> client.delete(INNER_IDS, null));
    cluster.runSeconds(1);
    servers.subList(0, 2).forEach(Server::kill);

    cluster.runRepair(ADDRESSES.subList(2, 5));

    assertThat(searchAll()).containsExactlyInAnyOrder(OUTER_IDS);
  }

  /** The left cell applies the delete, and then gives the empty space to the right one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairKeepsADeleteThatPrecedesTheForwardingOfItsLeaf(boolean isLeftCellLost) {
    repairAfterDeleteAndForwarding(isLeftCellLost, /* laterDeleteCount= */ 0);

    assertThat(searchAll()).containsExactlyInAnyOrder(OUTER_IDS);
  }

  @Test
  void repairKeepsADeleteWhoseTombstoneWasDropped() {
    RecoveryReport report =
        repairAfterDeleteAndForwarding(/* isLeftCellLost= */ true, /* laterDeleteCount= */ 20_480);

    assertThat(report.steps()).anyMatch(step -> step.endsWith("forgotten: 2, with the ids 2, 3"));
    long[] foundIds = searchAll();
    assertThat(foundIds).contains(OUTER_IDS).doesNotHaveDuplicates();
    KnownIssue.expectFailure(
        "not to contain", () -> assertThat(foundIds).doesNotContain(INNER_IDS));
  }

  /** The remaining replicas of the point's old cell and of its ID shard are equally outdated. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairListsAMovedPointWhoseTombstoneIsGone(boolean isMerge) {
    dropMessages(servers, Set.of("OperationOrder"), servers, SECONDS.toNanos(60));
    placeGroup(LEFT_LABEL, 0, 1, 4);
    placeGroup(rightLabel, 2, 3, 0);
    placeGroup(SHARD, 0, 1, 4);
    cluster.await(() -> client.upsert(INNER_IDS, INNER_VECTOR, null));
    cluster.runSeconds(2);
    servers.getLast().kill();
    cluster.await(() -> client.upsert(INNER_IDS, new float[] {100}, null));
    cluster.await(() -> client.delete(INNER_IDS, null));
    if (isMerge) {
      mergeRightCellIntoLeft();
    } else {
      upsertAndDeletePoints(20_480, 100);
    }

    RecoveryReport report = repairWithOutdatedNode();

    assertThat(report.steps()).anyMatch(step -> step.matches(".*forgotten: .* ids (.*, )?3"));
  }

  private void mergeRightCellIntoLeft() {
    var _ =
        cluster.call(
            ReplicaFinder.findLeader(servers, rightLabel).address,
            new OperationOrder(new Merge(rightLabel, LEFT_LABEL)));
    cluster.runSeconds(10);
    assertThat(getTree(servers.get(2)).findLeaf(new float[] {100}).owner()).isEqualTo(LEFT_LABEL);
  }

  private RecoveryReport repairAfterDeleteAndForwarding(
      boolean isLeftCellLost, int laterDeleteCount) {
    dropMessages(servers, Set.of("OperationOrder"), servers, SECONDS.toNanos(60));
    placeGroup(LEFT_LABEL, 2, 1, isLeftCellLost ? 0 : 3);
    placeGroup(rightLabel, 0, 1, 4);
    placeGroup(SHARD, 0, 1, 4);
    cluster.await(() -> client.upsert(INNER_IDS, INNER_VECTOR, null));
    cluster.runSeconds(2);
    servers.getLast().kill();
    cluster.await(() -> client.delete(INNER_IDS, null));
    upsertAndDeletePoints(laterDeleteCount, -100);
    startRebuild();
    drainLeftCell();
    cluster.runSeconds(1);
    return repairWithOutdatedNode();
  }

  private void upsertAndDeletePoints(int pointCount, float coordinate) {
    var vectors = new float[512];
    Arrays.fill(vectors, coordinate);
    long[] ids = LongStream.range(100, 100 + vectors.length).toArray();
    for (int count = 0; count < pointCount; count += ids.length) {
      cluster.await(() -> client.upsert(ids, vectors, null));
      cluster.await(() -> client.delete(ids, null));
    }
  }

  private RecoveryReport repairWithOutdatedNode() {
    servers.subList(0, 2).forEach(Server::kill);
    cluster.start(ADDRESSES.getLast(), ADDRESSES, servers.getLast().disk);
    cluster.runSeconds(5);

    RecoveryReport report = cluster.runRepair(ADDRESSES.subList(2, 5));
    assertThat(report.error()).isEmpty();
    return report;
  }

  /** The cell's remaining replica has the watermark of a point that it got only later. */
  @Test
  void repairKeepsAPointThatAnOutdatedOwnerOfItsNewLeafLacks() {
    dropMessages(servers, Set.of("OperationOrder"), servers, SECONDS.toNanos(30));
    placeGroup(rightLabel, 0, 1, 3);
    placeGroup(SHARD, 0, 1, 4);
    cluster.await(() -> client.upsert(INNER_IDS, INNER_VECTOR, null));
    cluster.runSeconds(1);
    // A watermark ends at the removed version, so only the second overwrite covers the point.
    cluster.await(() -> client.upsert(OUTER_IDS, new float[] {-101, 101}, null));
    cluster.await(() -> client.upsert(OUTER_IDS, new float[] {-102, 102}, null));
    cluster.runSeconds(1);
    startRebuild();
    dropMessages(
        servers.subList(0, 2), Set.of("RaftBatch"), servers.subList(3, 4), SECONDS.toNanos(10));
    drainLeftCell();
    cluster.runSeconds(1);
    drainCell(rightLabel);
    cluster.waitUntil(() -> getTree(servers.getLast()).findOldLeaf(INNER_VECTOR).isForwarded());
    assertThat(getTree(servers.getLast()).getSuccessorId()).isNotZero();
    servers.subList(0, 2).forEach(Server::kill);

    cluster.runRepair(ADDRESSES.subList(2, 5));

    assertThat(searchAll()).containsExactlyInAnyOrder(1, 2, 3);
  }

  /** The directory has not learned of the rebuild, which would abort the import. */
  @Test
  void importIsAbortedByARebuildThatOnlyACellKnows() {
    cluster.await(() -> client.delete(OUTER_IDS, null));
    cluster.runSeconds(2);
    placeGroup(rightLabel, 4, 1, 2);
    dropMessages(servers, Set.of("NodeReport", "SyncReply"), servers, SECONDS.toNanos(8));
    startRebuild();
    assertThat(getTree(servers.get(3)).getSuccessorId()).isZero();

    assertThat(beginImport().abortReason()).contains("being rebuilt");
  }

  @Test
  void rebuildThatWasPlannedBeforeAnImportDoesNotStart() {
    cluster.await(() -> client.delete(OUTER_IDS, null));
    cluster.runSeconds(2);
    assertThat(beginImport().stage()).isEqualTo(BulkImport.Stage.LOADING);

    assertThat(requestRebuild()).isEqualTo(new HandoffReply(HandoffStatus.REFUSED));
  }

  /** Returns the state of the import once its fences are complete, or it is aborted. */
  private BulkImport beginImport() {
    var begin =
        new ImportControl(CollectionSpec.DEFAULT_ID, ImportAction.BEGIN, 0, 7, 0, 1, 60_000);
    cluster.await(() -> cluster.call(ADDRESSES.get(3), begin));
    cluster.runSeconds(2);
    return ((ImportStatus) cluster.await(() -> cluster.call(ADDRESSES.get(3), begin))).state();
  }

  private void startRebuild() {
    assertThat(requestRebuild()).isEqualTo(new HandoffReply(HandoffStatus.ACCEPTED));
    cluster.runSeconds(2);
  }

  private Message requestRebuild() {
    var plan =
        new RebuildPlan(
            createHalves(-20),
            List.of(
                new LeafAssignment(LEFT_LABEL, new long[] {1}),
                new LeafAssignment(rightLabel, new long[] {2})));
    return callLeader(rightLabel, new StartRebuild(rightLabel, plan, /* lastImportId= */ 0));
  }

  private void drainLeftCell() {
    Server leader = drainCell(LEFT_LABEL);
    cluster.waitUntil(() -> getTree(leader).findLeaf(INNER_VECTOR).owner() == rightLabel);
  }

  /** Returns the leader that gets the order. */
  private Server drainCell(long label) {
    Server leader = ReplicaFinder.findLeader(servers, label);
    var _ = cluster.call(leader.address, new OperationOrder(new DrainLeaves(label, new long[0])));
    return leader;
  }

  private static List<TreeNode> createHalves(float boundary) {
    var division = new Division.NearestCenter(new float[] {boundary - 10, boundary + 10}, 2);
    return List.of(
        new TreeNode(TreeNode.ROOT_ID, 1, TreeNode.NO_OWNER, division, 1),
        TreeNode.createLeaf(1, TreeNode.NO_OWNER),
        TreeNode.createLeaf(2, TreeNode.NO_OWNER));
  }

  /** The server with the first of {@code indexes} becomes the leader. */
  private void placeGroup(long groupId, int... indexes) {
    GroupPlacer.placeGroup(cluster, servers, groupId, indexes);
  }

  private void dropMessages(
      List<Server> sources, Set<String> types, List<Server> destinations, long durationNanos) {
    cluster.network.addRule(
        (source, destination, type) ->
            types.contains(type)
                    && sources.stream().anyMatch(server -> server.address.equals(source))
                    && destinations.stream().anyMatch(server -> server.address.equals(destination))
                ? Rule.DROP
                : 0,
        durationNanos);
  }

  private Message callLeader(long groupId, Message request) {
    String address = ReplicaFinder.findLeader(servers, groupId).address;
    return cluster.await(() -> cluster.call(address, request));
  }

  private long[] searchAll() {
    var search = new SearchRequest(INNER_VECTOR, 10, false, 5000);
    return ((SearchReply) cluster.await(() -> cluster.call(ADDRESSES.getLast(), search))).ids();
  }

  private static RoutingTree getTree(Server server) {
    return server.node.getContext().map().getTree(CollectionSpec.DEFAULT_ID);
  }
}
