package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each query reads all cells on one of three nodes, which share the leadership of those cells. */
final class SharedProbeTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int POINT_COUNT = 100;
  private static final int MAX_CELL_SIZE = 20;
  private static final int WARM_UP_QUERY_COUNT = 100;

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;
  private final ClientCore client;
  private final Rpc searchRpc;

  SharedProbeTest() {
    cluster.settings = new ClusterSettings(1, 1, MAX_CELL_SIZE, true);
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    searchRpc = cluster.createClientRpc();
    LongStream.range(0, POINT_COUNT).forEach(id -> writePoint(id, (float) id));
    cluster.runSeconds(60);
    for (int query = 0; query < WARM_UP_QUERY_COUNT; query++) {
      servers.forEach(this::searchAllCells);
    }
  }

  @Test
  void oneMessageConfirmsAllCellsOfAQuery() {
    for (Server reader : servers) {
      long probeCount = getProbeCount(reader);

      SearchReply reply = searchAllCells(reader);

      assertThat(reply.cellsVisited()).isGreaterThanOrEqualTo(POINT_COUNT / MAX_CELL_SIZE);
      assertThat(getProbeCount(reader) - probeCount).isOne();
    }
  }

  @Test
  void queryFindsAcknowledgedPointsThatItsReplicasLack() {
    long id = POINT_COUNT;
    for (Server reader : servers) {
      for (float value : new float[] {0.5f, POINT_COUNT - 1.5f}) {
        cluster.network.addRule(
            (_, destination, type) ->
                destination.equals(reader.address) && type.equals("RaftBatch")
                    ? MILLISECONDS.toNanos(30)
                    : 0,
            SECONDS.toNanos(1));
        writePoint(id, value);

        assertThat(searchAllCells(reader).ids()).contains(id++);
        cluster.runSeconds(2);
      }
    }
  }

  private void writePoint(long id, float value) {
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {value}, null));
  }

  private SearchReply searchAllCells(Server reader) {
    var request =
        new SearchRequest(
            new float[] {0},
            /* k= */ 2 * POINT_COUNT,
            /* allowPartial= */ false,
            /* timeoutMillis= */ 1000,
            /* isWide= */ false,
            /* demandCount= */ 1,
            /* isLastCredit= */ false,
            /* maxDistance= */ POINT_COUNT,
            /* costClass= */ 0);
    return (SearchReply) cluster.await(() -> cluster.call(searchRpc, reader.address, request));
  }

  private static long getProbeCount(Server server) {
    return server.node.getContext().counters().get(Counter.READ_PROBES);
  }
}
