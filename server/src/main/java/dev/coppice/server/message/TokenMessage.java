package dev.coppice.server.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.schema.Added;
import java.util.List;

/** The messages with which a node issues and resolves the write tokens of the HTTP API. */
public sealed interface TokenMessage extends NodeMessage {
  /** Asks an ID shard's leader for a {@link TokenReply} with its current token. */
  @Added
  record TokenRefresh(long groupId) implements TokenMessage, LeaderRequest {}

  /**
   * Asks the issuer of an HTTP token for a {@link TokenReply} with the shard tokens for which it
   * stands: those of {@code shardIndexes}, and any that it received after {@code knownCounter}.
   *
   * @param name if not empty, the token must stand for {@code collectionId} under this name
   */
  @Added
  record TokenLookup(
      long runId,
      long counter,
      long knownCounter,
      int[] shardIndexes,
      String name,
      int collectionId)
      implements TokenMessage {}

  /** If {@code isStaleForName}, it has no tokens, but the records of both collections. */
  @Added
  record TokenReply(List<ShardToken> tokens, boolean isStaleForName, List<CollectionRecord> records)
      implements TokenMessage {
    public TokenReply(List<ShardToken> tokens) {
      this(tokens, /* isStaleForName= */ false, List.of());
    }
  }

  record ShardToken(int shardIndex, WriteToken token) {}
}
