package dev.coppice.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.write.WriteCaller;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Fact.Region;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteReply;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.net.TransportSecurity;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.rpc.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A real client, and a scripted node that answers gets but, by default, no writes. */
final class CoppiceClientTest {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));
  private static final Duration TEST_TIMEOUT = Duration.ofSeconds(20);
  private static final WriteToken FIRST_TOKEN = new WriteToken(1, 2, 0, 0, 3);

  private final EventLoop loop = new EventLoop("node", _ -> {});
  private final ClusterMap map = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
  private final CompletableFuture<Integer> firstWriteRowCount = new CompletableFuture<>();
  private final CompletableFuture<WriteToken> firstWriteToken = new CompletableFuture<>();
  private final NettyTransport firstNode = createNode();
  private final String firstAddress = firstNode.listen("127.0.0.1:0");
  private final CoppiceClient client = connectClient(firstAddress);
  private volatile @Nullable WriteReply writeReply;
  private volatile int storedPointCount;

  @AfterEach
  void closeSockets() {
    client.close();
    loop.close();
  }

  @Test
  void closeListsTheIdsOfAnUnfinishedWrite() {
    CompletableFuture<@Nullable Void> write = client.deleteAsync(new long[] {1, 2, 1});
    client.close();
    assertOutcomeIsUnknown(write, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void errorOnTheIoThreadFailsTheRequest(boolean isThrownInLaterTask) {
    var caller =
        new WriteCaller() {
          @Override
          public @Nullable WriteToken getFinalToken(int shardIndex) {
            if (isThrownInLaterTask) {
              return null;
            }
            throw new OutOfMemoryError("scripted");
          }

          @Override
          public boolean isAbandoned() {
            throw new OutOfMemoryError("scripted");
          }
        };
    assertOutcomeIsUnknown(client.deleteAsync(new long[] {1}, null, caller), 1);
    assertThat(client.get(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {16_385, 100_000, 100_001})
  void requestSizeDoesNotDependOnWriteSize(int rowCount) {
    var _ = client.upsertAsync(LongStream.range(0, rowCount).toArray(), new float[rowCount]);
    assertThat(firstWriteRowCount).succeedsWithin(TEST_TIMEOUT).isEqualTo(16_384);
  }

  @Test
  void firstAsynchronousWriteHasATokenWithoutAWaitingThread() {
    // On a busy machine, loading the classes of a first fetch can take more than its timeout.
    try (CoppiceClient otherClient = CoppiceClient.connect(firstAddress)) {
      var _ = otherClient.callCore(core -> core.fetchTokens(() -> {}));
    }

    var _ = client.deleteAsync(new long[] {1});

    assertThat(firstWriteToken).succeedsWithin(TEST_TIMEOUT).isEqualTo(FIRST_TOKEN);
  }

  @Test
  void callerCanForbidDivision() {
    var caller =
        new WriteCaller() {

          @Override
          public boolean allowsDivision() {
            return false;
          }
        };
    var _ =
        client.upsertAsync(LongStream.range(0, 20_000).toArray(), new float[20_000], null, caller);
    assertThat(firstWriteRowCount).succeedsWithin(TEST_TIMEOUT).isEqualTo(20_000);
  }

  @Test
  void idleClientFollowsAChangeOfAllAddresses() {
    String newAddress = createNode().listen("127.0.0.1:0");
    var sync = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          map.publishFacts(List.of(new NodeRecord(1, 2, newAddress, "", "", NodeState.UP)));
          new Rpc(loop, firstNode, null)
              .setRequestHandler(
                  request -> {
                    answerRequest(request);
                    sync.complete(true);
                  });
        });
    assertThat(sync).succeedsWithin(TEST_TIMEOUT);
    firstNode.close();

    assertThat(client.get(1)).isEmpty();
  }

  @Test
  void importerDetectsARecoveryThatOnlyAWriteTokenNames() {
    var token = new WriteToken(1, 0, 0, 7L << Recovery.STEP_BITS, 0);
    var importer = new BulkImporter(client, _ -> {});
    assertThat(importer.hasOtherRecovery(0)).isFalse();

    writeReply = new WriteReply(new long[0], new long[0], "", token, false, false, false);
    client.delete(1);

    assertThat(importer.fetchRecoveryId()).isZero();
    assertThat(importer.hasOtherRecovery(0)).isTrue();
  }

  private static void assertOutcomeIsUnknown(CompletableFuture<?> write, long... expectedIds) {
    assertThat(write)
        .failsWithin(TEST_TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .havingCause()
        .isInstanceOfSatisfying(
            WriteException.class,
            failure -> {
              assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
              assertThat(failure.getUnknownIds()).containsExactly(expectedIds);
            });
  }

  @ParameterizedTest
  @CsvSource({
    "5, 4, 1, false",
    "5, 5, 1, false",
    "5, 6, 1, true",
    "5, 4, Infinity, false",
    "5, 6, Infinity, true",
    "9999, 9999, 1, false",
    "10000, 9999, 1, false",
    "10000, 10000, 1, false",
    "10000, 10001, 1, true"
  })
  void searchReportsWhetherKHasCutItOff(
      int k, int pointCount, double maxDistance, boolean expected) {
    storedPointCount = pointCount;

    SearchResult result = client.search(Query.create(new float[1], k).withMaxDistance(maxDistance));

    assertThat(result.hasMore()).isEqualTo(expected);
    // A program of 0.6.0 may use this pattern.
    assertThat(result instanceof SearchResult.Exact(var neighbors, var _) ? neighbors : null)
        .hasSize(Math.min(k, pointCount));
  }

  private SearchReply createSearchReply(int k) {
    long[] ids = LongStream.range(0, Math.min(k, storedPointCount)).toArray();
    return new SearchReply(
        ids,
        new double[ids.length],
        new long[0],
        0,
        1,
        1,
        0,
        0,
        Ids.FIRST_LABEL,
        0,
        0,
        0,
        false,
        0,
        List.of(),
        List.of(),
        false);
  }

  private NettyTransport createNode() {
    var transport = new NettyTransport(loop, CODEC, TransportSecurity.createPlaintext());
    loop.call(() -> new Rpc(loop, transport, null)).setRequestHandler(this::answerRequest);
    return transport;
  }

  private CoppiceClient connectClient(String address) {
    loop.execute(
        () ->
            map.publishFacts(
                List.of(
                    new NodeRecord(1, 1, address, "", "", NodeState.UP),
                    new Region(TreeNode.createLeaf(TreeNode.ROOT_ID, Ids.FIRST_LABEL)),
                    new Placement(Ids.FIRST_LABEL, 1, new long[] {1}, new long[0]),
                    new Placement(Ids.getShardGroupId(0), 1, new long[] {1}, new long[0]))));
    loop.call(() -> true);
    return CoppiceClient.connect(address);
  }

  private void answerRequest(Request request) {
    // The client relays its retry if the node has been silent for 400 ms, as a cold JVM can be.
    Message message =
        request.getMessage() instanceof RelayedWrite relayed
            ? relayed.write()
            : request.getMessage();
    switch (message) {
      case MapPageRequest _ -> request.reply(new MapPage(map.createDelta(0), null));
      case SyncRequest _ -> request.reply(new SyncReply(map.createDelta(0), MapCursor.NONE));
      case GetRequest _ -> request.reply(new GetReply(null));
      case WriteRequest write when write.requirePrecondition().skippedIds().length > 0 ->
          request.reply(
              new WriteReply(write.ids(), new long[0], "", FIRST_TOKEN, false, false, false));
      case WriteRequest _ when writeReply != null -> request.reply(writeReply);
      case WriteRequest write -> {
        firstWriteToken.complete(write.requirePrecondition().token());
        firstWriteRowCount.complete(write.ids().length);
      }
      case SearchRequest search when search.k() > Limits.MAX_K + 1 ->
          request.reply(new ClientMessage.ErrorReply(ErrorCode.INVALID_ARGUMENT, "k is too large"));
      case SearchRequest search -> request.reply(createSearchReply(search.k()));
      default -> {}
    }
  }
}
