package dev.coppice.client;

import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CatalogFuture;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.search.BatchSearch;
import dev.coppice.client.write.BoundedCaller;
import dev.coppice.client.write.ObservedFuture;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteFuture;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.AdminMessage;
import dev.coppice.protocol.message.AdminMessage.PurgeReply;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.net.EventLoop;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.protocol.status.RecoveryReport;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The routing client. It caches the routing tree, sends each request straight to a node that holds
 * its data, batches concurrent requests and retries them safely. It is thread-safe; share one.
 *
 * <p>A failed request throws, or completes its future with, a {@link CoppiceException}; a failed
 * write uses the subclass {@link WriteException}. Ids are unsigned. Arrays are not copied: leave
 * them unchanged until the request completes. Futures complete on the client's I/O thread, so their
 * callbacks must not block; a blocking method of the client throws an {@link IllegalStateException}
 * there. Writes of different clients that are in flight together are applied in any order, but an
 * {@code Async} write never replaces a later one of the same client. No write replaces one that
 * starts after its caller has stopped waiting for it.
 */
public final class CoppiceClient implements AutoCloseable {
  private static final MessageCodec CODEC = MessageCodec.of(List.of(ClientMessage.class));
  private static final Logger LOGGER = LoggerFactory.getLogger(CoppiceClient.class);

  private final EventLoop eventLoop;
  private final boolean ownsEventLoop;
  private final NettyTransport transport;
  private final ClientCore core;

  private final PendingRequests pendingRequests;

  private final AtomicBoolean isClosed;

