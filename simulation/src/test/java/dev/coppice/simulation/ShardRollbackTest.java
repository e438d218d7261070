package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.WriteException;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.Watermark;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell has a watermark of versions that the ID shard's log lacks, as after a rollback. */
final class ShardRollbackTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final long LOST_VERSION = 3000;

  /** Fills two cells. Each point's vector is its id. */
  private static final int TWO_CELL_POINT_COUNT = 1200;

  private static final float INNER_VALUE = TWO_CELL_POINT_COUNT - 0.5f;
  private static final float OUTER_VALUE = 2 * TWO_CELL_POINT_COUNT;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
  private final ClientCore client = cluster.connect(ADDRESSES);
  private long pointId = 1;

  @Test
  void shardHaltsInsteadOfAcknowledgingAnInsertionThatTheCellIgnores() {
    insertPoints(1);
    sendLostWatermark((float) pointId);

    assertShardHalts(() -> client.upsert(new long[] {2}, new float[] {2}, null));
  }

  @Test
  void fencedOverwriteKeepsTheOldRow() {
    insertPoints(1);
    sendLostWatermark((float) pointId);

    assertShardHalts(() -> overwritePoint(2));

    assertPointIsUnchanged();
  }

  @Test
  void fencedDeleteKeepsTheRowAlsoWhenItsIntentIsReplayed() {
    insertPoints(1);
    sendLostWatermark((float) pointId);

    assertShardHalts(() -> client.delete(new long[] {pointId}, null));

    assertPointIsUnchanged();
  }

  @ParameterizedTest
  @ValueSource(floats = {INNER_VALUE, OUTER_VALUE})
  void moveWhoseInsertionIsFencedKeepsTheRowInItsOldCell(float newValue) {
    fillTwoCells(newValue);
    sendLostWatermark(newValue);

    assertShardHalts(() -> overwritePoint(newValue));

    assertPointIsUnchanged();
  }

  /** The lost history may have replaced the row that the shard removes, which would then remain. */
  @ParameterizedTest
  @ValueSource(floats = {INNER_VALUE, OUTER_VALUE})
  void moveWhoseRemovalIsFencedIsNotAcknowledged(float newValue) {
    fillTwoCells(newValue);
    sendLostWatermark((float) pointId);

    assertShardHalts(() -> overwritePoint(newValue));

    assertThat(findCellRow()).isNotNull();
    recoverShard();
    Query query = Query.create(new float[] {0}, 2 * TWO_CELL_POINT_COUNT);
    assertThat(cluster.await(() -> client.search(query)).neighbors())
        .hasSize(TWO_CELL_POINT_COUNT)
        .extracting(Neighbor::id)
        .containsOnlyOnce(pointId);
  }

  @Test
  void watermarkFencesBeforeItsEntryIsApplied() {
    insertPoints(1);
    TreeNode leaf = findLeaf((float) pointId);
    long oldVersion = findCellRow().version();
    var overwrite =
        new PointChanges(
            List.of(
                new Insertion(pointId, oldVersion + 1, leaf.id(), new float[] {2}, Row.NO_PAYLOAD)),
            List.of(new Removal(pointId, oldVersion, leaf.id(), null)));
    Server leader = ReplicaFinder.findLeader(servers, leaf.owner());
    var reply = new CompletableFuture<Message>();

    // Local calls arrive in order, and within one turn.
    leader.process.execute(
        () -> {
          Rpc rpc = leader.node.getContext().rpc();
          rpc.send(leader.address, createLostWrite(leaf.owner()));
          var write = new CellWrite(leaf.owner(), List.of(), overwrite, 0);
          rpc.call(leader.address, write, SECONDS.toNanos(1), reply::complete);
        });

    assertThat(((CellWriteReply) cluster.await(() -> reply)).fencedIds()).containsExactly(pointId);
    cluster.runSeconds(1);
    assertThat(findCellRow()).isNotNull().extracting(Row::version).isEqualTo(oldVersion);
  }

  private void insertPoints(int pointCount) {
    long[] ids = LongStream.rangeClosed(1, pointCount).toArray();
    var vectors = new float[pointCount];
    for (int row = 0; row < pointCount; row++) {
      vectors[row] = (float) ids[row];
    }
    cluster.await(() -> client.upsert(ids, vectors, null));
    cluster.runSeconds(30);
  }

  /** Chooses a point whose cell does not own {@code newValue}. */
  private void fillTwoCells(float newValue) {
    insertPoints(TWO_CELL_POINT_COUNT);
    // Either cell may own the space outside the data's range.
    if (findLeaf((float) pointId).owner() == findLeaf(newValue).owner()) {
      pointId = TWO_CELL_POINT_COUNT;
    }
    assertThat(findLeaf((float) pointId).owner()).isNotEqualTo(findLeaf(newValue).owner());
  }

  private CompletableFuture<Void> overwritePoint(float value) {
    return client.upsert(new long[] {pointId}, new float[] {value}, null);
  }

  private void sendLostWatermark(float valueInCell) {
    long label = findLeaf(valueInCell).owner();
    String leader = ReplicaFinder.findLeader(servers, label).address;
    assertThat(cluster.await(() -> cluster.call(leader, createLostWrite(label))))
        .isInstanceOf(CellWriteReply.class);
  }

  private static CellWrite createLostWrite(long label) {
    var watermark = new Watermark(0, LOST_VERSION, new long[0]);
    return new CellWrite(label, List.of(watermark), PointChanges.createMutable(), 0);
  }

  private void assertShardHalts(Supplier<CompletableFuture<Void>> startWrite) {
    assertThatThrownBy(() -> cluster.await(startWrite)).hasCauseInstanceOf(WriteException.class);
    assertThat(servers)
        .allMatch(
            server ->
                ReplicaFinder.findReplica(server, Ids.getShardGroupId(0)).orElseThrow().isHalted());
  }

  private void assertPointIsUnchanged() {
    Query query = Query.create(new float[] {(float) pointId}, 1);
    var expected = new Neighbor(pointId, 0);
    assertThat(cluster.await(() -> client.search(query)).neighbors()).containsExactly(expected);

    recoverShard();

    assertThat(cluster.await(() -> client.search(query)).neighbors()).containsExactly(expected);
    assertThat(cluster.await(() -> client.get(pointId)).orElseThrow())
        .containsExactly((float) pointId);
  }

  private void recoverShard() {
    var options = new RecoveryOptions(false, false, /* acceptsDataLoss= */ false);
    assertThat(cluster.await(() -> client.recoverGroups(options, _ -> {})).state())
        .isEqualTo(RecoveryReport.State.SUCCEEDED);
    cluster.runSeconds(10);
  }

  private TreeNode findLeaf(float value) {
    return servers
        .getFirst()
        .node
        .getContext()
        .map()
        .getTree(CollectionSpec.DEFAULT_ID)
        .findLeaf(new float[] {value});
  }

  /** Returns the point's row in the cell of its old value, or null. */
  private Row findCellRow() {
    long label = findLeaf((float) pointId).owner();
    Server leader = ReplicaFinder.findLeader(servers, label);
    var cell = (Cell) ReplicaFinder.findReplica(leader, label).orElseThrow().getMachine();
    return cell.getPoints().find(pointId);
  }
}
