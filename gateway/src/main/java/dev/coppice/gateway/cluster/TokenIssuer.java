package dev.coppice.gateway.cluster;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.HttpToken.Resolution;
import dev.coppice.protocol.message.WriteToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The node's record of the ID shards' tokens. Every method is thread-safe and does not block. */
public interface TokenIssuer {
  /** Returns a token that stands for all shard tokens that the node has received so far. */
  HttpToken issueToken();

  /** Returns the date of a write whose first attempt has a token that is issued now. */
  FirstAttempt issueDate();

  /** Returns the highest version of the bindings for which the tokens so far stand, or 0. */
  long getBindingVersion();

  /** Records the token of a reply to one of the gateway's writes. */
  void recordShardToken(int shardIndex, WriteToken token);

  /** Asks the ID shards of {@code ids} for new tokens. It succeeds also if some do not answer. */
  CompletableFuture<@Nullable Void> refreshShardTokens(CollectionSpec collection, long[] ids);

  /** Makes later tokens stand for {@code binding}, unless the node knows a later one. */
  void recordBinding(NameBinding binding);

  /**
   * Returns the shard tokens for which {@code token} stands, for at least the shards of {@code
   * ids}. Unless {@code name} is empty, the token must stand for {@code collection} under it.
   */
  CompletableFuture<Resolution> resolveToken(
      HttpToken token, String name, CollectionSpec collection, long[] ids);
}
