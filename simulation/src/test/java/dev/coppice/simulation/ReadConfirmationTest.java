package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.DepartureWindow;
import dev.coppice.server.message.ScanMessage.CellOutcome;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches on a voter of the only cell, which leads neither that cell nor the ID shard. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class ReadConfirmationTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = {7};

  private final ManualCluster cluster;
  private final Server leader;
  private final Server reader;
  private final ClientCore client;
  private final Rpc searchRpc;

  ReadConfirmationTest(boolean isMultiCore) {
    cluster = new ManualCluster(1, isMultiCore);
    List<Server> servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    leader = ReplicaFinder.findLeader(servers, Ids.FIRST_LABEL);
    Server shardLeader = ReplicaFinder.findLeader(servers, Ids.getShardGroupId(0));
    reader =
        servers.stream()
            .filter(server -> server != leader && server != shardLeader)
            .findFirst()
            .orElseThrow();
    client = cluster.connect(ADDRESSES);
    searchRpc = cluster.createClientRpc();
    writePoint(1);
    cluster.runSeconds(1);
    // The first search publishes the cell to the query loops.
    assertThat(searchNearest()).containsExactly(1);
  }

  @Test
  void concurrentSearchesShareProbesAndNeedNoReadIndex() {
    long probeCount = getCount(Counter.READ_PROBES);
    long readIndexCount = getCount(Counter.INDEX_READS);
    reader.process.pauseAllThreads(MILLISECONDS.toNanos(10));

    List<CompletableFuture<Message>> replies = Stream.generate(this::startSearch).limit(8).toList();
    cluster.waitUntil(() -> replies.stream().allMatch(CompletableFuture::isDone));

    assertThat(replies).allMatch(reply -> reply.join() instanceof SearchReply);
    assertThat(getCount(Counter.READ_PROBES) - probeCount).isBetween(1L, 2L);
    assertThat(getCount(Counter.INDEX_READS)).isEqualTo(readIndexCount);
  }

  @Test
  void searchHedgesToTheThirdVoterAndNeedsNoElection() {
    leader.process.pauseAllThreads(SECONDS.toNanos(5));
    long startNanos = cluster.events.getNowNanos();

    assertThat(searchNearest()).containsExactly(1);
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(40));
    assertThat(getCount(Counter.READ_PROBES_HEDGED)).isPositive();
  }

  @Test
  void pausedReaderDelaysNoWrite() {
    reader.process.pauseAllThreads(SECONDS.toNanos(5));
    long startNanos = cluster.events.getNowNanos();

    writePoint(2);

    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(150));
  }

  @Test
  void scanThatPrecedesAnAcknowledgedInsertionOrRemovalIsRepeated() {
    writeBeforeReaderLearnsOfIt(() -> client.upsert(new long[] {8}, new float[] {0.5f}, null));
    assertThat(searchNearest()).containsExactly(0.25);

    writeBeforeReaderLearnsOfIt(() -> client.delete(new long[] {8}, null));
    assertThat(searchNearest()).containsExactly(1);
    assertThat(getCount(Counter.SCANS_OUTDATED)).isEqualTo(2);
  }

  @Test
  void scanThatPrecedesAWriteOutsideItsBallCounts() {
    long scanCount = getCount(Counter.SCANS);
    writeBeforeReaderLearnsOfIt(() -> client.upsert(new long[] {8}, new float[] {5}, null));

    assertThat(searchNearest()).containsExactly(1);
    assertThat(getCount(Counter.SCANS)).isEqualTo(scanCount + 1);
  }

  @Test
  void prunedScanThatPrecedesAnAcknowledgedInsertionIsRepeated() {
    // The bounds of a cell are those of the parts of its segments.
    long[] ids = LongStream.range(100, 900).toArray();
    float[] values = new float[ids.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = 1000 + index / 100f;
    }
    cluster.await(() -> client.delete(IDS, null));
    cluster.await(() -> client.upsert(ids, values, null));
    cluster.runSeconds(60);
    Supplier<CompletableFuture<Message>> scan = () -> startRetriedScan(0.5, 100);
    assertThat(((ScanReply) cluster.await(scan)).ids()).isEmpty();
    assertThat(getCount(Counter.SCANS_PRUNED)).isEqualTo(1);

    writeBeforeReaderLearnsOfIt(() -> client.upsert(IDS, new float[] {2}, null));

    assertThat(((ScanReply) cluster.await(scan)).ids()).containsExactly(IDS);
    assertThat(getCount(Counter.SCANS_PRUNED)).isEqualTo(2);
  }

  @Test
  void answerToAnEarlierProbeConfirmsNoLaterScan() {
    cluster.network.addRule(
        (_, destination, type) ->
            switch (destination.equals(reader.address) ? type : "") {
              case "ReadProbeReply" -> MILLISECONDS.toNanos(300);
              case "RaftBatch" -> Rule.DROP;
              default -> 0;
            },
        SECONDS.toNanos(10));
    CompletableFuture<Message> earlier = startRetriedScan();
    cluster.events.runFor(MILLISECONDS.toNanos(100));
    writePoint(2);
    assertThat(earlier).isNotDone();

    Message later = cluster.await(this::startRetriedScan);

    assertThat(((ScanReply) earlier.join()).squaredDistances()).containsExactly(1);
    assertThat(((ScanReply) later).ids()).isEmpty();
    assertThat(((ScanReply) later).cells())
        .singleElement()
        .extracting(CellOutcome::failure)
        .isNotNull();
  }

  /** Unlike a first attempt, such a scan waits for a slow confirmation. */
  private CompletableFuture<Message> startRetriedScan() {
    return startRetriedScan(0, Double.POSITIVE_INFINITY);
  }

  private CompletableFuture<Message> startRetriedScan(double lowerBound, double squaredRadius) {
    var request =
        new ScanRequest(
            new long[] {Ids.FIRST_LABEL},
            new double[] {lowerBound},
            new float[1],
            /* k= */ 1,
            squaredRadius,
            /* lookbackNanos= */ 0,
            SECONDS.toNanos(5),
            /* costClass= */ 0,
            /* demandCount= */ 0,
            /* isRetry= */ true,
            /* isLeaseForbidden= */ true,
            new DepartureWindow(null, null),
            null,
            /* leafDigests= */ new long[0]);
    return cluster.call(searchRpc, reader.address, request);
  }

  /** The entry reaches the reader 10 ms after this method has returned. */
  private void writeBeforeReaderLearnsOfIt(Supplier<CompletableFuture<?>> write) {
    long arrivalNanos = cluster.events.getNowNanos() + MILLISECONDS.toNanos(100);
    cluster.network.addRule(
        (_, destination, type) ->
            destination.equals(reader.address) && type.equals("RaftBatch")
                ? Math.max(0, arrivalNanos - cluster.events.getNowNanos())
                : 0,
        SECONDS.toNanos(1));
    cluster.await(() -> write.get().thenApply(_ -> true));
    long remainingNanos = arrivalNanos - MILLISECONDS.toNanos(10) - cluster.events.getNowNanos();
    assertThat(remainingNanos).isPositive();
    cluster.events.runFor(remainingNanos);
  }

  private void writePoint(float value) {
    cluster.await(() -> client.upsert(IDS, new float[] {value}, null));
  }

  private CompletableFuture<Message> startSearch() {
    return cluster.call(
        searchRpc, reader.address, new SearchRequest(new float[] {0}, 1, false, 1000));
  }

  private double[] searchNearest() {
    return ((SearchReply) cluster.await(this::startSearch)).squaredDistances();
  }

  private long getCount(Counter counter) {
    return reader.node.getContext().counters().get(counter);
  }
}
