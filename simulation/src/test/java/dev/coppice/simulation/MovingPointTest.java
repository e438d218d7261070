package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query reads two cells, and a point moves from the second to the first between the scans. */
@ParameterizedClass
@ValueSource(floats = {0.5f, -1})
final class MovingPointTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 7).mapToObj(index -> "a" + index + ":1").toList();
  private static final int POINT_COUNT = 40;
  private static final long SCAN_DELAY_NANOS = MILLISECONDS.toNanos(80);

  enum ClockFault {
    NONE,
    SCANNING_NODES_JUMP,
    SCANNING_NODES_RUN_FAST,
    COORDINATOR_STOPS
  }

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;
  private final ClientCore client;
  private final Server coordinator;
  private final float homeValue;
  private final int queryValue;
  private final int movingId;

  /** The points have the values 0 to 39, and the moving point gets {@code homeValue}. */
  MovingPointTest(float homeValue) {
    this.homeValue = homeValue;
    cluster.settings = new ClusterSettings(1, 1, POINT_COUNT - 5, false);
    servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
    LongStream.range(0, POINT_COUNT).forEach(id -> writePoint(id, (float) id));
    cluster.runSeconds(60);
    // Either cell may own the space outside the data's range.
    queryValue =
        findOwner(servers.getFirst(), homeValue) == findOwner(servers.getFirst(), 0)
            ? 0
            : POINT_COUNT - 1;
    movingId = POINT_COUNT - 1 - queryValue;
    coordinator =
        servers.stream().filter(server -> !holdsCellOf(server, movingId)).findFirst().orElseThrow();
  }

  @ParameterizedTest
  @EnumSource
  void queryFindsThePointWhateverTheClocksDo(ClockFault fault) {
    searchAllPoints();
    // Only the scan of the old cell is delayed, which follows that of the home cell.
    List<Server> oldVoters = servers.stream().filter(node -> holdsCellOf(node, movingId)).toList();
    long homeScanCount = countScans() + 1;
    cluster.network.addRule(
        (_, _, type) ->
            type.equals("ScanRequest") && countScans() >= homeScanCount ? SCAN_DELAY_NANOS : 0,
        SCAN_DELAY_NANOS);
    if (fault == ClockFault.COORDINATOR_STOPS) {
      coordinator.process.getClock().setRate(0, SECONDS.toNanos(1));
    }
    CompletableFuture<Message> reply = startSearch();
    cluster.waitUntil(() -> countScans() == homeScanCount);

    writePoint(movingId, homeValue);
    assertThat(countScans()).isEqualTo(homeScanCount);
    for (Server voter : oldVoters) {
      SimulatedClock clock = voter.process.getClock();
      switch (fault) {
        case SCANNING_NODES_JUMP -> clock.advanceMonotonicClock(MILLISECONDS.toNanos(200));
        case SCANNING_NODES_RUN_FAST -> clock.setRate(20, MILLISECONDS.toNanos(10));
        default -> {}
      }
    }

    assertThat(getIds(reply)).hasSize(POINT_COUNT).contains(movingId);
    assertThat(getCount(Counter.DEPARTURES_FOLLOWED)).isPositive();
  }

  @Test
  void firstQueryOfACoordinatorNeedsNoRestart() {
    assertThat(searchAllPoints()).hasSize(POINT_COUNT);

    assertThat(getCount(Counter.QUERY_RESTARTS)).isZero();
  }

  @Test
  void queriesNeedNoDirectory() {
    cluster.network.addRule(
        (_, _, type) -> type.equals("ReportReply") ? Rule.DROP : 0, SECONDS.toNanos(60));
    // The last cursor of the directory then precedes the horizon of the old cell.
    for (int round = 0; round < 8; round++) {
      writePoint(movingId, round % 2 == 0 ? homeValue : movingId);
      cluster.runSeconds(2);
    }

    assertThat(searchAllPoints()).hasSize(POINT_COUNT);
    assertThat(getCount(Counter.QUERY_RESTARTS)).isPositive();
  }

  private static boolean holdsCellOf(Server server, float value) {
    ClusterMap map = server.node.getContext().map();
    return requireNonNull(map.getPlacement(findOwner(server, value))).hasNode(server.getNodeId());
  }

  private static long findOwner(Server server, float value) {
    ClusterMap map = server.node.getContext().map();
    return map.getTree(CollectionSpec.DEFAULT_ID).findLeaf(new float[] {value}).owner();
  }

  private long countScans() {
    return getCount(Counter.SCANS);
  }

  private long getCount(Counter counter) {
    return servers.stream()
        .mapToLong(server -> server.node.getContext().counters().get(counter))
        .sum();
  }

  private long[] searchAllPoints() {
    return getIds(startSearch());
  }

  private CompletableFuture<Message> startSearch() {
    return cluster.call(
        coordinator.address,
        new SearchRequest(new float[] {queryValue}, 2 * POINT_COUNT, false, 5000));
  }

  private long[] getIds(CompletableFuture<Message> reply) {
    return ((SearchReply) cluster.await(() -> reply)).ids();
  }

  private void writePoint(long id, float value) {
    cluster.await(() -> client.upsert(new long[] {id}, new float[] {value}, null));
  }
}
