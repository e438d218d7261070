package dev.coppice.server.write.order;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.HttpToken.Resolution;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.message.TokenMessage.ShardToken;
import dev.coppice.server.message.TokenMessage.TokenLookup;
import dev.coppice.server.message.TokenMessage.TokenRefresh;
import dev.coppice.server.message.TokenMessage.TokenReply;
import dev.coppice.server.write.order.ThinnedHistory.Sample;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Issues the write tokens of the HTTP API, and resolves them into the tokens of ID shards. A caller
 * that has an HTTP token still waited when that was issued, and so also when the issuer's earlier
 * shard tokens were. Methods need the node's owner thread unless they state otherwise.
 */
public final class HttpTokenIssuer {
  /** Outlasts an election. After it, the write itself finds out whether its shard is lost. */
  private static final int REFRESH_TIMEOUT_MILLIS = 2500;

  /** A write waits for the lookup, and can be repeated with this node's token. */
  private static final long LOOKUP_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  private final long nodeId;

  private final Rpc rpc;
  private final ClusterMap map;
  private final GroupCaller caller;
  private final WriteCounter counter;
  private final ShardTokenHistory history;
  private final TokenBindings bindings;

  /** The latest token of each other node whose shard tokens are in {@link #history}. */
  private final Long2ObjectMap<HttpToken> mergedTokensByNode = new Long2ObjectOpenHashMap<>();

  /** The collections whose unknown ID shards this node has asked for their tokens. */
  private final Set<Integer> refreshedCollectionIds = ConcurrentHashMap.newKeySet();

  public HttpTokenIssuer(
      long nodeId, Rpc rpc, ClusterMap map, GroupCaller caller, RecentWrites recentWrites) {
    this.nodeId = nodeId;
    this.rpc = rpc;
    this.map = map;
    this.caller = caller;

    counter = recentWrites.getCounter();
    history = recentWrites.getShardTokens();
    bindings = new TokenBindings(counter, () -> map.getRecovery().version());
    recordAllNames();
  }

  /** Call it after each repair, which can take the directory back to an earlier version. */
  public void recordAllNames() {
    map.getCollections().streamRecords().forEach(this::recordNames);
  }

  /** Call it for each record that the node's map learns. */
  public void recordNames(CollectionRecord record) {
    record.names().forEach(each -> recordBinding(map.getCollections().getBinding(each.name())));
  }

  /** Makes later tokens stand for {@code binding}, unless a later one is known. Thread-safe. */
  public void recordBinding(NameBinding binding) {
    bindings.recordBinding(binding);
  }

  /** Sends no message. Thread-safe. */
  public HttpToken issueToken() {
    return new HttpToken(nodeId, counter.getRunId(), history.issueCounter());
  }

  /** Returns the date of a write that starts now. Thread-safe. */
  public FirstAttempt issueDate() {
    return new FirstAttempt(
        Math.max(1, rpc.getScheduler().currentTimeMillis()),
        map.getRecovery().version(),
        /* mayHaveEffect= */ false);
  }

  /**
   * Returns the highest version of the bindings for which the tokens issued so far stand. It is 0
   * while a node of release 0.7.0 may remain, which refuses tokens with one. Thread-safe.
   */
  public long getBindingVersion() {
    return map.getFeatureLevel() < FeatureLevel.VERSIONED_CATALOG ? 0 : bindings.getLatestVersion();
  }

  /** Records the token of a reply to one of the gateway's writes. Thread-safe. */
  public void recordShardToken(int shardIndex, WriteToken token) {
    history.recordReply(shardIndex, token);
  }

  /** Returns the distinct ID shards of {@code ids}. Thread-safe. */
  public static int[] findShardIndexes(CollectionSpec collection, long[] ids) {
    var shardIndexes = new IntOpenHashSet();
    Arrays.stream(ids).forEach(id -> shardIndexes.add(collection.findShardIndex(id)));
    return shardIndexes.toIntArray();
  }

