package dev.coppice.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.client.backup.BackupSender;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CatalogSender;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.collection.CollectionRouter;
import dev.coppice.client.collection.Cosine;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.client.ingest.ImportSession;
import dev.coppice.client.lookup.LookupCaller;
import dev.coppice.client.lookup.Scroll;
import dev.coppice.client.lookup.ShardLookups;
import dev.coppice.client.rpc.Replies;
import dev.coppice.client.rpc.SeedConnector;
import dev.coppice.client.search.BoundQuery;
import dev.coppice.client.search.QueryPoint;
import dev.coppice.client.search.SearchSender;
import dev.coppice.client.write.OverlappingWrites;
import dev.coppice.client.write.TokenPrefetch;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteFuture;
import dev.coppice.payload.Condition;
import dev.coppice.payload.Filter;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.Projection;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReadTarget;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.status.RecoveryReport;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routing client's logic. Every method runs on the scheduler's thread and completes its future
 * there. An invalid argument throws a {@link CoppiceException}.
 */
public final class ClientCore {
  /** Beyond this many names, their clients are dropped, with their windows and cost estimates. */
  private static final int MAX_CACHED_NAME_COUNT = 4096;

  /** A declaration reads every payload, which can take longer than a search or a write may. */
  private static final long MIN_CHANGE_TIMEOUT_NANOS =
      MILLISECONDS.toNanos(Limits.MAX_TIMEOUT_MILLIS) / 2;

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final SearchSender searchSender;
  private final WriteSender writeSender;
  private final WriteRouter writeRouter;
  private final TokenPrefetch tokenPrefetch = new TokenPrefetch();
  private final AdminSender adminSender;
  private final Duration timeout;

  private final CollectionRouter router;
  private final Shared shared;

  /** What the clients of all collections have in common. */
  private record Shared(
      Rpc rpc,
      ClusterMap map,
      MapSynchronizer synchronizer,
      GroupCaller caller,
      CatalogSender catalog,
      OverlappingWrites overlaps,
      FailureReporter failures,
      Duration timeout,
      Map<String, ClientCore> coresByName) {}

  private ClientCore(Shared shared, String name, @Nullable CollectionRecord fixedRecord) {
    this.shared = shared;
    scheduler = shared.rpc().getScheduler();
    map = shared.map();
    timeout = shared.timeout();
    synchronizer = shared.synchronizer();
    caller = shared.caller();
    router = new CollectionRouter(scheduler, map, shared.catalog(), name, fixedRecord);
    searchSender = new SearchSender(scheduler, map, synchronizer, caller);
    writeSender = new WriteSender(scheduler, caller, shared.overlaps());
    writeRouter = new WriteRouter(scheduler, router, timeout);
    adminSender =
        new AdminSender(shared.rpc(), map, synchronizer, caller, router, timeout.toNanos());
  }

  private static ClientCore createDefault(
      Rpc rpc, ClusterMap map, List<String> seeds, Duration timeout) {
    var synchronizer = new MapSynchronizer(rpc, map, seeds);
    synchronizer.followDescendantHistories();
    var caller = new GroupCaller(rpc, map, synchronizer);
    caller.setRelayWrapper(WriteRequest.class, RelayedWrite::new);
    var catalog = new CatalogSender(rpc, map, synchronizer, caller);
    var shared =
        new Shared(
            rpc,
            map,
            synchronizer,
            caller,
            catalog,
            new OverlappingWrites(),
            new FailureReporter(rpc, synchronizer),
            timeout,
            new ConcurrentHashMap<>());
    CollectionRecord record = map.getCollections().getRecord(CollectionSpec.DEFAULT_ID);
    var core = new ClientCore(shared, record.name(), record);
    shared.coresByName().put(record.name(), core);
    return core;
  }

  /** Fetches the cluster map from one of {@code seeds}. */
  public static CompletableFuture<ClientCore> connect(
      Scheduler scheduler, Transport transport, List<String> seeds, Duration timeout) {
    return connect(scheduler, transport, seeds, timeout, 0);
  }

  static CompletableFuture<ClientCore> connect(
      Scheduler scheduler,
      Transport transport,
      List<String> seeds,
      Duration timeout,
      long clusterId) {
    var rpc = new Rpc(scheduler, transport, null);
    return new SeedConnector(rpc, seeds, timeout.toNanos(), clusterId)
        .fetchMap()
        .thenApply(map -> createDefault(rpc, checkRelease(map, seeds), seeds, timeout));
  }

