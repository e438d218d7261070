package dev.coppice.client;

import dev.coppice.client.rpc.Replies;
import dev.coppice.client.rpc.SeedConnector;
import dev.coppice.client.write.LatestTokens;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.GetReply;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routing client's logic. Every method runs on the scheduler's thread and completes its future
 * there. An invalid argument throws a {@link CoppiceException}.
 */
public final class ClientCore {
  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final SearchSender searchSender;
  private final WriteSender writeSender;
  private final AdminSender adminSender;
  private final Duration timeout;

  private ClientCore(Rpc rpc, ClusterMap map, List<String> seeds, Duration timeout) {
    this.scheduler = rpc.getScheduler();
    this.map = map;
    this.timeout = timeout;
    synchronizer = new MapSynchronizer(rpc, map, seeds);
    synchronizer.followDescendantHistories();
    caller = new GroupCaller(rpc, map, synchronizer);
    searchSender = new SearchSender(scheduler, map, synchronizer, caller);
    writeSender = new WriteSender(scheduler, map.getSettings().getDefaultCollection(), caller);
    adminSender = new AdminSender(rpc, map, synchronizer, caller, timeout.toNanos());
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
        .thenApply(map -> new ClientCore(rpc, checkRelease(map, seeds), seeds, timeout));
  }

  private static ClusterMap checkRelease(ClusterMap map, List<String> seeds) {
    // A node's own record is current, even if those of the others are from before an upgrade.
    if (!map.getNodes().isEmpty()
        && map.getNodes().stream()
            .allMatch(node -> node.featureLevel() < FeatureLevel.MIN_SUPPORTED)) {
      throw new CoppiceException(
          ErrorCode.INVALID_ARGUMENT,
          "the nodes of seeds=%s run a release before 0.6.0; use their release's client, or %s"
              .formatted(seeds, FeatureLevel.UPGRADE_ADVICE));
    }
    return map;
  }

  public ClusterSettings getSettings() {
    return map.getSettings();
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

  /** Thread-safe. */
  LatestTokens getLatestTokens() {
    return writeSender.getLatestTokens();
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
    return startSearch(bindQuery(query), scheduler.nanoTime());
  }

  public CompletableFuture<SearchResult> searchById(
      long id, @Nullable Duration getTimeout, Function<float[], Query> createQuery) {
    long startNanos = scheduler.nanoTime();
    return fetchVector(id, computeDeadline(startNanos, getTimeout))
        .thenCompose(
            vector -> {
              float[] pointVector =
                  vector.orElseThrow(
                      () ->
                          new CoppiceException(
                              ErrorCode.NOT_FOUND, "no point has id=" + Long.toUnsignedString(id)));
              BoundQuery query = bindQuery(createQuery.apply(pointVector.clone()));
              CompletableFuture<SearchResult> search = startSearch(query, startNanos);
              return Arrays.equals(query.query().vector(), pointVector)
                  ? search.thenApply(
                      result -> QueryPoint.includeInResult(id, Payloads.NONE, query, result))
                  : search;
            });
  }

  private BoundQuery bindQuery(Query query) {
    Limits.checkSearch(query.vector(), query.k(), getSettings().dimension());
    Limits.checkMaxDistance(query.maxDistance());
    CollectionRecord collection = map.getCollections().getRecord(CollectionSpec.DEFAULT_ID);
    return BoundQuery.create(query, collection.spec().id(), collection.fields().declared());
  }

  private CompletableFuture<SearchResult> startSearch(BoundQuery query, long startNanos) {
    return searchSender.search(query, computeDeadline(startNanos, query.query().timeout()));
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
    Limits.checkPoints(points.ids(), points.vectors(), getSettings().dimension());
    Limits.checkPayloadSizes(points.ids(), points.vectors(), points.payloads());
    return writeSender.write(points, null, identity, writeCaller, createDeadline());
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
    Limits.checkPointCount(updates.ids().length);
    Limits.checkPayloadSizes(updates.ids(), updates.vectors(), updates.payloads());
    if (updates.vectors().length > 0 || updates.payloads().size() != updates.ids().length) {
      throw Limits.createInvalidArgument(
          "a payload update needs one payload per id, and no vectors");
    }
    return writeSender.write(
        updates,
        new WriteSender.Conditional(null, missingIds),
        identity,
        writeCaller,
        createDeadline());
  }

  public CompletableFuture<@Nullable Void> delete(long[] ids, @Nullable WriteIdentity identity) {
    return delete(ids, identity, WriteCaller.WAITING);
  }

  public CompletableFuture<@Nullable Void> delete(
      long[] ids, @Nullable WriteIdentity identity, WriteCaller writeCaller) {
    Limits.checkPointCount(ids.length);
    return writeSender.write(
        PointBatch.createDelete(ids), null, identity, writeCaller, createDeadline());
  }

  /** Runs {@code sendParts}, whose writes for {@code writeCaller} all count as starting now. */
  public CompletableFuture<@Nullable Void> runDividedWrite(
      long[] ids, WriteCaller writeCaller, Supplier<CompletableFuture<@Nullable Void>> sendParts) {
    return writeSender.runDividedWrite(ids, writeCaller, sendParts);
  }

  public CompletableFuture<Optional<float[]>> get(long id) {
    return fetchVector(id, createDeadline());
  }

  private CompletableFuture<Optional<float[]>> fetchVector(long id, long deadlineNanos) {
    var future = new CompletableFuture<Optional<float[]>>();
    long groupId = Ids.getShardGroupId(Ids.findShardIndex(id, getSettings().shardCount()));
    caller.callReplica(
        groupId,
        /* costClass= */ 0,
        ReadTarget.REPLICA,
        (_, _, _, _) -> new GetRequest(id),
        deadlineNanos,
        outcome ->
            Replies.complete(
                future,
                outcome.reply(),
                GetReply.class,
                reply -> Optional.ofNullable(reply.vector())));
    return future;
  }

  private long createDeadline() {
    return scheduler.nanoTime() + timeout.toNanos();
  }
}
