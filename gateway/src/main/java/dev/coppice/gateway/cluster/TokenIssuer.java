package dev.coppice.gateway.cluster;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.WriteToken;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The node's record of the ID shards' tokens. Every method is thread-safe and does not block. */
public interface TokenIssuer {
  /** Returns a token that stands for all shard tokens that the node has received so far. */
  HttpToken issueToken();

  /** Returns the date of a write whose first attempt has a token that is issued now. */
  FirstAttempt issueDate();

  /** Records the token of a reply to one of the gateway's writes. */
  void recordShardToken(int shardIndex, WriteToken token);

  /** Asks the ID shards of {@code ids} for new tokens. It succeeds also if some do not answer. */
  CompletableFuture<@Nullable Void> refreshShardTokens(CollectionSpec collection, long[] ids);

  /**
   * Returns the shard tokens for which {@code token} stands, by shard index, for at least the
   * shards of {@code ids}. The result is empty if its issuer has restarted or does not answer.
   */
  CompletableFuture<Optional<Map<Integer, WriteToken>>> resolveToken(
      HttpToken token, CollectionSpec collection, long[] ids);
}
