package dev.coppice.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.ClientOptions;
import dev.coppice.client.PointBatch;
import dev.coppice.client.PointPage;
import dev.coppice.client.SearchResult;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.cluster.TokenIssuer;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.geometry.Distance;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.HttpToken.Resolution;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import dev.coppice.protocol.status.NodeStats;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * A node and a cluster of three dimensions in memory, whose searches and writes can be replaced.
 */
final class FakeCluster implements Cluster, NodeAccess, TokenIssuer {
  static final int DIMENSION = 3;
  static final long NODE_ID = 7;
  static final long RUN_ID = 99;
  static final WriteToken SHARD_TOKEN = new WriteToken(5, 6, 0, 0, 7);
  static final SearchResult.Stats STATS = new SearchResult.Stats(2, 1, 100);

  private static final NodeLoad LOAD = new NodeLoad(2, 0.5, 100, 0, 5, 1, 4, 1000, 64_000, 2, 0, 0);
  private static final NodeHealth NODE_HEALTH =
      new NodeHealth(5000, 0, 100, 100, 0, 0, 0, List.of());

  final Map<Long, float[]> points = new ConcurrentHashMap<>();
  final Map<Integer, WriteToken> recordedTokens = new ConcurrentHashMap<>();
  final AtomicInteger failureCount = new AtomicInteger();
  volatile ClusterHealth health = new ClusterHealth(List.of(), true);
  volatile boolean isIsolated;
  volatile boolean isSlow;
  volatile boolean isReady = true;
  volatile Write lastWrite;
  volatile String lastCollectionName;
  volatile CatalogOperation lastOperation;
  volatile WriteCaller lastCaller;
  volatile long[] refreshedIds = {};
  volatile Function<Search, CompletableFuture<SearchResult>> searchHandler = this::scanPoints;
  volatile Function<Write, CompletableFuture<Void>> writeHandler = this::applyWrite;
  volatile Function<LookupCaller, CompletableFuture<PointPage>> scrollHandler;
  volatile FirstAttempt date = FirstAttempt.UNDATED;