  /**
   * Asks the leaders of the shards for their tokens, so that the next HTTP token covers all their
   * acknowledged writes. The future completes normally also if some do not answer.
   */
  public CompletableFuture<@Nullable Void> refreshShardTokens(
      CollectionSpec collection, int[] shardIndexes) {
    CompletableFuture<?>[] refreshes =
        Arrays.stream(shardIndexes)
            .mapToObj(this::refreshShardToken)
            .toArray(CompletableFuture<?>[]::new);
    refreshUnknownShardsOnce(collection, shardIndexes);
    return CompletableFuture.allOf(refreshes).<@Nullable Void>thenApply(_ -> null);
  }

  /**
   * Returns the tokens of at least {@code shardIndexes}, by shard. There are none if the issuer has
   * restarted or does not answer, or if the token is stale for {@code name}.
   *
   * @param name by which the caller addresses {@code collection}, or empty if that does not matter
   */
  public CompletableFuture<Resolution> resolveToken(
      HttpToken token, String name, CollectionSpec collection, int[] shardIndexes) {
    refreshUnknownShardsOnce(collection, shardIndexes);
    HttpToken merged = mergedTokensByNode.get(token.nodeId());
    long knownCounter = merged != null && merged.runId() == token.runId() ? merged.counter() : 0;
    if (token.nodeId() == nodeId) {
      return completedFuture(
          isValidForName(token, name, collection.id())
              ? new Resolution(resolveOwnToken(token, shardIndexes).orElse(null), List.of())
              : new Resolution(null, findRecords(name, collection.id())));
    }
    NodeRecord issuer = map.getNode(token.nodeId());
    if (issuer == null) {
      return completedFuture(Resolution.UNKNOWN);
    }
    var result = new CompletableFuture<Resolution>();
    rpc.call(
        issuer.address(),
        new TokenLookup(
            token.runId(), token.counter(), knownCounter, shardIndexes, name, collection.id()),
        LOOKUP_TIMEOUT_NANOS,
        reply -> {
          if (reply instanceof TokenReply tokens
              && !tokens.isStaleForName()
              && token.counter() > knownCounter) {
            mergeTokens(token, tokens);
          }
          result.complete(toResolution(reply));
        });
    return result;
  }

  /** Returns null unless {@link #resolveToken} would find the tokens at once. Thread-safe. */
  public @Nullable Resolution tryResolveLocally(
      HttpToken token, String name, CollectionSpec collection, int[] shardIndexes) {
    return token.nodeId() == nodeId
            && refreshedCollectionIds.contains(collection.id())
            && isValidForName(token, name, collection.id())
        ? new Resolution(resolveOwnToken(token, shardIndexes).orElse(null), List.of())
        : null;
  }

  public Message answerLookup(TokenLookup lookup) {
    var token = new HttpToken(nodeId, lookup.runId(), lookup.counter());
    Map<Integer, WriteToken> requested = resolveOwnToken(token, lookup.shardIndexes()).orElse(null);
    if (requested == null) {
      return new ErrorReply(ErrorCode.NOT_FOUND, "this run of the node has not issued " + token);
    }
    if (!isValidForName(token, lookup.name(), lookup.collectionId())) {
      return new TokenReply(
          List.of(), /* isStaleForName= */ true, findRecords(lookup.name(), lookup.collectionId()));
    }
    var shardIndexes = new TreeSet<>(requested.keySet());
    for (int shardIndex : history.findShardsChangedAfter(lookup.knownCounter())) {
      Sample<WriteToken> sample = history.findSample(shardIndex, token.counter());
      if (sample != null && sample.key() > lookup.knownCounter()) {
        shardIndexes.add(shardIndex);
      }
    }
    List<ShardToken> tokens =
        shardIndexes.stream()
            .map(index -> new ShardToken(index, findToken(index, token.counter())))
            .toList();
    return new TokenReply(tokens);
  }

