package dev.coppice.client.write;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.WriteToken;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last token that a client has received from each ID shard of the collection that a name stands
 * for. One thread writes, any reads.
 */
public final class LatestTokens {
  /** The tokens at one time. Later replies do not change them. */
  public static final class Snapshot {
    static final Snapshot EMPTY = new Snapshot(0, new WriteToken[0]);

    private final int firstShardIndex;
    private final @Nullable WriteToken[] tokens;

    private Snapshot(int firstShardIndex, @Nullable WriteToken[] tokens) {
      this.firstShardIndex = firstShardIndex;
      this.tokens = tokens;
    }

    /** Returns {@link WriteToken#NONE} for a shard that has not answered. */
    public WriteToken get(int shardIndex) {
      int index = shardIndex - firstShardIndex;
      WriteToken token = index >= 0 && index < tokens.length ? tokens[index] : null;
      return token == null ? WriteToken.NONE : token;
    }

    public Stream<WriteToken> stream() {
      return Arrays.stream(tokens).filter(Objects::nonNull);
    }
  }

  private volatile Snapshot snapshot = Snapshot.EMPTY;

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** A token of another collection displaces all, which only makes a later write ask again. */
  public void recordToken(int shardIndex, WriteToken token) {
    int firstShardIndex =
        Ids.getFirstShardIndex(Ids.getCollectionId(Ids.getShardGroupId(shardIndex)));
    Snapshot old = snapshot.firstShardIndex == firstShardIndex ? snapshot : Snapshot.EMPTY;
    int index = shardIndex - firstShardIndex;
    @Nullable WriteToken[] tokens =
        Arrays.copyOf(old.tokens, Math.max(old.tokens.length, index + 1));
    tokens[index] = token;
    snapshot = new Snapshot(firstShardIndex, tokens);
  }
}
