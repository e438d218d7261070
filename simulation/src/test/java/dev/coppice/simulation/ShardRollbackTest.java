package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cell has a watermark of versions that the ID shard's log lacks, as after a rollback. */
final class ShardRollbackTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");

  @Test
  void shardHaltsInsteadOfAcknowledgingAnInsertionThatTheCellIgnores() {
    var cluster = new ManualCluster(1);
    List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.await(() -> client.upsert(new long[] {1}, new float[] {1}, null));
    var lostWrite =
        new CellWrite(
            Ids.FIRST_LABEL,
            List.of(new Watermark(0, 300, new long[0])),
            PointChanges.createMutable(),
            0);
    String cellLeader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL).address;
    assertThat(cluster.await(() -> cluster.call(cellLeader, lostWrite)))
        .isInstanceOf(CellWriteReply.class);

    assertThatThrownBy(
            () -> cluster.await(() -> client.upsert(new long[] {2}, new float[] {2}, null)))
        .hasCauseInstanceOf(WriteException.class);

    assertThat(servers)
        .allMatch(
            server ->
                ReplicaFinder.findReplica(server, Ids.getShardGroupId(0)).orElseThrow().isHalted());
  }
}
