package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.ClientMessage.WideQueryReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.runtime.Counters;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.NodeTuning;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How many scans a coordinator without local replicas sends. The home cell of each query is 0. */
class QueryExecutionTest {
  private static final int CELL_COUNT = 200;

  private final ScriptedCluster cluster = new ScriptedCluster(CELL_COUNT);
  private final NodeContext context = createContext();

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
    assertThat(runQuery(false, false)).isEqualTo(new ErrorReply(code, ""));
    assertThat(countScannedCells()).isEqualTo(1);
  }

  @Test
  void givesNoPartialResultForAnOverloadedCell() {
    failCell(0, ErrorCode.OVERLOADED);
    assertThat(runQuery(true, false)).isEqualTo(new ErrorReply(ErrorCode.OVERLOADED, ""));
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

  @Test
  void returnsAWideQueryToTheClientAfterAProbe() {
    assertThat(runQuery(false, false)).isEqualTo(new WideQueryReply());
    assertThat(countScannedCells()).isEqualTo(5);
  }

  @Test
  void scansTheCellsOfAWideQueryOnceAndFewAtATime() {
    CompletableFuture<Message> reply = startQuery(false, true);
    for (int elapsedMillis = 0; elapsedMillis < 1000; elapsedMillis++) {
      long earlierCount = countScannedCells();
      cluster.scheduler.advanceMillis(1);
      assertThat(countScannedCells() - earlierCount).isLessThanOrEqualTo(16);
    }
    assertThat(((SearchReply) reply.resultNow()).missingCells()).isEmpty();
    assertThat(cluster.nodes.stream().mapToInt(node -> node.scanCount).sum()).isEqualTo(CELL_COUNT);
  }

  @Test
  void stopsAWideQueryAtAFailedCell() {
    failCell(50, ErrorCode.OVERLOADED);
    assertThat(runQuery(false, true)).isEqualTo(new ErrorReply(ErrorCode.OVERLOADED, ""));
    // A window of scans can start during the attempt on each of the three replicas.
    assertThat(countScannedCells()).isLessThanOrEqualTo(51 + 3 * 16);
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
        .filter(node -> node.scanCount > 0)
        .map(node -> cluster.nodes.indexOf(node) / 3)
        .distinct()
        .count();
  }

  private CompletableFuture<Message> startQuery(boolean allowPartial, boolean isWide) {
    var reply = new CompletableFuture<Message>();
    var request = new SearchRequest(new float[1], 1, allowPartial, 10_000, isWide, 0);
    QueryExecution.start(context, (_, _, _) -> false, request, reply::complete);
    return reply;
  }

  private Message runQuery(boolean allowPartial, boolean isWide) {
    CompletableFuture<Message> reply = startQuery(allowPartial, isWide);
    cluster.scheduler.advanceMillis(1000);
    return reply.resultNow();
  }

  private NodeContext createContext() {
    var rpc = new Rpc(cluster.scheduler, cluster, "coordinator");
    var synchronizer = new MapSynchronizer(rpc, cluster.map, List.of("0"));
    return new NodeContext(
        0,
        cluster.scheduler,
        cluster.scheduler,
        rpc,
        cluster.map,
        synchronizer,
        new GroupCaller(rpc, cluster.map, synchronizer),
        new SegmentCatalog(new InMemorySegmentStorage()),
        NodeTuning.createDefault(),
        new Counters());
  }
}