  private static ClusterMap checkRelease(ClusterMap map, List<String> seeds) {
    // A node's own record is current, even if those of the others are from before an upgrade.
    if (!map.getNodes().isEmpty()
        && map.getEnabledFeatureLevel() < FeatureLevel.MIN_SUPPORTED
        && map.getNodes().stream()
            .allMatch(node -> node.featureLevel() <= FeatureLevel.MIN_SUPPORTED)) {
      throw new CoppiceException(
          ErrorCode.INVALID_ARGUMENT,
          "the nodes of seeds=%s run a release before 0.7.0, or the upgrade to 0.7.0 still waits for a node; use their release's client, or %s"
              .formatted(seeds, FeatureLevel.UPGRADE_ADVICE));
    }
    return map;
  }

  public ClusterSettings getSettings() {
    return map.getSettings();
  }

  /** Returns the client of the collection or alias {@code name}. Thread-safe. */
  public ClientCore getCollection(String name) {
    ClientCore core = shared.coresByName().get(name);
    if (core != null) {
      return core;
    }
    CatalogOperation.checkName(name);
    if (shared.coresByName().size() >= MAX_CACHED_NAME_COUNT) {
      shared.coresByName().values().removeIf(each -> !each.router.isFixed());
    }
    return shared.coresByName().computeIfAbsent(name, _ -> new ClientCore(shared, name, null));
  }

  /** Yields a client that stays with the collection that the name stands for now. */
  public CompletableFuture<ClientCore> fixCollection() {
    return router.isFixed()
        ? completedFuture(this)
        : confirmRecord().thenApply(record -> new ClientCore(shared, record.name(), record));
  }

  /** Thread-safe, as are the methods of the router that say so. */
  CollectionRouter getRouter() {
    return router;
  }

  /** Yields the cached record of the collection, and fetches one only if there is none. */
  CompletableFuture<CollectionRecord> findRecord() {
    return router.route(createDeadline(), route -> completedFuture(route.record()));
  }

  /** The same after the map has merged {@code records}. */
  public CompletableFuture<CollectionRecord> learnRecords(List<CollectionRecord> records) {
    map.learnFacts(List.copyOf(records));
    return findRecord();
  }

  /** See {@link CollectionRouter#getLastBinding}. Thread-safe. */
  public NameBinding getLastBinding() {
    return router.getLastBinding();
  }

  /** Yields the cached record once the map has all facts up to {@code version}. */
  public CompletableFuture<CollectionRecord> learnMapVersion(long version) {
    return shared
        .catalog()
        .awaitMapVersion(version, createDeadline())
        .thenCompose(_ -> findRecord());
  }

  /** See {@link CollectionRouter#listFormerTargets}. */
  public CompletableFuture<List<CollectionRecord>> listFormerTargets() {
    return router.listFormerTargets(createDeadline());
  }

  CompletableFuture<CollectionRecord> confirmRecord() {
    return router.confirmRecord(createDeadline());
  }

  public CompletableFuture<@Nullable Void> changeCatalog(CatalogOperation operation) {
    return changeCatalog(operation, CatalogCaller.WAITING);
  }

  /** Thread-safe. */
  CatalogCaller createCatalogCaller(BooleanSupplier isWaiting) {
    return shared.catalog().createCaller(isWaiting);
  }

  public CompletableFuture<@Nullable Void> changeCatalog(
      CatalogOperation operation, CatalogCaller caller) {
    return router.changeCatalog(
        operation,
        caller,
        scheduler.nanoTime() + Math.max(timeout.toNanos(), MIN_CHANGE_TIMEOUT_NANOS));
  }

  public CompletableFuture<List<CollectionInfo>> listCollections() {
    return shared.catalog().listCollections(createDeadline());
  }

  public CompletableFuture<CollectionInfo> describeCollection() {
    return router.describeCollection(createDeadline());
  }

  long getClusterId() {
    return map.getClusterId();
  }

  public ClientStats getStats() {
    return new ClientStats(
        map.getVersion(),
        map.getCollections().countTreeNodes(),
        synchronizer.getSyncCount(),
        synchronizer.getSyncedFactCount(),
        caller.getHedgeCount());
  }

  long[] getShardRecoveryVersions() {
    return writeSender.getRecoveryVersions();
  }

  /** Returns the caller of an asynchronous write, with the tokens until now. Thread-safe. */
  public WriteFuture createWriteFuture(Executor ioThread) {
    return new WriteFuture(writeSender.getLatestTokens(), ioThread);
  }

  /** Thread-safe. */
  TokenPrefetch getTokenPrefetch() {
    return tokenPrefetch;
  }

