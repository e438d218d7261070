package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.ClusterSettings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The link of a client machine has little spare capacity, and stalls once. All nodes are idle. */
final class CongestedClientTest {
  private static final int NODE_COUNT = 40;
  private static final int POINT_COUNT = 800;
  private static final int MAX_CELL_SIZE = 20;
  private static final int QUERY_RATE = 400;
  private static final int QUERY_SECONDS = 20;
  private static final long MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(50);

  /** Two thirds of the link's capacity go to one request per query. */
  private static final long MESSAGE_NANOS = SECONDS.toNanos(2) / (3 * QUERY_RATE);

  private final ManualCluster cluster = new ManualCluster(1);
  private long linkFreeNanos;
  private int messageCount;
  private int failureCount;

  @ParameterizedTest
  @ValueSource(ints = {500, 2000})
  void backlogDrainsWithoutAFailure(int stallMillis) {
    long backlogNanos = runStall(/* clientCount= */ 8, stallMillis);

    assertThat(failureCount).isZero();
    assertThat(messageCount).isLessThan(QUERY_SECONDS * QUERY_RATE * 11 / 10);
    assertThat(backlogNanos).isLessThan(MAX_BACKLOG_NANOS);
  }

  @Test
  void lightClientsDrainTheBacklog() {
    long backlogNanos = runStall(/* clientCount= */ 50, /* stallMillis= */ 500);

    KnownIssue.expectExcess(
        (double) backlogNanos, (double) MAX_BACKLOG_NANOS, /* knownLimit= */ 2e9);
  }

  /** Returns the link's backlog after the last query. */
  private long runStall(int clientCount, int stallMillis) {
    cluster.settings = new ClusterSettings(1, 1, MAX_CELL_SIZE, true);
    List<String> addresses = IntStream.range(0, NODE_COUNT).mapToObj("a%d:1"::formatted).toList();
    cluster.foundCluster(addresses, 3);
    ClientCore writer = cluster.connect(addresses);
    long[] ids = LongStream.range(0, POINT_COUNT).toArray();
    float[] vectors = new float[POINT_COUNT];
    IntStream.range(0, POINT_COUNT).forEach(index -> vectors[index] = index);
    cluster.await(() -> writer.upsert(ids, vectors, null));
    cluster.runSeconds(40);
    List<ClientCore> clients =
        IntStream.range(0, clientCount).mapToObj(_ -> cluster.connect(addresses)).toList();
    sendQueries(clients, 10);
    cluster.runSeconds(1);

    linkFreeNanos = cluster.events.getNowNanos() + MILLISECONDS.toNanos(stallMillis);
    cluster.network.addRule(
        (source, _, _) -> source.startsWith("client") ? enqueueMessage() : 0, SECONDS.toNanos(60));
    sendQueries(clients, QUERY_SECONDS);
    long backlogNanos = linkFreeNanos - cluster.events.getNowNanos();
    cluster.runSeconds(11);
    return backlogNanos;
  }

  private long enqueueMessage() {
    messageCount++;
    long nowNanos = cluster.events.getNowNanos();
    linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + MESSAGE_NANOS;
    return linkFreeNanos - nowNanos;
  }

  private void sendQueries(List<ClientCore> clients, int seconds) {
    for (int index = 0; index < seconds * QUERY_RATE; index++) {
      ClientCore client = clients.get(index % clients.size());
      float[] vector = {cluster.events.getRandom().nextInt(POINT_COUNT)};
      cluster.clientProcess.execute(() -> sendQuery(client, vector));
      cluster.events.runFor(SECONDS.toNanos(1) / QUERY_RATE);
    }
  }

  private void sendQuery(ClientCore client, float[] vector) {
    var _ =
        client
            .search(Query.create(vector, 1))
            .whenComplete((_, failure) -> failureCount += failure == null ? 0 : 1);
  }
}
