package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The state of replicas counts in the node's memory budget, and gives way to requests. */
final class NodeMemoryUseTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int DIMENSION = 256;
  private static final int BATCH_SIZE = 16;
  private static final long WRITE_MEMORY_BYTES = 4 << 20;

  private final ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers;
  private ClientCore client;

  @Test
  void logsOfALaggingMemberAreChargedAndShrinkUnderPressure() {
    startCluster();
    NodeMemory memory = servers.getFirst().node.getContext().getMemory();
    long idleBytes = sumUsedBytes(2);
    servers.getLast().kill();
    for (int round = 0; round < 200; round++) {
      writeBatch(0, round);
    }
    cluster.runSeconds(1);
    long busyBytes = sumUsedBytes(2) - idleBytes;
    assertThat(busyBytes).isGreaterThan(WRITE_MEMORY_BYTES);

    List<MemoryBudget> accounts = exhaustMemory(2);
    cluster.runSeconds(2);
    assertThat(memory.isUnderPressure()).isTrue();
    accounts.forEach(account -> account.setUsedBytes(0));

    assertThat(sumUsedBytes(2) - idleBytes).isLessThan(busyBytes * 2 / 3);
  }

  @Test
  void exhaustedNodesStillReplicateAndAnswerSmallRequests() {
    startCluster();
    exhaustMemory(3);

    for (int round = 0; round < 100; round++) {
      writeBatch(round * BATCH_SIZE, round);
    }

    assertThat(cluster.await(() -> client.countPoints(null, LookupCaller.WAITING)))
        .isEqualTo(100 * BATCH_SIZE);
    Query query = Query.create(new float[DIMENSION], 1);
    assertThat(cluster.await(() -> client.search(query)).neighbors().getFirst().id()).isZero();
    assertThat(cluster.await(() -> client.get(0))).isPresent();
  }

  @Test
  void nodesWithLessMemoryReplayAllThatTheyHaveWritten() {
    startCluster();
    for (int round = 0; round < 120; round++) {
      writeBatch(round % 40 * BATCH_SIZE, round);
    }
    servers.forEach(Server::kill);

    cluster.limitWriteMemory(128 << 10);
    var restarted = new ArrayList<Server>();
    servers.forEach(server -> restarted.add(cluster.start(server.address, ADDRESSES, server.disk)));
    cluster.waitUntilRecovered(restarted);

    long[] ids = LongStream.range(0, 40 * BATCH_SIZE).toArray();
    float[] vectors =
        cluster.await(() -> client.getPoints(ids, Projection.ALL, LookupCaller.WAITING)).vectors();
    for (int id = 0; id < ids.length; id++) {
      assertThat(vectors[id * DIMENSION]).isEqualTo(80 + id / BATCH_SIZE);
    }
    Query query = Query.create(new float[DIMENSION], ids.length + 1);
    assertThat(cluster.await(() -> client.search(query)).neighbors())
        .hasSize(ids.length)
        .allMatch(neighbor -> neighbor.distance() == 16 * (80 + neighbor.id() / BATCH_SIZE));
  }

  private void startCluster() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 100_000, true);
    cluster.limitWriteMemory(WRITE_MEMORY_BYTES);
    servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
  }

  private void writeBatch(int firstId, float component) {
    float[] vectors = new float[BATCH_SIZE * DIMENSION];
    Arrays.fill(vectors, component);
    long[] ids = LongStream.range(firstId, firstId + BATCH_SIZE).toArray();
    cluster.await(() -> client.upsert(ids, vectors, null));
  }

  private List<MemoryBudget> exhaustMemory(int nodeCount) {
    var accounts = new ArrayList<MemoryBudget>();
    for (Server server : servers.subList(0, nodeCount)) {
      NodeMemory memory = server.node.getContext().getMemory();
      accounts.add(memory.openAccount(Priority.STATE, memory.getHeapBytes()));
      accounts.getLast().charge(memory.getHeapBytes());
    }
    return accounts;
  }

  private long sumUsedBytes(int nodeCount) {
    return servers.stream()
        .limit(nodeCount)
        .mapToLong(server -> server.node.getContext().getMemory().getUsedBytes())
        .sum();
  }
}