  /**
   * Asks the ID shards of the collection for their tokens, and yields its record. {@code onToken}
   * runs for each one.
   */
  public CompletableFuture<CollectionRecord> fetchTokens(Runnable onToken) {
    long deadlineNanos = createDeadline();
    return findRecord()
        .thenCompose(
            record ->
                writeSender
                    .fetchTokens(record.spec(), deadlineNanos, onToken)
                    .thenApply(_ -> record));
  }

  /** The client's collection must be {@linkplain #fixCollection fixed}. */
  public ImportSession createImportSession(ImportOptions options) {
    return new ImportSession(
        shared.rpc(),
        map,
        synchronizer,
        caller,
        requireNonNull(router.getLastRecord()).spec(),
        options,
        timeout.toNanos());
  }

  /**
   * Yields false if the collection is known to have a point. An import that is filling it also
   * fails the count, and the caller of this method then meets that import.
   */
  public CompletableFuture<Boolean> checkMayBeEmpty() {
    return countPoints(null, LookupCaller.WAITING)
        .handle(
            (count, failure) ->
                failure == null
                    ? count == 0
                    : map.getCollections()
                        .getRecord(requireNonNull(router.getLastRecord()).getId())
                        .getImport()
                        .isRunning());
  }

  public BackupSender createBackupSender() {
    return new BackupSender(
        scheduler, map, synchronizer, caller, shared.catalog(), timeout.toNanos());
  }

  AdminSender getAdmin() {
    return adminSender;
  }

  /** See {@link CoppiceClient#recover}. */
  public CompletableFuture<RecoveryReport> recoverGroups(
      RecoveryOptions options, Consumer<RecoveryReport> onProgress) {
    return adminSender.recover(options, onProgress);
  }

  public CompletableFuture<SearchResult> search(Query query) {
    long startNanos = scheduler.nanoTime();
    return shared
        .failures()
        .observeRequest(
            router.route(
                computeDeadline(startNanos, query.timeout()),
                route -> {
                  BoundQuery bound = BoundQuery.create(query, route);
                  CompletableFuture<SearchResult> search = startSearch(route, bound, startNanos);
                  return route.isCosine() ? search.thenApply(bound::convertResult) : search;
                }));
  }

  public CompletableFuture<SearchResult> searchById(
      long id, @Nullable Duration getTimeout, Function<float[], Query> createQuery) {
    long startNanos = scheduler.nanoTime();
    long deadlineNanos = computeDeadline(startNanos, getTimeout);
    return shared
        .failures()
        .observeRequest(
            router.route(
                deadlineNanos,
                route -> startSearchById(route, id, createQuery, startNanos, deadlineNanos)));
  }

  private CompletableFuture<SearchResult> startSearchById(
      CollectionRoute route,
      long id,
      Function<float[], Query> createQuery,
      long startNanos,
      long deadlineNanos) {
    return fetchPoint(route, id, deadlineNanos)
        .thenCompose(
            point -> {
              if (point.ids().length == 0) {
                throw new CoppiceException(
                    ErrorCode.NOT_FOUND, "no point has id=" + Long.toUnsignedString(id));
              }
              float[] pointVector = point.vectors();
              Query query = createQuery.apply(pointVector.clone());
              // Routing again confirms the fields, and notices a switch since the get.
              return router.route(
                  computeDeadline(startNanos, query.timeout()),
                  current -> {
                    if (current.getSpec().id() != route.getSpec().id()) {
                      return failedFuture(
                          Replies.toError(new CollectionChanged(route.record())).toException());
                    }
                    BoundQuery bound = BoundQuery.create(query, current);
                    return startSearch(current, bound, startNanos)
                        .thenApply(
                            result ->
                                bound.convertResult(
                                    Arrays.equals(query.vector(), pointVector)
                                        ? QueryPoint.includeInResult(
                                            id, point.getPayload(0), bound, result)
                                        : result));
                  });
            });
  }

  private CompletableFuture<SearchResult> startSearch(
      CollectionRoute route, BoundQuery query, long startNanos) {
    return searchSender.search(route, query, computeDeadline(startNanos, query.query().timeout()));
  }

  Duration getTimeout() {
    return timeout;
  }

  private long computeDeadline(long startNanos, @Nullable Duration requestTimeout) {
    Duration effectiveTimeout = Objects.requireNonNullElse(requestTimeout, timeout);
    Limits.checkTimeout(effectiveTimeout.toMillis());
    return startNanos + effectiveTimeout.toNanos();
  }

  public CompletableFuture<@Nullable Void> upsert(
      long[] ids, float[] vectors, @Nullable WriteIdentity identity) {
    return upsert(ids, vectors, identity, WriteCaller.WAITING);
  }

