package dev.coppice.simulation;

import dev.coppice.client.ClientCore;
import dev.coppice.client.PointBatch;
import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.write.order.HttpTokenIssuer;
import dev.coppice.simulation.ManualCluster.Server;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The write path of a node's HTTP gateway without HTTP: the node's real issuer, and a client. */
final class SimulatedGateway {
  private static final int MAX_REDIRECT_COUNT = 3;

  final ClientCore client;

  private final ManualCluster cluster;
  private final Server server;

  private record Caller(
      HttpTokenIssuer issuer,
      Map<Integer, WriteToken> tokens,
      long turnKey,
      FirstAttempt firstAttempt)
      implements WriteCaller {
    @Override
    public FirstAttempt getFirstAttempt() {
      return firstAttempt;
    }

    @Override
    public WriteToken getFinalToken(int shardIndex) {
      return tokens.get(shardIndex);
    }

    @Override
    public void recordToken(int shardIndex, WriteToken token) {
      issuer.recordShardToken(shardIndex, token);
    }

    @Override
    public long getTurnKey() {
      return turnKey;
    }
  }

  SimulatedGateway(ManualCluster cluster, Server server) {
    this.cluster = cluster;
    this.server = server;
    client = cluster.connect(List.of(server.address));
  }

  /** Returns the token in the header of any response. */
  HttpToken getToken() {
    return getIssuer().issueToken();
  }

  /** Returns the token of a redirect. */
  CompletableFuture<HttpToken> issueFreshToken(long... ids) {
    return callNode(
            () ->
                getIssuer()
                    .refreshShardTokens(
                        getCollection(), HttpTokenIssuer.findShardIndexes(getCollection(), ids)))
        .thenApply(_ -> getToken());
  }

  /** Upserts the points, or deletes the ids if {@code vectors} is empty. */
  CompletableFuture<Void> write(
      long[] ids,
      float[] vectors,
      HttpToken token,
      @Nullable WriteIdentity identity,
      long turnKey) {
    return write(ids, vectors, token, identity, turnKey, getDate());
  }

  FirstAttempt getDate() {
    return getIssuer().issueDate();
  }

  CompletableFuture<Void> write(
      long[] ids,
      float[] vectors,
      HttpToken token,
      @Nullable WriteIdentity identity,
      long turnKey,
      FirstAttempt firstAttempt) {
    return resolveCaller(ids, token, turnKey, firstAttempt)
        .thenCompose(
            caller ->
                vectors.length == 0
                    ? client.delete(ids, identity, caller)
                    : client.upsert(ids, vectors, identity, caller));
  }

  CompletableFuture<Void> updatePayloads(
      PointBatch updates, HttpToken token, WriteIdentity identity, FirstAttempt firstAttempt) {
    return resolveCaller(updates.ids(), token, 0, firstAttempt)
        .thenCompose(
            caller -> client.updatePayloads(updates, identity, caller, new LongOpenHashSet()));
  }

  private CompletableFuture<Caller> resolveCaller(
      long[] ids, HttpToken token, long turnKey, FirstAttempt firstAttempt) {
    return callNode(
            () ->
                getIssuer()
                    .resolveToken(
                        token,
                        CollectionSpec.DEFAULT_NAME,
                        getCollection(),
                        HttpTokenIssuer.findShardIndexes(getCollection(), ids)))
        .thenApply(
            tokens -> {
              if (tokens.tokensByShard() == null) {
                throw new WriteException(
                    ErrorCode.UNAVAILABLE, "unknown token", ids, new long[0], /* isStale= */ true);
              }
              return new Caller(getIssuer(), tokens.tokensByShard(), turnKey, firstAttempt);
            });
  }

  CompletableFuture<Void> write(long[] ids, float[] vectors, HttpToken token) {
    return write(ids, vectors, token, null, 0);
  }

  /** Writes as {@code curl -L} does, and returns the number of redirects that it has followed. */
  CompletableFuture<Integer> writeWithRedirects(long[] ids, float[] vectors) {
    long turnKey = cluster.events.getRandom().nextLong();
    return issueFreshToken(ids)
        .thenCompose(token -> followRedirect(ids, vectors, token, turnKey, 1));
  }

  private CompletableFuture<Integer> followRedirect(
      long[] ids, float[] vectors, HttpToken token, long turnKey, int redirectCount) {
    return write(ids, vectors, token, null, turnKey)
        .thenApply(_ -> redirectCount)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof WriteException refusal
                        && refusal.isStale()
                        && refusal.getRefusedIds().length == ids.length
                        && redirectCount < MAX_REDIRECT_COUNT
                    ? followRedirect(ids, vectors, getToken(), turnKey, redirectCount + 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private CollectionSpec getCollection() {
    return client.getSettings().getDefaultCollection();
  }

  private HttpTokenIssuer getIssuer() {
    return server.node.getTokenIssuer();
  }

  private <T> CompletableFuture<T> callNode(Supplier<CompletableFuture<T>> start) {
    return CompletableFuture.completedFuture(start)
        .thenComposeAsync(Supplier::get, server.process)
        .thenApplyAsync(Function.identity(), cluster.clientProcess);
  }
}