  /** Frees the tokens of a deleted collection. */
  public void removeCollection(CollectionSpec collection) {
    collection.streamShardIndexes().forEach(history::removeShard);
    refreshedCollectionIds.remove(collection.id());
  }

  private Optional<Map<Integer, WriteToken>> resolveOwnToken(HttpToken token, int[] shardIndexes) {
    if (token.runId() != counter.getRunId() || token.counter() >= counter.nextValue()) {
      return Optional.empty();
    }
    return Optional.of(
        Arrays.stream(shardIndexes)
            .boxed()
            .collect(Collectors.toMap(index -> index, index -> findToken(index, token.counter()))));
  }

  private boolean isValidForName(HttpToken token, String name, int collectionId) {
    return name.isEmpty()
        || name.equals(CollectionSpec.DEFAULT_NAME)
        || bindings.isBoundSince(name, collectionId, token.counter());
  }

  /** Returns the records from which a gateway with an older map learns the name's target. */
  private List<CollectionRecord> findRecords(String name, int collectionId) {
    CollectionTable collections = map.getCollections();
    return Stream.of(collections.findRecord(collectionId), collections.resolveName(name))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** For a shard that this node leads, the HTTP token's own counter is the best proof. */
  private WriteToken findToken(int shardIndex, long issuedCounter) {
    Sample<WriteToken> sample = history.findSample(shardIndex, issuedCounter);
    if (sample == null) {
      return new WriteToken(
          counter.getRunId(), issuedCounter, WriteToken.UNKNOWN_START, 0, WriteOrder.NO_LOG_INDEX);
    }
    WriteToken token = sample.value();
    return token.runId() == counter.getRunId() ? token.withCounter(issuedCounter) : token;
  }

  /** This node's next token then covers the writes that the caller sent through other nodes. */
  private void mergeTokens(HttpToken token, TokenReply reply) {
    for (ShardToken received : reply.tokens()) {
      if (received.token().logIndex() != WriteOrder.NO_LOG_INDEX
          && !isDeletedShard(received.shardIndex())) {
        history.mergeToken(received.shardIndex(), received.token());
      }
    }
    mergedTokensByNode.put(token.nodeId(), token);
  }

  /** A reply can arrive after {@link #removeCollection}. */
  private boolean isDeletedShard(int shardIndex) {
    return map.getCollections().isDeleted(Ids.getCollectionId(Ids.getShardGroupId(shardIndex)));
  }

  private static Resolution toResolution(Message reply) {
    if (!(reply instanceof TokenReply tokens)) {
      return Resolution.UNKNOWN;
    }
    return new Resolution(
        tokens.isStaleForName()
            ? null
            : tokens.tokens().stream()
                .collect(Collectors.toMap(ShardToken::shardIndex, ShardToken::token)),
        tokens.records());
  }

  /** Otherwise a caller with a token in the header could get one 409 per shard. */
  private void refreshUnknownShardsOnce(CollectionSpec collection, int[] exceptShardIndexes) {
    if (refreshedCollectionIds.add(collection.id())) {
      var exceptions = new IntOpenHashSet(exceptShardIndexes);
      collection
          .streamShardIndexes()
          .filter(index -> !exceptions.contains(index))
          .filter(index -> history.findSample(index, Long.MAX_VALUE) == null)
          .forEach(
              index -> {
                var _ = refreshShardToken(index);
              });
    }
  }

  private CompletableFuture<@Nullable Void> refreshShardToken(int shardIndex) {
    long groupId = Ids.getShardGroupId(shardIndex);
    var result = new CompletableFuture<@Nullable Void>();
    caller.callLeader(
        groupId,
        () -> new TokenRefresh(groupId),
        rpc.getScheduler().nanoTime() + MILLISECONDS.toNanos(REFRESH_TIMEOUT_MILLIS),
        outcome -> {
          if (outcome.reply() instanceof TokenReply reply && !isDeletedShard(shardIndex)) {
            history.recordReply(shardIndex, reply.tokens().getFirst().token());
          }
          result.complete(null);
        });
    return result;
  }
}