  @Override
  public boolean isRecovered() {
    return isReady();
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public boolean isSlow() {
    return isSlow;
  }

  @Override
  public boolean isIsolated() {
    return isIsolated;
  }

  @Override
  public ClusterHealth getClusterHealth() {
    return health;
  }

  @Override
  public void recordFailure() {
    failureCount.incrementAndGet();
  }

  @Override
  public long getClusterId() {
    return 0xabc;
  }

  @Override
  public TokenIssuer getTokenIssuer() {
    return this;
  }

  @Override
  public HttpToken issueToken() {
    return new HttpToken(NODE_ID, RUN_ID, 1);
  }

  @Override
  public FirstAttempt issueDate() {
    return date;
  }

  @Override
  public long getBindingVersion() {
    return 0;
  }

  @Override
  public void recordShardToken(int shardIndex, WriteToken token) {
    recordedTokens.put(shardIndex, token);
  }

  @Override
  public CompletableFuture<Void> refreshShardTokens(CollectionSpec collection, long[] ids) {
    refreshedIds = ids;
    return completedFuture(null);
  }

  @Override
  public void recordBinding(NameBinding binding) {}

  @Override
  public CompletableFuture<Resolution> resolveToken(
      HttpToken token, String name, CollectionSpec collection, long[] ids) {
    return completedFuture(
        token.equals(issueToken())
            ? new Resolution(Map.of(0, SHARD_TOKEN), List.of())
            : Resolution.UNKNOWN);
  }

  @Override
  public CompletableFuture<Void> requestStopPermit() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<NodeStats> getStats() {
    return completedFuture(
        new NodeStats(
            7,
            true,
            2_500_000_000L,
            42,
            LOAD,
            List.of(new NodeStats.Counter("scans", 9)),
            List.of(
                new NodeStats.Histogram(
                    "write", new long[] {25_000_000}, new long[] {2, 1}, 90_000_000)),
            NODE_HEALTH,
            health));
  }

  @Override
  public String describeCounter(String name) {
    return "Help for " + name;
  }

  @Override
  public ClientOptions getClientOptions() {
    throw new UnsupportedOperationException("the fake cluster needs no client");
  }

  @Override
  public NameBinding getBinding() {
    return getRecord().names().getFirst();
  }

  @Override
  public CompletableFuture<CollectionRecord> learnRecords(List<CollectionRecord> records) {
    return completedFuture(getRecord());
  }

  @Override
  public CompletableFuture<CollectionRecord> confirmRecord() {
    return completedFuture(getRecord());
  }

  @Override
  public CompletableFuture<CollectionRecord> learnMapVersion(long version) {
    return completedFuture(getRecord());
  }

  @Override
  public CompletableFuture<Boolean> mayHaveFormerTargets() {
    return completedFuture(false);
  }

  @Override
  public CompletableFuture<List<CollectionRecord>> listFormerTargets() {
    return completedFuture(List.of());
  }

  @Override
  public <T> CompletableFuture<T> callCollection(
      String name, Function<Cluster, CompletableFuture<T>> call) {
    lastCollectionName = name;
    return call.apply(this);
  }

  @Override
  public CompletableFuture<Void> changeCatalog(CatalogOperation operation, CatalogCaller caller) {
    operation.checkArguments();
    lastOperation = operation;
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<List<CollectionInfo>> listCollections() {
    return describeCollection(CollectionSpec.DEFAULT_NAME).thenApply(List::of);
  }

  @Override
  public CompletableFuture<CollectionInfo> describeCollection(String name) {
    return completedFuture(
        new CollectionInfo(name, DIMENSION, getSpec().metric(), getFields(), 1, List.of(), null));
  }

  @Override
  public CollectionRecord getRecord() {
    return CollectionRecord.createDefault(new ClusterSettings(DIMENSION, 1, 1000, true));
  }

  @Override
  public CompletableFuture<SearchResult> search(Search search) {
    return searchHandler.apply(search);
  }

  @Override
  public CompletableFuture<Void> write(Write write, WriteCaller caller) {
    lastCaller = caller;
    lastWrite = write;
    return writeHandler.apply(write);
  }

  @Override
  public CompletableFuture<PointBatch> getPoint(long id) {
    float[] vector = points.get(id);
    return completedFuture(
        vector == null
            ? new PointBatch(new long[0], new float[0])
            : new PointBatch(new long[] {id}, vector));
  }

  @Override
  public CompletableFuture<PointBatch> getPoints(
      long[] ids, Projection projection, LookupCaller caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Long> countPoints(Filter filter, LookupCaller caller) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<PointPage> scrollPoints(Scroll scroll, LookupCaller caller) {
    return scrollHandler.apply(caller);
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus(boolean isSummary) {
    return completedFuture(
        new ClusterStatus(
            new ClusterSettings(DIMENSION, 1, 1000, true),
            health,
            new ClusterStatus.CellCounts(1, 1, 1, points.size(), true),
            0,
            1,
            List.of(
                new ClusterStatus.NodeStatus(
                    7, "a:1", "http://a:2", "", NodeState.UP, 3, 1, LOAD, NODE_HEALTH)),
            List.of(createGroup(Long.MAX_VALUE)),
            List.of(createGroup(Ids.getShardGroupId(0))),
            createGroup(Ids.DIRECTORY),
            List.of(new ClusterStatus.Event(1, ClusterStatus.EventKind.SPLIT, 1, "too large")),
            new ClusterStatus.Totals(1, 0, 0, 0),
            List.of()));
  }

  @Override
  public void close() {}

  private GroupStatus createGroup(long groupId) {
    return new GroupStatus(
        groupId,
        ClusterStatus.GroupState.HEALTHY,
        true,
        points.size(),
        1,
        null,
        List.of("a:1"),
        List.of(),
        List.of("b:1"),
        0,
        0,
        0);
  }

  private CompletableFuture<SearchResult> scanPoints(Search search) {
    float[] query = search.vector() != null ? search.vector() : points.get(search.id());
    if (query == null) {
      return CompletableFuture.failedFuture(new CoppiceException(ErrorCode.NOT_FOUND, "no point"));
    }
    List<SearchResult.Neighbor> neighbors =
        points.entrySet().stream()
            .map(
                point ->
                    new SearchResult.Neighbor(
                        point.getKey(), Distance.computeSquaredDistance(query, point.getValue())))
            .sorted(Comparator.comparingDouble(SearchResult.Neighbor::squaredDistance))
            .limit(search.k())
            .toList();
    return completedFuture(new SearchResult.Exact(neighbors, STATS));
  }

  private CompletableFuture<Void> applyWrite(Write write) {
    for (int row = 0; row < write.ids().length; row++) {
      if (write instanceof Write.Upsert upsert) {
        points.put(
            write.ids()[row],
            Arrays.copyOfRange(upsert.vectors(), row * DIMENSION, (row + 1) * DIMENSION));
      } else {
        points.remove(write.ids()[row]);
      }
    }
    return completedFuture(null);
  }
}
