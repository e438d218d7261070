package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.RecoverReply;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryCall.UpdateNode;
import dev.coppice.server.message.RepairMessage.RecoveryRequest;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches while {@code recover --accept-data-loss} has filled a cell, but not the ID shard. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class RepairSearchTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long SHARD = Ids.getShardGroupId(0);

  /** Fills two cells. Each point's vector is its id. */
  private static final int POINT_COUNT = 1200;

  private final ManualCluster cluster;
  private final List<Server> servers;
  private long movedId = 7;
  private float newValue;

  RepairSearchTest(boolean isMultiCore) {
    cluster = new ManualCluster(1, isMultiCore);
    servers = new ArrayList<>(cluster.foundCluster(ADDRESSES, ADDRESSES.size()));
  }

  /** The points have the values 0 to 1,199. */
  @ParameterizedTest
  @ValueSource(floats = {1193.5f, 2400})
  void rebuiltCellServesNoRowThatAnotherCellHasSuperseded(float newValue) {
    this.newValue = newValue;
    loseCellAndShardAfterMove();
    interruptRecovery(/* runId= */ 1);
    checkSearchesDuringRecovery();
    interruptRecovery(/* runId= */ 2);
    checkSearchesDuringRecovery();

    runRecovery(/* runId= */ 3);
    cluster.runSeconds(2);
    assertThat(((SearchReply) search((float) movedId)).squaredDistances()).containsExactly(1);
    assertThat(((SearchReply) search(newValue)).ids()).containsExactly(movedId);
  }

  /** Leaves the disks as if only lost replicas of the shard and the old cell had seen a move. */
  private void loseCellAndShardAfterMove() {
    var client = cluster.connect(ADDRESSES);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    float[] vectors = new float[POINT_COUNT];
    for (int row = 0; row < POINT_COUNT; row++) {
      vectors[row] = row;
    }
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.runSeconds(30);
    TreeNode newLeaf = findLeaf(newValue);
    // Either cell may own the space outside the data's range.
    if (findLeaf((float) movedId).owner() == newLeaf.owner()) {
      movedId = POINT_COUNT - movedId;
    }
    long oldLabel = findLeaf((float) movedId).owner();
    assertThat(newLeaf.owner()).isNotEqualTo(oldLabel);

    var insertion =
        new Insertion(
            movedId, 2 * POINT_COUNT, newLeaf.id(), new float[] {newValue}, Row.NO_PAYLOAD);
    var changes = new PointChanges(List.of(insertion), List.of());
    callAll(new CellWrite(newLeaf.owner(), List.of(), changes, 0));
    callAll(new RecoveryRequest(0, 0, new UpdateNode(new long[] {oldLabel, SHARD}, List.of())));
  }

  /** Restarts the coordinator once it has replaced the ID shard, and before it fills that. */
  private void interruptRecovery(long runId) {
    Server coordinator = servers.getFirst();
    long oldVersion = getShardVersion();
    cluster.startRecovery(coordinator.address, new RecoverRequest(runId, false, false, true));
    cluster.waitUntil(() -> getShardVersion() > oldVersion);
    coordinator.kill();
    servers.set(0, cluster.start(coordinator.address, ADDRESSES, coordinator.disk));
    cluster.runSeconds(10);
  }

  private void checkSearchesDuringRecovery() {
    assertThat(getMap().getRecovery().isRunning()).isTrue();
    for (int count = 0; count < 3; count++) {
      assertThat(search((float) movedId)).isInstanceOf(ErrorReply.class);
      assertThat(((SearchReply) search(newValue)).ids()).containsExactly(movedId);
    }
  }

  private void runRecovery(long runId) {
    var request = new RecoverRequest(runId, false, false, true);
    State state;
    do {
      cluster.runSeconds(1);
      state = ((RecoverReply) call(ADDRESSES.getFirst(), request)).report().state();
    } while (state != State.SUCCEEDED && state != State.FAILED);
    assertThat(state).isEqualTo(State.SUCCEEDED);
  }

  private Message search(float value) {
    return call(ADDRESSES.getLast(), new SearchRequest(new float[] {value}, 1, false, 5000));
  }

  private void callAll(Message request) {
    ADDRESSES.forEach(address -> call(address, request));
  }

  private Message call(String address, Message request) {
    return cluster.await(() -> cluster.call(address, request));
  }

  private TreeNode findLeaf(float value) {
    return getMap().getTree(CollectionSpec.DEFAULT_ID).findLeaf(new float[] {value});
  }

  private long getShardVersion() {
    return requireNonNull(getMap().getPlacement(SHARD)).version();
  }

  private ClusterMap getMap() {
    return servers.getLast().node.getContext().map();
  }
}
