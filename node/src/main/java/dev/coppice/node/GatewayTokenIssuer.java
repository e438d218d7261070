package dev.coppice.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.gateway.cluster.TokenIssuer;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.HttpToken.Resolution;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.write.order.HttpTokenIssuer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes the gateway's calls to the node's issuer, on the owner thread if they send messages. */
record GatewayTokenIssuer(HttpTokenIssuer issuer, Executor ownerThread) implements TokenIssuer {
  /** Above the issuer's own timeouts, which do not run on a stalled or stopped owner thread. */
  private static final int TIMEOUT_SECONDS = 3;

  @Override
  public HttpToken issueToken() {
    return issuer.issueToken();
  }

  @Override
  public FirstAttempt issueDate() {
    return issuer.issueDate();
  }

  @Override
  public long getBindingVersion() {
    return issuer.getBindingVersion();
  }

  @Override
  public void recordShardToken(int shardIndex, WriteToken token) {
    issuer.recordShardToken(shardIndex, token);
  }

  @Override
  public CompletableFuture<@Nullable Void> refreshShardTokens(
      CollectionSpec collection, long[] ids) {
    int[] shardIndexes = HttpTokenIssuer.findShardIndexes(collection, ids);
    return this.<@Nullable Void>callOwnerThread(
        () -> issuer.refreshShardTokens(collection, shardIndexes), null);
  }

  @Override
  public CompletableFuture<Resolution> resolveToken(
      HttpToken token, String name, CollectionSpec collection, long[] ids) {
    int[] shardIndexes = HttpTokenIssuer.findShardIndexes(collection, ids);
    Resolution local = issuer.tryResolveLocally(token, name, collection, shardIndexes);
    return local != null
        ? CompletableFuture.completedFuture(local)
        : callOwnerThread(
            () -> issuer.resolveToken(token, name, collection, shardIndexes), Resolution.UNKNOWN);
  }

  @Override
  public void recordBinding(NameBinding binding) {
    issuer.recordBinding(binding);
  }

  /** Returns {@code fallback} if the owner thread has stopped or does not finish in time. */
  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose awaits the nested future.
  private <T extends @Nullable Object> CompletableFuture<T> callOwnerThread(
      Supplier<CompletableFuture<T>> start, T fallback) {
    try {
      // Unlike thenComposeAsync, supplyAsync throws the executor's rejection to its caller.
      return CompletableFuture.supplyAsync(start, ownerThread)
          .<T>thenCompose(result -> result)
          .completeOnTimeout(fallback, TIMEOUT_SECONDS, SECONDS);
    } catch (RejectedExecutionException _) {
      return CompletableFuture.completedFuture(fallback);
    }
  }
}