  public CompletableFuture<@Nullable Void> upsert(
      long[] ids, float[] vectors, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    return upsert(new PointBatch(ids, vectors), identity, writeCaller);
  }

  /** The payloads must be normalized. */
  public CompletableFuture<@Nullable Void> upsert(
      PointBatch points, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    return upsert(
        PreparedWrite.createUnchecked(points, identity, writeCaller), identity, writeCaller);
  }

  /** Prepares a write whose rows are all refused if one payload has a wrong type. Thread-safe. */
  public PreparedWrite prepareWrite(
      PointBatch points, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    return PreparedWrite.create(points, identity, writeCaller, router.getLastRecord());
  }

  public CompletableFuture<@Nullable Void> upsert(
      PreparedWrite write, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    return routeWrite(
        write,
        identity,
        writeCaller,
        (route, writeRoute, points, deadlineNanos) -> {
          CollectionSpec spec = route.getSpec();
          Limits.checkPayloadSizes(points.ids(), points.vectors(), points.payloads());
          Limits.checkPoints(points.ids(), points.vectors(), spec.dimension());
          PointBatch stored =
              route.isCosine()
                  ? new PointBatch(
                      points.ids(),
                      Cosine.normalizePoints(points.ids(), points.vectors(), spec.dimension()),
                      points.payloads())
                  : points;
          return writeSender.write(
              spec, writeRoute, stored, null, identity, writeCaller, deadlineNanos);
        });
  }

  /**
   * Merges normalized payloads into those of distinct ids, and adds absent ones to {@code
   * missingIds}.
   */
  public CompletableFuture<@Nullable Void> updatePayloads(
      PointBatch updates,
      @Nullable WriteIdentity identity,
      WriteCaller writeCaller,
      LongSet missingIds) {
    Limits.checkUpdate(updates.ids(), updates.vectors(), updates.payloads());
    return updatePayloads(
        PreparedWrite.createUnchecked(updates, identity, writeCaller),
        identity,
        writeCaller,
        missingIds);
  }

  CompletableFuture<@Nullable Void> updatePayloads(
      PreparedWrite write,
      @Nullable WriteIdentity identity,
      WriteCaller writeCaller,
      LongSet missingIds) {
    return routeWrite(
        write,
        identity,
        writeCaller,
        (route, writeRoute, updates, deadlineNanos) -> {
          Limits.checkPointCount(updates.ids().length);
          Limits.checkPayloadSizes(updates.ids(), updates.vectors(), updates.payloads());
          // An earlier attempt, in a collection that was then deleted, may have added these.
          Arrays.stream(updates.ids()).forEach(missingIds::remove);
          return writeSender.write(
              route.getSpec(),
              writeRoute,
              updates,
              new WriteSender.Conditional(null, missingIds),
              identity,
              writeCaller,
              deadlineNanos);
        });
  }

  public CompletableFuture<@Nullable Void> delete(long[] ids, @Nullable WriteIdentity identity) {
    return delete(ids, identity, WriteCaller.WAITING);
  }

  public CompletableFuture<@Nullable Void> delete(
      long[] ids, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    return delete(
        PreparedWrite.createUnchecked(PointBatch.createDelete(ids), identity, writeCaller),
        identity,
        writeCaller);
  }

  CompletableFuture<@Nullable Void> delete(
      PreparedWrite write, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    return routeWrite(
        write,
        identity,
        writeCaller,
        (route, writeRoute, points, deadlineNanos) -> {
          Limits.checkPointCount(points.ids().length);
          return writeSender.write(
              route.getSpec(), writeRoute, points, null, identity, writeCaller, deadlineNanos);
        });
  }

  /** A write keeps its position among this client's writes in each of its requests. */
  private CompletableFuture<@Nullable Void> routeWrite(
      PreparedWrite write,
      @Nullable WriteIdentity identity,
      WriteCaller writeCaller,
      WriteRouter.RequestSender sender) {
    if (identity != null
        && FirstAttempt.isDatingClient(identity.clientId())
        && !writeCaller.allowsDatingPrefix()) {
      throw Limits.createInvalidArgument(
          "clientId=%s starts with %s, which is only for HTTP callers that name their first token"
              .formatted(identity.clientId(), FirstAttempt.DATING_CLIENT_PREFIX));
    }
    Supplier<CompletableFuture<@Nullable Void>> start =
        () -> writeRouter.routeWrite(write, identity, writeCaller, sender);
    boolean hasOneRequest =
        router.isFixed() && write.dividedRows() == null && !write.checksFields();
    return shared
        .failures()
        .<@Nullable Void>observeRequest(
            hasOneRequest
                ? start.get()
                : runDividedWrite(write.points().ids(), writeCaller, start));
  }

