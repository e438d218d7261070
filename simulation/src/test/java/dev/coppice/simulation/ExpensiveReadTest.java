package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.LookupMessage.GetPointsReply;
import dev.coppice.protocol.message.LookupMessage.GetPointsRequest;
import dev.coppice.protocol.message.LookupMessage.PolledScan;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.message.RoutedMessage;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read with a large filter or result takes bounded memory, and delays no cheap one. */
final class ExpensiveReadTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final int POINT_COUNT = 2000;
  private static final long[] IDS = LongStream.range(0, POINT_COUNT).toArray();

  /** Matches the points whose id is even. Each condition tests all tags of a point. */
  private static final Filter SLOW_FILTER =
      Filter.anyOf(
          IntStream.range(0, 1000)
              .mapToObj(index -> Filter.equalTo("tags", 2 * index))
              .toArray(Filter[]::new));

  private ManualCluster cluster = new ManualCluster(1);
  private List<Server> servers;
  private ClientCore client;

  @Test
  void largeFilterIsSentOnceToEachNode() {
    startCluster(32);
    Filter filter = Filter.hasId(LongStream.range(500, 5000).toArray());
    var copyCount = new AtomicInteger();
    cluster.network.setSendListener(
        (_, _, envelope) -> {
          if (RoutedMessage.unwrap(envelope.message()) instanceof PolledScan poll
              && poll.scan().condition() != null) {
            copyCount.incrementAndGet();
          }
        });

    assertThat(cluster.await(() -> client.countPoints(filter, LookupCaller.WAITING)))
        .isEqualTo(POINT_COUNT - 500);
    assertThat(copyCount.getAndSet(0)).isBetween(1, ADDRESSES.size());

    Scroll scroll = Scroll.create(filter, 10);
    assertThat(
            cluster.await(() -> client.scrollPoints(scroll, LookupCaller.WAITING)).points().ids())
        .containsExactly(LongStream.range(500, 510).toArray());
    assertThat(copyCount.get()).isBetween(1, ADDRESSES.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchWithASlowFilterLeavesTheThreadsOfCheapOnes(boolean isMultiCore) {
    cluster = new ManualCluster(1, isMultiCore);
    startCluster(1);
    Query cheapQuery = Query.create(new float[1], 3);
    cluster.await(() -> client.search(cheapQuery));
    stallLane(Lane.LONG_SCAN, 2);
    CompletableFuture<SearchResult> slowSearch =
        cluster.startRequest(() -> client.search(cheapQuery.withFilter(SLOW_FILTER)));
    cluster.runSeconds(1);

    assertThat(cluster.await(() -> client.search(cheapQuery)).neighbors()).hasSize(3);

    // The simulator stalls only the workers of the owner thread.
    assertThat(isMultiCore || !slowSearch.isDone()).isTrue();
    cluster.waitUntil(slowSearch::isDone);
    assertThat(slowSearch.join().neighbors())
        .map(SearchResult.Neighbor::id)
        .containsExactly(0L, 2L, 4L);
  }

  @Test
  void cheapFilterThatSharesAPassWithASlowOneStaysOnTheShortLane() {
    // With one node, no hedge answers a search.
    startCluster(ADDRESSES.subList(0, 1), new ClusterSettings(1, 1, 100_000, true));
    // The column of a segment would make SLOW_FILTER cheap.
    stallLane(Lane.BACKGROUND, 50);
    Query query = Query.create(new float[1], 3);
    Query cheapQuery = query.withFilter(Filter.equalTo("tags", 4));
    for (int index = 0; index < 20; index++) {
      cluster.await(() -> client.search(cheapQuery));
    }
    stallLane(Lane.LONG_SCAN, 5);
    // The scans accumulate meanwhile, so that they share passes.
    servers.forEach(server -> server.workers.stallLane(Lane.SCAN, MILLISECONDS.toNanos(50)));
    var slowSearches = new ArrayList<CompletableFuture<SearchResult>>();
    var cheapSearches = new ArrayList<CompletableFuture<SearchResult>>();
    for (int index = 0; index < 6; index++) {
      cheapSearches.add(cluster.startRequest(() -> client.search(cheapQuery)));
      slowSearches.add(cluster.startRequest(() -> client.search(query.withFilter(SLOW_FILTER))));
    }
    cluster.runSeconds(2);

    assertThat(slowSearches).noneMatch(CompletableFuture::isDone);
    assertThat(cheapSearches).allMatch(CompletableFuture::isDone);
    assertThat(cheapSearches).allMatch(search -> search.join().neighbors().getFirst().id() == 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void slowScrollsLeaveMemoryForGetsAndCheapScrolls(int scrollCount) {
    cluster.heapBytes = 32 << 20;
    startCluster(ADDRESSES.subList(0, 1), new ClusterSettings(1, 8, 100_000, true));
    stallLane(Lane.BACKGROUND, 50);
    stallLane(Lane.LONG_LOOKUP, 50);
    Filter slowFilter = Filter.anyOf(SLOW_FILTER, SLOW_FILTER, SLOW_FILTER, SLOW_FILTER);
    Scroll slowScroll = Scroll.create(slowFilter, POINT_COUNT);
    for (int index = 0; index < scrollCount; index++) {
      var _ = cluster.startRequest(() -> client.scrollPoints(slowScroll, LookupCaller.WAITING));
    }
    cluster.runSeconds(8);

    Scroll cheapScroll = Scroll.create(Filter.equalTo("tags", 4), 100);
    var get =
        cluster.startRequest(() -> client.getPoints(IDS, Projection.ALL, LookupCaller.WAITING));
    var scroll = cluster.startRequest(() -> client.scrollPoints(cheapScroll, LookupCaller.WAITING));
    cluster.runSeconds(2);

    assertThat(get).isCompleted();
    assertThat(get.join().ids()).containsExactly(IDS);
    assertThat(scroll).isCompleted();
    assertThat(scroll.join().points().ids()).containsExactly(4);
  }

  @Test
  void filteredScansOfOtherNodesMayOutlastTheWaitForACell() {
    List<String> addresses = IntStream.range(0, 7).mapToObj("a%d:1"::formatted).toList();
    startCluster(addresses, new ClusterSettings(1, 1, 200, true));
    cluster.runSeconds(60);
    stallLane(Lane.LONG_SCAN, 20);
    // With this k, every scan is long.
    Query query = Query.create(new float[1], 5000).withFilter(Filter.atLeast("tags", 10));

    assertThat(cluster.await(() -> client.search(query)).neighbors()).hasSize(POINT_COUNT - 10);
  }

  @Test
  void slowCountOutlastsAnAttemptAndDelaysNoCheapOne() {
    startCluster(2);
    stallLane(Lane.LONG_LOOKUP, 20);
    CompletableFuture<Long> slowCount =
        cluster.startRequest(() -> client.countPoints(SLOW_FILTER, LookupCaller.WAITING));
    cluster.runSeconds(10);

    Filter cheapFilter = Filter.equalTo("tags", 4);
    assertThat(cluster.await(() -> client.countPoints(cheapFilter, LookupCaller.WAITING))).isOne();

    assertThat(slowCount).isNotDone();
    cluster.waitUntil(slowCount::isDone);
    assertThat(slowCount.join()).isEqualTo(POINT_COUNT / 2);
  }

  @Test
  void countThatTakesTooLongReportsItsTimeoutAndNoLostMajority() {
    startCluster(2);
    stallLane(Lane.LONG_LOOKUP, 50);

    assertThatThrownBy(
            () -> cluster.await(() -> client.countPoints(SLOW_FILTER, LookupCaller.WAITING)))
        .hasMessageContaining("has not evaluated the filter within the timeout");
  }

  @Test
  void countsEndWithTheirCaller() {
    startCluster(2);
    var isAbandoned = new AtomicBoolean();
    var caller =
        new LookupCaller() {
          @Override
          public boolean isAbandoned() {
            return isAbandoned.get();
          }
        };
    long idleBytes = sumUsedBytes();
    stallLane(Lane.LONG_LOOKUP, 50);
    for (int index = 0; index < 20; index++) {
      var _ = cluster.startRequest(() -> client.countPoints(SLOW_FILTER, caller));
    }
    cluster.runSeconds(5);
    long busyBytes = sumUsedBytes() - idleBytes;
    assertThat(busyBytes).isGreaterThan(2 << 20);

    isAbandoned.set(true);
    cluster.runSeconds(8);

    // Each node's thread still has its first count.
    assertThat(sumUsedBytes() - idleBytes).isLessThan(busyBytes / 5);
  }

  @Test
  void getSendsOnlyTheRequestsWhoseRepliesItHasReserved() {
    startCluster(32);
    var reservedBytes = new ArrayList<Long>();
    var caller =
        new LookupCaller() {
          @Override
          public int reserveReplies(long replyBytes, int maxCount) {
            reservedBytes.add(replyBytes);
            return 1;
          }
        };
    var openShardIndexes = new HashSet<Integer>();
    var maxOpenCount = new AtomicInteger();
    cluster.network.setSendListener(
        (_, _, envelope) -> {
          if (RoutedMessage.unwrap(envelope.message()) instanceof GetPointsRequest get) {
            openShardIndexes.add(get.shardIndex());
            maxOpenCount.accumulateAndGet(openShardIndexes.size(), Math::max);
          } else if (envelope.message() instanceof GetPointsReply) {
            openShardIndexes.clear();
          }
        });

    assertThat(cluster.await(() -> client.getPoints(IDS, Projection.ALL, caller)).ids())
        .containsExactly(IDS);

    assertThat(reservedBytes).singleElement().matches(bytes -> bytes > Projection.FULL_REPLY_BYTES);
    assertThat(maxOpenCount.get()).isOne();
  }

  private void startCluster(int shardCount) {
    startCluster(ADDRESSES, new ClusterSettings(1, shardCount, 100_000, true));
  }

  private void startCluster(List<String> addresses, ClusterSettings settings) {
    cluster.settings = settings;
    servers = cluster.foundCluster(addresses, Math.min(3, addresses.size()));
    client = cluster.connect(addresses.subList(0, Math.min(3, addresses.size())));
    var declaration = new DeclareField("default", new Field("tags", FieldType.INTEGER));
    cluster.await(() -> client.changeCatalog(declaration));
    float[] vectors = new float[POINT_COUNT];
    var payloads = new ArrayList<String>();
    for (int id = 0; id < POINT_COUNT; id++) {
      vectors[id] = id;
      payloads.add("{\"tags\":[%d%s]}".formatted(id, ",-1".repeat(10)));
    }
    PointBatch points = PointBatch.create(IDS, vectors, payloads);
    cluster.await(() -> client.upsert(points, null, WriteCaller.WAITING));
    cluster.runSeconds(1);
  }

  private void stallLane(Lane lane, int seconds) {
    servers.forEach(server -> server.workers.stallLane(lane, SECONDS.toNanos(seconds)));
  }

  private long sumUsedBytes() {
    return servers.stream()
        .mapToLong(server -> server.node.getContext().getMemory().getUsedBytes())
        .sum();
  }
}
