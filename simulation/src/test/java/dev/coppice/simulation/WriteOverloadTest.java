package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteException;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes with a timeout of 10 s, to a cell whose replies are slow. No node fails. */
final class WriteOverloadTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 5).mapToObj(index -> "server" + index + ":1").toList();
  private static final long SHARD_ID = Ids.getShardGroupId(0);
  private static final int DIMENSION = 64;

  /** With 14 rows per message, the cell then takes about 1,100 rows/s, and 5 writes/s per id. */
  private static final long REPLY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<WriteException> failures = new ArrayList<>();
  private List<Server> servers;
  private Server shardLeader;
  private ClientCore client;
  private int requestCount;
  private long sentRowCount;
  private long initialRowCount;
  private int openWriteCount;

  @BeforeEach
  void startCluster() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 1_000_000, true);
    cluster.limitWriteMemory(256 << 20);
    servers = cluster.foundCluster(ADDRESSES, 3);
    Transport transport =
        cluster.network.createTransport("writer", cluster.clientProcess, Role.READ_WRITE);
    client =
        cluster.await(
            () ->
                ClientCore.connect(
                    cluster.clientProcess, transport, ADDRESSES, Duration.ofSeconds(10)));
    separateLeaders();
    initialRowCount = getWrittenRowCount();
    cluster.network.addRule(
        (_, _, type) -> type.equals("CellWriteReply") ? REPLY_DELAY_NANOS : 0,
        SECONDS.toNanos(600));
  }

  @Test
  void writesAboveTheCapacityOfAnIdAreRefused() {
    sendUpserts(/* writeCount= */ 500, /* intervalMillis= */ 40, _ -> new long[] {1});

    assertOnlyRefusals();
    assertThat(failures).allMatch(failure -> failure.getCode() == ErrorCode.OVERLOADED);
  }

  @Test
  void writesAboveTheCapacityOfACellAreRefused() {
    sendUpserts(/* writeCount= */ 1000, /* intervalMillis= */ 20, WriteOverloadTest::createNewIds);

    assertOnlyRefusals();
  }

  @Test
  void writesAboveTheCapacityOfAShardAreRefused() {
    // The shard then commits 64 to 128 rows in 200 ms.
    cluster.network.addRule(
        (source, _, type) ->
            source.equals(shardLeader.address) && type.equals("RaftBatch") ? REPLY_DELAY_NANOS : 0,
        SECONDS.toNanos(600));
    sendUpserts(/* writeCount= */ 400, /* intervalMillis= */ 50, WriteOverloadTest::createNewIds);

    assertOnlyRefusals();
  }

  /** The client repeats its calls after 400 ms of silence, before their refusals arrive. */
  @Test
  void excessWritesAreRefusedDespiteAShortStallOfTheLeader() {
    cluster.events.schedule(SECONDS.toNanos(8), () -> stallShardLeader(MILLISECONDS.toNanos(700)));
    sendUpserts(/* writeCount= */ 500, /* intervalMillis= */ 40, _ -> new long[] {1});

    assertThat(failures).isNotEmpty();
    assertThat(failures).allMatch(failure -> failure.getUnknownIds().length == 0);
  }

  @Test
  void burstToOneIdThatFitsIntoTheTimeoutSucceeds() {
    sendUpserts(/* writeCount= */ 30, /* intervalMillis= */ 0, _ -> new long[] {1});

    assertThat(failures).isEmpty();
  }

  @Test
  void burstOfNewIdsThatFitsIntoTheTimeoutSucceeds() {
    sendUpserts(/* writeCount= */ 100, /* intervalMillis= */ 0, WriteOverloadTest::createNewIds);

    assertThat(failures).isEmpty();
  }

  /** A rule delays no message within a node, so the shard and the cell need different leaders. */
  private void separateLeaders() {
    shardLeader = ReplicaFinder.findLeader(servers, SHARD_ID);
    while (shardLeader.equals(ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL))) {
      shardLeader.process.pause(SECONDS.toNanos(4));
      cluster.await(() -> client.upsert(new long[] {-1}, createVectors(1), null));
      cluster.runSeconds(10);
      shardLeader = ReplicaFinder.findLeader(servers, SHARD_ID);
    }
  }

  /** The cell's leader must not take over the shard, because that would end the overload. */
  private void stallShardLeader(long durationNanos) {
    String cellLeaderAddress = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL).address;
    shardLeader.process.pauseThread(durationNanos);
    cluster.network.addRule(
        (source, _, type) ->
            source.equals(cellLeaderAddress) && type.equals("RaftBatch") ? Rule.DROP : 0,
        durationNanos);
  }

  private long getWrittenRowCount() {
    return shardLeader.node.getContext().counters().get(Counter.POINTS_WRITTEN);
  }

  /** The first vector is new, because an upsert that changes nothing reaches no cell. */
  private float[] createVectors(int rowCount) {
    float[] vectors = new float[rowCount * DIMENSION];
    vectors[0] = ++requestCount;
    return vectors;
  }

  private static long[] createNewIds(int writeIndex) {
    return LongStream.range(60L * writeIndex, 60L * (writeIndex + 1)).toArray();
  }

  private void sendUpserts(int writeCount, int intervalMillis, IntFunction<long[]> createIds) {
    for (int index = 0; index < writeCount; index++) {
      long[] ids = createIds.apply(index);
      float[] vectors = createVectors(ids.length);
      sentRowCount += ids.length;
      openWriteCount++;
      cluster.clientProcess.execute(() -> startUpsert(ids, vectors));
      cluster.events.runFor(MILLISECONDS.toNanos(intervalMillis));
    }
    cluster.waitUntil(() -> openWriteCount == 0);
  }

  private void startUpsert(long[] ids, float[] vectors) {
    var _ =
        client
            .upsert(ids, vectors, null)
            .whenComplete(
                (_, failure) -> {
                  openWriteCount--;
                  if (failure != null) {
                    failures.add((WriteException) CoppiceException.unwrapFailure(failure));
                  }
                });
  }

  /** Also checks that no backlog remains, and that exactly the refused rows were not applied. */
  private void assertOnlyRefusals() {
    int failureCount = failures.size();
    assertThat(failureCount).isPositive();
    assertThat(failures.stream().filter(failure -> failure.getUnknownIds().length > 0).count())
        .as("unknown outcomes among %d failures", failureCount)
        .isZero();

    long startNanos = cluster.events.getNowNanos();
    sendUpserts(/* writeCount= */ 1, /* intervalMillis= */ 0, _ -> new long[] {1});
    assertThat(failures).hasSize(failureCount);
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(SECONDS.toNanos(2));

    cluster.runSeconds(20);
    long refusedRowCount =
        failures.stream().mapToLong(failure -> failure.getRefusedIds().length).sum();
    assertThat(getWrittenRowCount() - initialRowCount).isEqualTo(sentRowCount - refusedRowCount);
  }
}