  private CoppiceClient(
      ClientOptions options,
      EventLoop eventLoop,
      boolean ownsEventLoop,
      PendingRequests pendingRequests) {
    this.pendingRequests = pendingRequests;
    isClosed = new AtomicBoolean();
    this.eventLoop = eventLoop;
    this.ownsEventLoop = ownsEventLoop;
    checkCanBlock();
    transport = new NettyTransport(eventLoop, CODEC, options.security());
    try {
      core =
          await(
                  submit(
                      () ->
                          ClientCore.connect(
                              eventLoop,
                              transport,
                              options.seeds(),
                              options.timeout(),
                              options.clusterId())))
              .getCollection(options.collectionName());
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    eventLoop.execute(this::refreshMapUntilClosed);
  }

  private CoppiceClient(CoppiceClient parent, ClientCore core) {
    this.core = core;
    eventLoop = parent.eventLoop;
    ownsEventLoop = parent.ownsEventLoop;
    transport = parent.transport;
    pendingRequests = parent.pendingRequests;
    isClosed = parent.isClosed;
  }

  /** Connects to a cluster without credentials. */
  public static CoppiceClient connect(String... seeds) {
    return connect(ClientOptions.create(List.of(seeds)));
  }

  public static CoppiceClient connect(ClientOptions options) {
    var pendingRequests = new PendingRequests();
    var eventLoop =
        new EventLoop(
            "coppice-client",
            failure -> {
              // The requests that the failed task was serving are not known.
              pendingRequests.failAll("the client's I/O thread failed: " + failure);
              LOGGER.error("The client's I/O thread failed", failure);
            });
    return new CoppiceClient(options, eventLoop, true, pendingRequests);
  }

  /**
   * Connects a client that runs on the caller's {@code eventLoop}, which other clients may share.
   */
  public static CoppiceClient connect(ClientOptions options, EventLoop eventLoop) {
    return new CoppiceClient(options, eventLoop, false, new PendingRequests());
  }

  /**
   * Returns the cluster's settings, with the dimension and ID shards of this client's collection.
   */
  public ClusterSettings getSettings() {
    CollectionSpec spec = getSpec();
    ClusterSettings settings = core.getSettings();
    return spec.id() == CollectionSpec.DEFAULT_ID
        ? settings
        : new ClusterSettings(
            spec.dimension(),
            spec.shardCount(),
            settings.maxCellSize(),
            settings.isBalancerEnabled());
  }

  /** Returns the collection of the last request. It blocks if there was none. */
  public CollectionSpec getSpec() {
    return getLastRecord().spec();
  }

  /** Returns the declared fields as of the last request. It blocks if there was none. */
  public Fields getFields() {
    return getLastRecord().fields().declared();
  }

  private CollectionRecord getLastRecord() {
    CollectionRecord record = core.getRouter().getLastRecord();
    return record == null ? callBlocking(this::findRecordAsync) : record;
  }

  /**
   * Returns a client whose requests address the collection or alias {@code name}; a new client
   * addresses {@code default}. It sends nothing, and shares this client's connections, so closing
   * either closes both. Each request uses the collection that the name stands for at its start.
   */
  public CoppiceClient getCollection(String name) {
    return new CoppiceClient(this, core.getCollection(name));
  }

  /**
   * Returns a client that stays with the collection that this one's name stands for now, as a long
   * import or export must. Its requests fail with {@code NOT_FOUND} once that is deleted.
   */
  public CoppiceClient fixCollection() {
    return core.getRouter().isFixed()
        ? this
        : new CoppiceClient(this, callBlocking(() -> submit(core::fixCollection)));
  }

  /**
   * Creates a collection, and returns once it serves. It succeeds if the collection exists with
   * these options, and fails with {@code CONFLICT} if it has others.
   */
  public CoppiceClient createCollection(String name, CollectionOptions options) {
    changeCatalog(new CatalogOperation.CreateCollection(name, options));
    return getCollection(name);
  }

  /**
   * Deletes a collection and its points. It must be neither {@code default} nor an alias's target.
   */
  public void deleteCollection(String name) {
    changeCatalog(new CatalogOperation.DeleteCollection(name));
  }

  /**
   * Declares a field of this client's collection, and returns once filters on it cover all points.
   * It fails with {@code CONFLICT} if a payload or an earlier declaration has another type.
   */
  public void declareField(String key, FieldType type) {
    changeCatalog(
        new CatalogOperation.DeclareField(core.getRouter().getName(), new Field(key, type)));
  }

  /** Creates or switches an alias. Every request that starts afterwards uses the new target. */
  public void setAlias(String alias, String collectionName) {
    changeCatalog(new CatalogOperation.SetAlias(alias, collectionName));
  }

  public void deleteAlias(String alias) {
    changeCatalog(new CatalogOperation.DeleteAlias(alias));
  }

  private void changeCatalog(CatalogOperation operation) {
    this.<@Nullable Void>callBlocking(() -> changeCatalogAsync(operation, CatalogCaller.WAITING));
  }

  /**
   * Any of the changes above. After {@code OUTCOME_UNKNOWN}, repeat it to wait for its end. Unless
   * a thread waits in {@code join} or {@code get} of the returned future, it fails with {@code
   * UNAVAILABLE} and no effect if the name has had a change that this client did not know of.
   */
  public CompletableFuture<@Nullable Void> changeCatalogAsync(CatalogOperation operation) {
    var result = new CatalogFuture();
    CatalogCaller caller = core.createCatalogCaller(result::hasWaitingThread);
    return this.<@Nullable Void>submit(result, null, () -> core.changeCatalog(operation, caller));
  }

  /** The same for a change that is forwarded on behalf of {@code caller}. */
  public CompletableFuture<@Nullable Void> changeCatalogAsync(
      CatalogOperation operation, CatalogCaller caller) {
    return this.<@Nullable Void>submit(() -> core.changeCatalog(operation, caller));
  }

  /** Returns all collections, sorted by name. */
  public List<CollectionInfo> listCollections() {
    return callBlocking(this::listCollectionsAsync);
  }

  public CompletableFuture<List<CollectionInfo>> listCollectionsAsync() {
    return submit(core::listCollections);
  }

  /** Returns the settings of this client's collection. */
  public CollectionInfo describeCollection() {
    return callBlocking(this::describeCollectionAsync);
  }

  public CompletableFuture<CollectionInfo> describeCollectionAsync() {
    return submit(core::describeCollection);
  }

  /**
   * Runs {@code call} with the cached record of this client's collection, for a caller that checks
   * its own arguments. If it throws an invalid argument that a later record may accept, it runs
   * once more, with a confirmed record.
   */
  public <T extends @Nullable Object> CompletableFuture<T> callWithRecord(
      Function<CollectionRecord, CompletableFuture<T>> call) {
    return findRecordAsync()
        .<T>thenCompose(
            record -> {
              try {
                return call.apply(record);
              } catch (CoppiceException e) {
                if (!core.getRouter().mayDependOnRecord(e)) {
                  throw e;
                }
                return confirmRecordAsync().<T>thenCompose(call);
              }
            });
  }

  /** Returns what this client's name stood for in its last request, or later. */
  public NameBinding getLastBinding() {
    return core.getLastBinding();
  }

  /** Yields the record that this client's name stands for now, as an ID shard confirms it. */
  public CompletableFuture<CollectionRecord> confirmRecordAsync() {
    return submit(core::confirmRecord);
  }

  /** Merges {@code records} into the cached map, and yields that of this client's collection. */
  public CompletableFuture<CollectionRecord> learnRecordsAsync(List<CollectionRecord> records) {
    return submit(() -> core.learnRecords(records));
  }

  /** Yields the record of this client's collection once the map is complete to {@code version}. */
  public CompletableFuture<CollectionRecord> learnMapVersionAsync(long version) {
    return submit(() -> core.learnMapVersion(version));
  }

  /** Yields false if the cached map proves that {@link #listFormerTargetsAsync} finds none. */
  public CompletableFuture<Boolean> mayHaveFormerTargetsAsync() {
    return submit(() -> CompletableFuture.completedFuture(core.getRouter().mayHaveFormerTargets()));
  }

  /** Yields the existing collections that this client's name has left, up to its cached binding. */
  public CompletableFuture<List<CollectionRecord>> listFormerTargetsAsync() {
    return submit(core::listFormerTargets);
  }

  private CompletableFuture<CollectionRecord> findRecordAsync() {
    CollectionRecord record = core.getRouter().getLastRecord();
    return record == null ? submit(core::findRecord) : CompletableFuture.completedFuture(record);
  }

  /** Returns the random number that the cluster drew when it was created. */
  public long getClusterId() {
    return core.getClusterId();
  }

  /** Returns the timeout of a request that has none of its own. */
  public Duration getTimeout() {
    return core.getTimeout();
  }

  /** Returns a number that tells this client's collection from those of any cluster. */
  public long getCollectionKey() {
    return getClusterId() + getSpec().id();
  }

  /** Returns the exact {@code k} nearest points, or all points if there are fewer. */
  public List<SearchResult.Neighbor> search(float[] vector, int k) {
    return search(Query.create(vector, k)).neighbors();
  }

  public SearchResult search(Query query) {
    return callBlocking(() -> searchAsync(query));
  }

  public CompletableFuture<SearchResult> searchAsync(Query query) {
    return submit(() -> core.search(query));
  }

  /**
   * Returns the result of each query, in order, or throws the first failure. The list may have any
   * length: the timeout of a query starts when it is sent. One that is refused for overload is sent
   * again with fewer others.
   */
  public List<SearchResult> searchBatch(List<Query> queries) {
    return callBlocking(() -> searchBatchAsync(queries));
  }

  public CompletableFuture<List<SearchResult>> searchBatchAsync(List<Query> queries) {
    return submit(new BatchSearch(queries, core::search, getTimeout(), eventLoop::nanoTime)::start);
  }

  /** Searches around a stored point, which is then one of its own neighbors. */
  public List<SearchResult.Neighbor> searchById(long id, int k) {
    return callBlocking(() -> searchByIdAsync(id, vector -> Query.create(vector, k))).neighbors();
  }

  /** Searches with the query that {@code createQuery} makes from the vector of {@code id}. */
  public CompletableFuture<SearchResult> searchByIdAsync(
      long id, Function<float[], Query> createQuery) {
    return searchByIdAsync(id, null, createQuery);
  }

  /**
   * The same, but {@code getTimeout} replaces the client's timeout for fetching the vector. That
   * and the query's timeout both start with this call.
   */
  public CompletableFuture<SearchResult> searchByIdAsync(
      long id, @Nullable Duration getTimeout, Function<float[], Query> createQuery) {
    return submit(() -> core.searchById(id, getTimeout, createQuery));
  }

  public void upsert(long id, float[] vector) {
    upsert(new long[] {id}, vector);
  }

  /**
   * Inserts or replaces points, and returns when all are durable. If an id repeats, its last row
   * wins. More points than one request holds are sent as consecutive requests, unless the write has
   * a {@link WriteIdentity}, which names a single request.
   *
   * @param vectors the rows, concatenated in the order of {@code ids}
   */
  public void upsert(long[] ids, float[] vectors) {
    this.<@Nullable Void>callBlocking(() -> upsertAsync(ids, vectors, null, WriteCaller.WAITING));
  }

  public CompletableFuture<@Nullable Void> upsertAsync(long[] ids, float[] vectors) {
    return upsertAsync(ids, vectors, null);
  }

  public CompletableFuture<@Nullable Void> upsertAsync(
      long[] ids, float[] vectors, @Nullable WriteIdentity identity) {
    return upsertAsync(new PointBatch(ids, vectors), identity);
  }

  /** Inserts or replaces a point, with the JSON object {@code payload}. */
  public void upsert(long id, float[] vector, String payload) {
    upsert(PointBatch.create(new long[] {id}, vector, List.of(payload)));
  }

  /** As {@link #upsert(long[], float[])}. It replaces the whole payload of each point. */
  public void upsert(PointBatch points) {
    this.<@Nullable Void>callBlocking(() -> upsertAsync(points, null, WriteCaller.WAITING));
  }

  public CompletableFuture<@Nullable Void> upsertAsync(
      PointBatch points, @Nullable WriteIdentity identity) {
    WriteFuture result = createWriteFuture();
    return submit(result, points.ids(), prepareUpsert(points, identity, result));
  }

  /** Upserts on behalf of another program, whose waiting {@code caller} describes. */
  public CompletableFuture<@Nullable Void> upsertAsync(
      long[] ids, float[] vectors, @Nullable WriteIdentity identity, WriteCaller caller) {
    return upsertAsync(new PointBatch(ids, vectors), identity, caller);
  }

  public CompletableFuture<@Nullable Void> upsertAsync(
      PointBatch points, @Nullable WriteIdentity identity, WriteCaller caller) {
    var result = new CompletableFuture<@Nullable Void>();
    return submit(
        result, points.ids(), prepareUpsert(points, identity, new BoundedCaller(caller, result)));
  }

  /**
   * Waits until all {@code writes} have ended, and throws the failure of one that has failed.
   * Unlike with {@code allOf}, they renew their tokens meanwhile, so another client's write refuses
   * none.
   */
  public void awaitAll(Collection<? extends CompletableFuture<?>> writes) {
    checkCanBlock();
    ObservedFuture.runWaiting(
        writes, () -> await(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))));
  }

  /** The first call for a collection waits for its tokens, unless it is on the I/O thread. */
  private WriteFuture createWriteFuture() {
    CompletableFuture<?> fetch =
        core.getTokenPrefetch()
            .getFetch(
                core.getRouter().getLastRecord(),
                onToken -> submit(() -> core.fetchTokens(onToken)));
    if (!eventLoop.isOwnerThread()) {
      fetch.join();
    }
    return core.createWriteFuture(eventLoop);
  }

  /** Validates on the calling thread, which keeps the parsing of payloads off the I/O thread. */
  private Supplier<CompletableFuture<@Nullable Void>> prepareUpsert(
      PointBatch points, @Nullable WriteIdentity identity, WriteCaller caller) {
    try {
      PointBatch normalized = caller.hasCheckedPayloads() ? points : points.normalizePayloads();
      if (PreparedWrite.shouldDivide(normalized, identity, caller)) {
        // The first part checks the dimension of a collection that is not fixed.
        Limits.checkVectors(
            points.ids(),
            points.vectors(),
            core.getRouter().isFixed()
                ? getSpec().dimension()
                : Math.max(1, points.getRowLength()));
      }
      PreparedWrite write = core.prepareWrite(normalized, identity, caller);
      return () -> core.upsert(write, identity, caller);
    } catch (CoppiceException e) {
      return () -> CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Merges the top-level keys of one JSON object per id, nulls included, into the stored payloads.
   * Each id changes atomically, and keeps its vector. Returns the ids that no point has.
   */
  public long[] updatePayloads(long[] ids, List<String> payloads) {
    var missingIds = new LongOpenHashSet();
    PointBatch updates = PointBatch.create(ids, new float[0], payloads);
    this.<@Nullable Void>callBlocking(
        () -> updatePayloadsAsync(updates, null, WriteCaller.WAITING, missingIds));
    return Arrays.stream(ids).filter(missingIds::remove).toArray();
  }

  /**
   * It may fail, and never takes effect afterwards, once this client has started a later write of
   * an id.
   */
  public CompletableFuture<long[]> updatePayloadsAsync(
      long[] ids, List<String> payloads, @Nullable WriteIdentity identity) {
    var missingIds = new LongOpenHashSet();
    WriteFuture result = createWriteFuture();
    return submit(
            result,
            ids,
            prepareUpdate(
                PointBatch.create(ids, new float[0], payloads), identity, result, missingIds))
        .thenApply(_ -> Arrays.stream(ids).filter(missingIds::remove).toArray());
  }

  /** Updates on behalf of another program. {@code missingIds} is filled also if other ids fail. */
  public CompletableFuture<@Nullable Void> updatePayloadsAsync(
      PointBatch updates,
      @Nullable WriteIdentity identity,
      WriteCaller caller,
      LongSet missingIds) {
    var result = new CompletableFuture<@Nullable Void>();
    return submit(
        result,
        updates.ids(),
        prepareUpdate(updates, identity, new BoundedCaller(caller, result), missingIds));
  }

  private Supplier<CompletableFuture<@Nullable Void>> prepareUpdate(
      PointBatch updates,
      @Nullable WriteIdentity identity,
      WriteCaller caller,
      LongSet missingIds) {
    try {
      Limits.checkUpdate(updates.ids(), updates.vectors(), updates.payloads());
      PointBatch normalized = caller.hasCheckedPayloads() ? updates : updates.normalizePayloads();
      PreparedWrite write = core.prepareWrite(normalized.mergeRepeatedIds(), identity, caller);
      return () -> core.updatePayloads(write, identity, caller, missingIds);
    } catch (CoppiceException e) {
      return () -> CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Deletes the points that match {@code filter}, which needs a condition, and returns their
   * number. Each is checked again as it is deleted, and no write that starts after the call has
   * ended is deleted. After a {@link WriteException} other points may still match, and the call is
   * safe to repeat.
   */
  public long delete(Filter filter) {
    return callBlocking(() -> deleteAsync(filter, WriteCaller.WAITING, _ -> {}));
  }

  /**
   * Deletes for as long as {@code caller} waits and the result is not cancelled. {@code onDeleted}
   * receives the count of each step, on the I/O thread.
   */
  public CompletableFuture<Long> deleteAsync(
      Filter filter, WriteCaller caller, LongConsumer onDeleted) {
    var result = new CompletableFuture<Long>();
    return submit(
        result,
        new long[0],
        () -> core.delete(filter, new BoundedCaller(caller, result), onDeleted));
  }

  /** Deletes points. Deleting an absent id succeeds. Many ids are divided as in an upsert. */
  public void delete(long... ids) {
    this.<@Nullable Void>callBlocking(() -> deleteAsync(ids, null, WriteCaller.WAITING));
  }

  public CompletableFuture<@Nullable Void> deleteAsync(long[] ids) {
    return deleteAsync(ids, null);
  }

  public CompletableFuture<@Nullable Void> deleteAsync(
      long[] ids, @Nullable WriteIdentity identity) {
    WriteFuture result = createWriteFuture();
    return submit(result, ids, prepareDelete(ids, identity, result));
  }

  /** Deletes on behalf of another program, whose waiting {@code caller} describes. */
  public CompletableFuture<@Nullable Void> deleteAsync(
      long[] ids, @Nullable WriteIdentity identity, WriteCaller caller) {
    var result = new CompletableFuture<@Nullable Void>();
    return submit(result, ids, prepareDelete(ids, identity, new BoundedCaller(caller, result)));
  }

  private Supplier<CompletableFuture<@Nullable Void>> prepareDelete(
      long[] ids, @Nullable WriteIdentity identity, WriteCaller caller) {
    PreparedWrite write = core.prepareWrite(PointBatch.createDelete(ids), identity, caller);
    return () -> core.delete(write, identity, caller);
  }

  public Optional<float[]> get(long id) {
    return callBlocking(() -> getAsync(id));
  }

  public CompletableFuture<Optional<float[]>> getAsync(long id) {
    return submit(() -> core.get(id));
  }

  /** Yields the point with its vector and payload, or no point. */
  public CompletableFuture<PointBatch> getPointAsync(long id) {
    return submit(() -> core.getPoint(id));
  }

  /**
   * Returns the points that exist, with their vectors and payloads, in the order of {@code ids}.
   */
  public PointBatch getPoints(long... ids) {
    return getPoints(ids, Projection.ALL);
  }

  public PointBatch getPoints(long[] ids, Projection projection) {
    return callBlocking(() -> getPointsAsync(ids, projection, LookupCaller.WAITING));
  }

  public CompletableFuture<PointBatch> getPointsAsync(
      long[] ids, Projection projection, LookupCaller caller) {
    return submit(() -> core.getPoints(ids, projection, caller));
  }

  /**
   * Returns the exact number of points that match {@code filter}, or of all points if it is null.
   */
  public long countPoints(@Nullable Filter filter) {
    return callBlocking(() -> countPointsAsync(filter, LookupCaller.WAITING));
  }

  public CompletableFuture<Long> countPointsAsync(@Nullable Filter filter, LookupCaller caller) {
    return submit(() -> core.countPoints(filter, caller));
  }

  /** Returns one page. The pages together have each point once that matches throughout. */
  public PointPage scrollPoints(Scroll scroll) {
    return callBlocking(() -> scrollPointsAsync(scroll, LookupCaller.WAITING));
  }

  public CompletableFuture<PointPage> scrollPointsAsync(Scroll scroll, LookupCaller caller) {
    return submit(() -> core.scrollPoints(scroll, caller));
  }

  /**
   * Passes every point to {@code consumer} exactly once, on the calling thread and in no particular
   * order. The points reflect every write that was acknowledged before the call.
   */
  public void export(Consumer<PointBatch> consumer) {
    checkCanBlock();
    new Exporter(fixCollection()).exportAllShards(consumer);
  }

  /**
   * Like {@link #export}, for the points of one ID shard and in constant memory. If it throws,
   * discard the points that it has delivered and call it again.
   *
   * @param shardIndex from 0 to below {@link ClusterSettings#shardCount}
   */
  public void exportShard(int shardIndex, Consumer<PointBatch> consumer) {
    checkCanBlock();
    new Exporter(fixCollection())
        .exportSnapshot(Objects.checkIndex(shardIndex, getSettings().shardCount()), consumer);
  }

  public ClusterStatus getStatus() {
    return callBlocking(() -> getStatusAsync());
  }

  public CompletableFuture<ClusterStatus> getStatusAsync() {
    return submitAdmin(admin -> admin.getStatus(false));
  }

  /** Returns the status without the lists of cells and ID shards. Prefer it for polling. */
  public ClusterStatus getStatusSummary() {
    return callBlocking(() -> getStatusSummaryAsync());
  }

  public CompletableFuture<ClusterStatus> getStatusSummaryAsync() {
    return submitAdmin(admin -> admin.getStatus(true));
  }

  /** Returns the addresses of the nodes that an unfinished upgrade waits for, by the cached map. */
  public List<String> findUpgradeBlockers() {
    return callBlocking(() -> submitAdmin(AdminSender::findUpgradeBlockers));
  }

  public CompletableFuture<NodeStats> getNodeStatsAsync(String address) {
    return submitAdmin(admin -> admin.getNodeStats(address));
  }

  /**
   * Makes a node remove deleted vectors and payloads from its files, and returns its progress.
   * Repeat the call with the same {@code purgeId} until it is done.
   */
  public PurgeReply purgeNode(String address, long purgeId) {
    return purgeNode(
        address, purgeId, /* allowsTransfers= */ false, /* keepsDamagedFiles= */ false);
  }

  /** Like the other form. {@link AdminMessage.PurgeRequest} describes the parameters. */
  public PurgeReply purgeNode(
      String address, long purgeId, boolean allowsTransfers, boolean keepsDamagedFiles) {
    return callBlocking(
        () ->
            submitAdmin(
                admin -> admin.purgeNode(address, purgeId, allowsTransfers, keepsDamagedFiles)));
  }

  /**
   * Returns, by collection, the vectors of which a center of the routing tree is known to be a
   * copy. No purge erases those centers.
   */
  public Map<String, List<float[]>> findCopiedVectors() {
    return callBlocking(() -> submitAdmin(AdminSender::findCopiedVectors));
  }

  /** Starts or cancels moving all replicas off a node. {@link #getStatus} shows the progress. */
  public void setDraining(String address, boolean isDraining) {
    this.<@Nullable Void>callBlocking(
        () -> submitAdmin(admin -> admin.setDraining(address, isDraining)));
  }

  /**
   * Plans, and unless {@code options} forbid it carries out, the repair of unavailable groups.
   * Returns the final report, whose state may be {@code FAILED}.
   *
   * @param onProgress receives every report, on the I/O thread
   */
  public RecoveryReport recover(RecoveryOptions options, Consumer<RecoveryReport> onProgress) {
    return callBlocking(() -> submitAdmin(admin -> admin.recover(options, onProgress)));
  }

  /** Runs a step of {@code coppice backup} on the I/O thread, and waits for its result. */
  public <T> T callBackupSender(Function<BackupSender, CompletableFuture<T>> start) {
    return callCore(current -> start.apply(current.createBackupSender()));
  }

  public ClientStats getStats() {
    return callBlocking(() -> submit(() -> CompletableFuture.completedFuture(core.getStats())));
  }

  /** Closes the connections. Unfinished requests fail with an unknown outcome. */
  @Override
  public void close() {
    isClosed.set(true);
    transport.close();
    if (ownsEventLoop) {
      eventLoop.close();
    }
    pendingRequests.failAll("the client was closed before the request completed");
  }

  private void refreshMapUntilClosed() {
    if (!isClosed.get()) {
      eventLoop.schedule(AdminSender.REFRESH_INTERVAL_PER_NODE_NANOS, this::refreshMapUntilClosed);
      core.getAdmin().refreshMapIfDue();
    }
  }

  long[] getShardRecoveryVersions() {
    return callBlocking(
        () -> submit(() -> CompletableFuture.completedFuture(core.getShardRecoveryVersions())));
  }

  <T extends @Nullable Object> CompletableFuture<T> submitAdmin(
      Function<AdminSender, CompletableFuture<T>> start) {
    return submit(() -> start.apply(core.getAdmin()));
  }

  /** Runs {@code start} on the I/O thread, and waits for its result. */
  <T extends @Nullable Object> T callCore(Function<ClientCore, CompletableFuture<T>> start) {
    return callBlocking(() -> submitCore(start));
  }

  <T extends @Nullable Object> CompletableFuture<T> submitCore(
      Function<ClientCore, CompletableFuture<T>> start) {
    return submit(() -> start.apply(core));
  }

  private <T extends @Nullable Object> T callBlocking(Supplier<CompletableFuture<T>> start) {
    checkCanBlock();
    return await(start.get());
  }

  /** The I/O thread would wait for itself, and no request of the client would ever end. */
  void checkCanBlock() {
    if (eventLoop.isOwnerThread()) {
      throw new IllegalStateException(
          "a blocking method was called on the client's I/O thread; in a callback, use the Async"
              + " method or another executor");
    }
  }

  /** Waits for {@code future} and rethrows its failure unwrapped. */
  static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> submit(
      Supplier<CompletableFuture<T>> start) {
    return submit(new CompletableFuture<T>(), null, start);
  }

  private <T extends @Nullable Object> CompletableFuture<T> submit(
      CompletableFuture<T> result,
      long @Nullable [] writtenIds,
      Supplier<CompletableFuture<T>> start) {
    pendingRequests.add(result, writtenIds);
    if (isClosed.get()) {
      pendingRequests.remove(result);
      throw new ClientClosedException();
    }
    // Unlike whenComplete, handle creates no second exception for its own future.
    BiFunction<@Nullable T, @Nullable Throwable, Boolean> complete =
        (value, failure) -> {
          pendingRequests.remove(result);
          return failure == null
              ? result.complete(value)
              : result.completeExceptionally(CoppiceException.unwrapFailure(failure));
        };
    eventLoop.execute(
        () -> {
          try {
            var _ = start.get().handle(complete);
          } catch (RuntimeException e) {
            var _ = complete.apply(null, e);
          }
        });
    return result;
  }
}
