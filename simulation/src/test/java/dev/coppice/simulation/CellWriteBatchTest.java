package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatch;
import dev.coppice.server.message.CellWriteMessage.CellWriteBatchReply;
import dev.coppice.server.message.CellWriteMessage.CellWriteResult;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.Replica;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The writes of a relay's batch share a log entry, and keep their own results. */
final class CellWriteBatchTest {
  private static final long LABEL = Ids.FIRST_LABEL;
  private static final long POINT_ID = 1;
  private static final long UNOWNED_LEAF_ID = 999;

  @Test
  void fencesAndRefusesEachWriteSeparately() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(List.of("a0:1", "a1:1", "a2:1"), 3);
    Server leader = ReplicaFinder.findLeader(servers, LABEL);
    Replica replica = ReplicaFinder.findReplica(leader, LABEL).orElseThrow();
    long earlierIndex = replica.getCommitIndex();
    var watermark = new Watermark(0, /* version= */ 5, new long[0]);
    var deposedLeaderWrite = createInsertion(POINT_ID, 5, TreeNode.ROOT_ID, List.of());
    var currentWrite = createInsertion(POINT_ID, 6, TreeNode.ROOT_ID, List.of(watermark));
    var misroutedWrite = createInsertion(2, 7, UNOWNED_LEAF_ID, List.of());
    var otherWrite = createInsertion(3, 8, TreeNode.ROOT_ID, List.of());
    var batch =
        new CellWriteBatch(
            LABEL,
            List.of(deposedLeaderWrite, currentWrite, misroutedWrite, otherWrite),
            /* hasProbe= */ true);

    Message reply = cluster.await(() -> cluster.call(leader.address, batch));

    List<CellWriteResult> results = ((CellWriteBatchReply) reply).results();
    assertThat(results).hasSize(5);
    assertThat(results.get(0).applied().fencedIds()).containsExactly(POINT_ID);
    assertThat(results.get(2).applied().unownedLeafIds()).containsExactly(UNOWNED_LEAF_ID);
    assertThat(List.of(results.get(1), results.get(3), results.get(4)))
        .allSatisfy(
            result -> {
              assertThat(result.applied().fencedIds()).isEmpty();
              assertThat(result.applied().unownedLeafIds()).isEmpty();
            });
    assertThat(replica.getCommitIndex()).isEqualTo(earlierIndex + 1);
    var cell = (Cell) replica.getMachine();
    assertThat(cell.getPoints().getRowCount()).isEqualTo(2);
    assertThat(cell.getPoints().find(POINT_ID).version()).isEqualTo(6);
  }

  private static CellWrite createInsertion(
      long id, long version, long leafId, List<Watermark> watermarks) {
    var insertion = new Insertion(id, version, leafId, new float[] {1}, Row.NO_PAYLOAD);
    return new CellWrite(LABEL, watermarks, new PointChanges(List.of(insertion), List.of()), 0);
  }
}
