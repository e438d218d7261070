package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.SearchMessage.WideQueryReply;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.MovingAverage;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.departure.PeerCursors;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureWindow;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.ScriptedCluster.ScriptedNode;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.query.scan.NeighborPayloads;
import dev.coppice.server.query.scan.ProvisionalReply;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.NodeTuning;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How many scans a coordinator without local replicas sends. The home cell of each query is 0. */
class QueryExecutionTest {
  private static final int CELL_COUNT = 200;

  private static final BusyReply BUSY_REPLY = new BusyReply(1);

  private ScriptedCluster cluster = new ScriptedCluster(CELL_COUNT);
  private NodeContext context = createContext();
  private double maxDistance = Double.POSITIVE_INFINITY;
  private int timeoutMillis = 10_000;
  private LocalScanner localScanner = new NoReplicas();
  private final PeerCursors peerCursors = new PeerCursors();
  private final PrunedShares prunedShares = new PrunedShares();

  @Test
  void scansOnlyTheCellsThatTheBallMeets() {
    cluster.scanSquaredDistance = 9;
    assertThat(runQuery(false, false)).isInstanceOf(SearchReply.class);
    assertThat(countScannedCells()).isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE"})
  void scansNoOtherCellAfterTheHomeCellFails(ErrorCode code) {
    failCell(0, code);
    assertThat(runQuery(false, false))
        .isEqualTo(code == ErrorCode.OVERLOADED ? BUSY_REPLY : new ErrorReply(code, ""));
    assertThat(countScannedCells()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void listsNoLeavesWithoutARadiusAfterRefusalsOfTheHomeCell(int refusalCount) {
    replaceCluster(20_000);
    cluster.scanSquaredDistance = 0;
    cluster.nodes.subList(0, refusalCount).forEach(node -> node.scanError = ErrorCode.OVERLOADED);
    cluster.nodes.get(2).loadMicros = 8000;
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    runQuery(false, false);

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int query = 0; query < 20; query++) {
      assertThat(runQuery(false, false))
          .isInstanceOf(refusalCount == 3 ? BusyReply.class : SearchReply.class);
    }

    // A list of all leaves takes at least 24 bytes for each.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20_000 * 24);
  }

  @Test
  void givesNoPartialResultForAnOverloadedCell() {
    failCell(0, ErrorCode.OVERLOADED);
    assertThat(runQuery(true, false)).isEqualTo(BUSY_REPLY);
    assertThat(countScannedCells()).isEqualTo(1);
  }

  @Test
  void boundsTheScansOfAPartialResultAndListsEveryUnreadCell() {
    failCell(0, ErrorCode.UNAVAILABLE);
    var reply = (SearchReply) runQuery(true, false);
    assertThat(countScannedCells()).isEqualTo(32);
    assertThat(reply.missingCells()).hasSize(CELL_COUNT - 31).startsWith(1);
    assertThat(reply.exactWithinDistance()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 1000})
  void returnsAPartialResultWithinAShortTimeout(int timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    cluster.scanSquaredDistance = 1;
    cluster.nodes.subList(3, 6).forEach(node -> node.redirectsScans = true);
    CompletableFuture<Message> reply = startQuery(true, false);
    cluster.scheduler.advanceMillis(timeoutMillis - 1);
    assertThat(((SearchReply) reply.resultNow()).missingCells()).containsExactly(2);
  }

  @Test
  void retriesACellAsSoonWithAShortTimeoutAsWithALongOne() {
    timeoutMillis = 1000;
    cluster.scanSquaredDistance = 0;
    List<ScriptedNode> replicas = cluster.nodes.subList(0, 3);
    replicas.forEach(node -> node.redirectsScans = true);
    CompletableFuture<Message> reply = startQuery(false, false);
    cluster.scheduler.advanceMillis(50);
    replicas.forEach(node -> node.redirectsScans = false);
    cluster.scheduler.advanceMillis(20);
    assertThat(reply.resultNow()).isInstanceOf(SearchReply.class);
  }

  @Test
  void hedgesAStuckScanAgainAfterItsHedgesHaveFailed() {
    cluster.scanSquaredDistance = 0;
    List<ScriptedNode> replicas = cluster.nodes.subList(0, 3);
    replicas.forEach(node -> node.ignoresScans = true);
    CompletableFuture<Message> reply = startQuery(false, false);
    List<ScriptedNode> otherReplicas =
        replicas.stream().filter(node -> node.scanRequestCount == 0).toList();
    assertThat(otherReplicas).hasSize(2);
    otherReplicas.forEach(node -> node.ignoresScans = false);
    otherReplicas.forEach(node -> node.redirectsScans = true);
    cluster.scheduler.advanceMillis(100);
    otherReplicas.forEach(node -> node.redirectsScans = false);
    cluster.scheduler.advanceMillis(900);
    assertThat(reply.resultNow()).isInstanceOf(SearchReply.class);
  }

  @Test
  void returnsAWideQueryToTheClientAfterAProbe() {
    assertThat(runQuery(false, false)).isEqualTo(new WideQueryReply());
    assertThat(countScannedCells()).isEqualTo(5);
  }

  @Test
  void scansTheCellsOfAWideQueryOnceAndInOneRound() {
    CompletableFuture<Message> reply = startQuery(false, true);
    cluster.scheduler.advanceMillis(3 * (ScriptedCluster.CONNECT_MILLIS + 1));
    assertThat(((SearchReply) reply.resultNow()).missingCells()).isEmpty();
    assertThat(cluster.nodes.stream().mapToInt(node -> node.scannedLabels.size()).sum())
        .isEqualTo(CELL_COUNT);
  }

  @Test
  void scansEachCellOnceInSeveralRounds() {
    replaceCluster(5000);

    var reply = (SearchReply) runQuery(false, true);

    assertThat(reply.cellsVisited()).isEqualTo(5000);
    assertThat(cluster.nodes.stream().mapToInt(node -> node.scannedLabels.size()).sum())
        .isEqualTo(5000);
  }

  @Test
  void delaysARoundThatItsOwnScansWouldMakeTheNodesRefuse() {
    replaceCluster(5000);
    cluster.cellScanNanos = 500_000;
    for (long label = 2; label <= 5000; label++) {
      cluster.map.publishFacts(List.of(new Placement(label, 2, new long[] {4, 5, 6}, new long[0])));
    }

    CompletableFuture<Message> reply = startQuery(false, false);
    cluster.scheduler.advanceMillis(5000);

    assertThat(reply.resultNow())
        .isInstanceOfSatisfying(
            SearchReply.class, result -> assertThat(result.cellsVisited()).isEqualTo(5000));
  }

  @Test
  void waitsOnlyOnceForTheUnavailableCellsOfSeveralRounds() {
    cluster.scanSquaredDistance = 9;
    cluster.nodes.subList(0, 6).forEach(node -> node.redirectsScans = true);
    CompletableFuture<Message> reply = startQuery(true, false);
    cluster.scheduler.advanceMillis(3400);
    assertThat(((SearchReply) reply.resultNow()).missingCells()).containsExactly(1, 2);
  }

  @Test
  void waitsOnlyOnceIfTheReplicasReportTheFirstOutage() {
    cluster.scanSquaredDistance = 9;
    cluster.nodes.subList(0, 6).forEach(node -> node.redirectsScans = true);
    CompletableFuture<Message> reply = startQuery(true, false);
    cluster.scheduler.advanceMillis(2000);
    cluster.nodes.subList(0, 3).forEach(node -> node.redirectsScans = false);
    failCell(0, ErrorCode.UNAVAILABLE);
    cluster.scheduler.advanceMillis(1100);
    assertThat(((SearchReply) reply.resultNow()).missingCells()).containsExactly(1, 2);
  }

  @Test
  void waitsOnlyOnceDespiteARestart() {
    cluster.scheduler.advanceMillis(1000);
    cluster.scanSquaredDistance = 9;
    cluster.nodes.subList(0, 3).forEach(node -> node.redirectsScans = true);
    dropDepartures(cluster.nodes.subList(3, 12));
    CompletableFuture<Message> reply = startQuery(true, false);
    while (context.counters().get(Counter.QUERY_RESTARTS) == 0 && !reply.isDone()) {
      cluster.scheduler.advanceMillis(1);
    }
    cluster.nodes.subList(3, 6).forEach(node -> node.redirectsScans = true);
    cluster.scheduler.advanceMillis(400);
    assertThat(((SearchReply) reply.resultNow()).missingCells()).containsExactly(1, 2);
  }

  @Test
  void listsTheUnreadCellsOfAllRoundsInAPartialResult() {
    replaceCluster(5000);
    failCell(0, ErrorCode.UNAVAILABLE);

    assertThat(((SearchReply) runQuery(true, true)).missingCells()).hasSize(5000 - 31);
  }

  @Test
  void failsAWideQueryWithAnOverloadedCell() {
    failCell(50, ErrorCode.OVERLOADED);
    assertThat(runQuery(false, true)).isEqualTo(BUSY_REPLY);
  }

  @Test
  void sendsOneRequestToANodeThatHoldsAllOtherCells() {
    cluster.scanSquaredDistance = 100;
    for (long label = 2; label <= 20; label++) {
      long[] voters = {3 * label - 2, 3 * label - 1, 600};
      cluster.map.publishFacts(List.of(new Placement(label, 2, voters, new long[0])));
    }
    var reply = (SearchReply) runQuery(false, false);
    assertThat(reply.cellsVisited()).isGreaterThan(10);
    assertThat(reply.nodesVisited()).isEqualTo(2);
    assertThat(cluster.nodes.getLast().scanRequestCount).isEqualTo(1);
  }

  @Test
  void sendsEachExpensiveCellToOneReplicaWhileEqualLoadsFluctuate() {
    replaceCluster(16);
    cluster.scanNanos = 200_000;
    for (long label = 2; label <= 16; label++) {
      cluster.map.publishFacts(List.of(new Placement(label, 2, new long[] {4, 5, 6}, new long[0])));
    }
    var hosts = cluster.nodes.subList(3, 6);
    var random = new SplittableRandom(1);
    for (int index = 0; index < 600; index++) {
      if (index == 300) {
        hosts.forEach(node -> node.scannedLabels.clear());
      }
      hosts.forEach(node -> node.loadMicros = random.nextInt(1000, 8000));
      var _ = startQuery(false, false);
      cluster.scheduler.advanceMillis(3);
    }

    for (long label = 2; label <= 16; label++) {
      Long cell = label;
      assertThat(hosts).anyMatch(node -> Collections.frequency(node.scannedLabels, cell) > 270);
    }
    assertThat(hosts).allMatch(node -> node.scannedLabels.size() > 300);
  }

  @Test
  void sendsCellsThatAreUsuallyPrunedToOneNode() {
    replaceCluster(16);
    cluster.scanNanos = 200_000;
    cluster.prunesLargeRequests = true;
    for (long label = 2; label <= 16; label++) {
      cluster.map.publishFacts(List.of(new Placement(label, 2, new long[] {4, 5, 6}, new long[0])));
    }
    assertThat(((SearchReply) runQuery(false, false)).nodesVisited()).isGreaterThan(2);

    for (int index = 0; index < 300; index++) {
      var _ = startQuery(false, false);
      cluster.scheduler.advanceMillis(3);
    }

    assertThat(((SearchReply) runQuery(false, false)).nodesVisited()).isEqualTo(2);
  }

  @Test
  void scansOnlyTheCellsWithinTheMaximumDistance() {
    maxDistance = 2;
    cluster.scanSquaredDistance = 4;
    assertThat(((SearchReply) runQuery(false, false)).cellsVisited()).isEqualTo(3);
  }

  @Test
  void includesExactlyTheDistancesThatRoundToTheMaximum() {
    new SplittableRandom(1)
        .doubles(10_000, 0, 1000)
        .forEach(
            distance -> {
              double squaredRadius = QueryAttempt.computeSquaredRadius(distance);
              assertThat(Math.sqrt(squaredRadius)).isLessThanOrEqualTo(distance);
              assertThat(Math.sqrt(Math.nextUp(squaredRadius))).isGreaterThan(distance);
            });
  }

  @Test
  void restartsOnceWithTheCursorsOfItsFirstAttempt() {
    keepOneReplicaOfTwoCells();
    dropDepartures(cluster.nodes);

    assertThat(runQuery(false, false)).isInstanceOf(SearchReply.class);
    assertThat(runQuery(false, false)).isInstanceOf(SearchReply.class);

    assertThat(context.counters().get(Counter.QUERY_RESTARTS)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesConfirmationsSinceItsStartOnlyUntilItSeesADeparture(boolean hasDeparture) {
    cluster.scanSquaredDistance = 1;
    cluster.map.publishFacts(List.of(new Placement(2, 2, new long[] {1}, new long[0])));
    context = createContext(1, "0");
    var departure = new Departure(9, 2, new float[] {0.1f}, new float[] {0.9f}, 2);
    var replicas = new AllReplicas(hasDeparture ? List.of(departure) : List.of());
    localScanner = replicas;

    assertThat(runQuery(false, false)).isInstanceOf(SearchReply.class);

    assertThat(replicas.roundCountsByLabel)
        .containsEntry(2L, hasDeparture ? ScanConfirmer.NEW_ROUND : AllReplicas.ROUND_COUNT);
  }

  @Test
  void singleScanNeedsNoCursor() {
    cluster.scanSquaredDistance = 0;
    dropDepartures(cluster.nodes);

    assertThat(runQuery(false, false)).isInstanceOf(SearchReply.class);
    assertThat(context.counters().get(Counter.QUERY_RESTARTS)).isZero();
  }

  @Test
  void echoesNoCursorThatArrivedAfterItsStart() {
    keepOneReplicaOfTwoCells();
    ScriptedNode homeNode = cluster.nodes.get(0);
    ScriptedNode otherNode = cluster.nodes.get(3);
    otherNode.departureValue = 1;
    runQuery(false, false);
    homeNode.latencyMillis = 100;
    CompletableFuture<Message> slowReply = startQuery(false, false);
    homeNode.latencyMillis = 1;
    otherNode.departureValue = 2;
    CompletableFuture<Message> fastReply = startQuery(false, false);
    cluster.scheduler.advanceMillis(50);
    assertThat(fastReply).isDone();
    assertThat(slowReply).isNotDone();

    cluster.scheduler.advanceMillis(100);

    assertThat(slowReply).isDone();
    assertThat(otherNode.lastScanRequest)
        .extracting(ScanRequest::window)
        .isEqualTo(new DepartureWindow(new DepartureCursor(1, 1), null));
  }

  @Test
  void refusesAScanReplyWithoutACursor() {
    keepOneReplicaOfTwoCells();
    cluster.nodes.get(3).hasTimedDepartures = true;
    timeoutMillis = 500;

    assertThat(runQuery(false, false)).isInstanceOf(ErrorReply.class);
  }

  /** Makes each query scan cell 0 on node 0, and then cell 1 on node 3. */
  private void keepOneReplicaOfTwoCells() {
    cluster.scanSquaredDistance = 1;
    cluster.map.publishFacts(
        List.of(
            new Placement(1, 2, new long[] {1}, new long[0]),
            new Placement(2, 2, new long[] {4}, new long[0])));
  }

  /** Lets each of {@code nodes} drop a departure that no earlier cursor covers. */
  private static void dropDepartures(List<ScriptedNode> nodes) {
    nodes.forEach(node -> node.departureHorizon = ++node.departureValue);
  }

  private void replaceCluster(int cellCount) {
    cluster = new ScriptedCluster(cellCount);
    context = createContext();
  }

  private void failCell(int cell, ErrorCode code) {
    cluster
        .nodes
        .subList(3 * cell, 3 * cell + 3)
        .forEach(
            node -> {
              node.scanError = code;
              node.loadMicros = 8000;
            });
  }

  private long countScannedCells() {
    return cluster.nodes.stream()
        .filter(node -> node.scanRequestCount > 0)
        .map(node -> cluster.nodes.indexOf(node) / 3)
        .distinct()
        .count();
  }

  private CompletableFuture<Message> startQuery(boolean allowPartial, boolean isWide) {
    var reply = new CompletableFuture<Message>();
    var request =
        new SearchRequest(
            new float[1], 1, allowPartial, timeoutMillis, isWide, 1, false, maxDistance, 0);
    var listener =
        new QueryListener() {
          @Override
          public NeighborPayloads getPayloads() {
            return null;
          }

          @Override
          public void onPayloadsDropped() {
            throw new AssertionError("the query selects no payloads");
          }

          @Override
          public Admission.Feedback createFeedback(
              long queryNanos, long delayNanos, boolean isRefused) {
            return new Admission.Feedback(isRefused ? 1 : 0, 0, false, 0);
          }

          @Override
          public void onReply(Message message) {
            reply.complete(message);
          }
        };
    HomeScan.start(
        QueryAttempt.create(
            new CoordinatorState(
                context, localScanner, peerCursors, prunedShares, new MovingAverage(0, 1)),
            CollectionSpec.DEFAULT_ID,
            0,
            request,
            listener,
            context.nanoTime()),
        request.demandCount(),
        new ProvisionalReply(),
        context.nanoTime());
    return reply;
  }

  private Message runQuery(boolean allowPartial, boolean isWide) {
    CompletableFuture<Message> reply = startQuery(allowPartial, isWide);
    cluster.scheduler.advanceMillis(1000);
    return reply.resultNow();
  }

  private static class NoReplicas implements LocalScanner {
    @Override
    public Readiness getReadiness(long label) {
      return Readiness.NOT_READY;
    }

    @Override
    public long estimatePayloadBytes(long label) {
      return 0;
    }

    @Override
    public void recordDemand(long label, int demandCount) {}

    @Override
    public long getRoundCount() {
      return 0;
    }

    @Override
    public Runnable startScan(
        ScanRequest message,
        ProvisionalReply provisionalReply,
        long earlierRoundCount,
        Consumer<Message> onReply) {
      throw new AssertionError("the coordinator has no replica");
    }
  }

  /** Has every cell, and records the {@code earlierRoundCount} of the scans of each. */
  private final class AllReplicas extends NoReplicas {
    static final long ROUND_COUNT = 7;

    final Map<Long, Long> roundCountsByLabel = new HashMap<>();
    private final List<Departure> departures;

    AllReplicas(List<Departure> departures) {
      this.departures = departures;
    }

    @Override
    public Readiness getReadiness(long label) {
      return Readiness.READY;
    }

    @Override
    public long getRoundCount() {
      return ROUND_COUNT;
    }

    @Override
    public Runnable startScan(
        ScanRequest message,
        ProvisionalReply provisionalReply,
        long earlierRoundCount,
        Consumer<Message> onReply) {
      roundCountsByLabel.put(message.labels()[0], earlierRoundCount);
      ScriptedNode node = cluster.nodes.getFirst();
      node.departures = departures;
      cluster.scheduler.defer(() -> onReply.accept(node.answer(message)));
      return () -> {};
    }
  }

  private NodeContext createContext() {
    return createContext(0, "coordinator");
  }

  private NodeContext createContext(long nodeId, String address) {
    var rpc = new Rpc(cluster.scheduler, cluster, address);
    var synchronizer = new MapSynchronizer(rpc, cluster.map, List.of("0"));
    return new NodeContext(
        nodeId,
        cluster.scheduler,
        cluster.scheduler,
        rpc,
        cluster.map,
        synchronizer,
        new GroupCaller(rpc, cluster.map, synchronizer),
        new SegmentCatalog(new InMemorySegmentStorage()),
        NodeTuning.createDefault(),
        new Counters(),
        NodeMemory.createDefault());
  }
}