  /** Runs {@code sendParts}, whose writes for {@code writeCaller} all count as starting now. */
  public CompletableFuture<@Nullable Void> runDividedWrite(
      long[] ids, WriteCaller writeCaller, Supplier<CompletableFuture<@Nullable Void>> sendParts) {
    return writeSender.runDividedWrite(ids, writeCaller, sendParts);
  }

  /**
   * See {@link CoppiceClient#delete(Filter)}. {@code onDeleted} receives the count of each step.
   */
  public CompletableFuture<Long> delete(
      Filter filter, WriteCaller writeCaller, LongConsumer onDeleted) {
    Limits.checkDeleteFilter(filter);
    LookupCaller lookupCaller =
        new LookupCaller() {
          @Override
          public boolean isAbandoned() {
            return writeCaller.isAbandoned();
          }
        };
    return router.route(
        createDeadline(),
        route -> {
          writeRouter.checkTarget(route, writeCaller.getTarget());
          return new FilteredDelete(
                  current -> createLookups(current, lookupCaller),
                  Limits.bindFilter(filter, route.getFields()),
                  (current, points, conditional) ->
                      writeSender.write(
                          current, points, conditional, null, writeCaller, createDeadline()),
                  onDeleted)
              .start(route, router::isFenced)
              .exceptionallyCompose(
                  failure -> failedFuture(router.dropDeletedEffects(route, failure)));
        });
  }

  public CompletableFuture<Optional<float[]>> get(long id) {
    return getPoint(id)
        .thenApply(
            points -> points.ids().length == 0 ? Optional.empty() : Optional.of(points.vectors()));
  }

  /** Yields one point or none. */
  public CompletableFuture<PointBatch> getPoint(long id) {
    long deadlineNanos = createDeadline();
    return router.route(deadlineNanos, route -> fetchPoint(route, id, deadlineNanos));
  }

  private CompletableFuture<PointBatch> fetchPoint(
      CollectionRoute route, long id, long deadlineNanos) {
    var future = new CompletableFuture<PointBatch>();
    long groupId = Ids.getShardGroupId(route.getSpec().findShardIndex(id));
    caller.callReplica(
        groupId,
        /* costClass= */ 0,
        ReadTarget.REPLICA,
        (_, _, _, _) -> route.wrap(new GetRequest(id)),
        deadlineNanos,
        outcome ->
            Replies.complete(
                future,
                outcome.reply(),
                GetReply.class,
                reply ->
                    reply.vector() == null
                        ? new PointBatch(new long[0], new float[0])
                        : new PointBatch(
                            new long[] {id}, reply.vector(), List.of(reply.payload()))));
    return future;
  }

  public CompletableFuture<PointBatch> getPoints(
      long[] ids, Projection projection, LookupCaller lookupCaller) {
    return router
        .route(
            createDeadline(),
            route -> {
              lookupCaller.recordCollection(route.record());
              return createLookups(route, lookupCaller).getPoints(ids, projection);
            })
        .thenApply(PointBatch::create);
  }

  public CompletableFuture<Long> countPoints(@Nullable Filter filter, LookupCaller lookupCaller) {
    return router.route(
        createDeadline(),
        route -> createLookups(route, lookupCaller).countPoints(bindFilter(filter, route)));
  }

  public CompletableFuture<PointPage> scrollPoints(Scroll scroll, LookupCaller lookupCaller) {
    return router.route(
        createDeadline(),
        route -> {
          int collectionId = route.getSpec().id();
          return createLookups(route, lookupCaller)
              .scrollPoints(
                  bindFilter(scroll.filter(), route),
                  scroll.findFirstId(collectionId),
                  scroll.limit(),
                  scroll.projection())
              .thenApply(
                  page ->
                      new PointPage(
                          PointBatch.create(page.points()),
                          page.hasMore()
                              ? Scroll.formatCursor(collectionId, page.nextId())
                              : null));
        });
  }

  private static @Nullable Condition bindFilter(@Nullable Filter filter, CollectionRoute route) {
    return filter == null ? null : Limits.bindFilter(filter, route.getFields());
  }

  private ShardLookups createLookups(CollectionRoute route, LookupCaller lookupCaller) {
    return new ShardLookups(scheduler, caller, route, timeout, lookupCaller);
  }

  private long createDeadline() {
    return scheduler.nanoTime() + timeout.toNanos();
  }
}
