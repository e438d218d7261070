package dev.coppice.client.write;

import dev.coppice.protocol.message.WriteToken;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The last token that a client has received from each ID shard. One thread writes, any reads. */
public final class LatestTokens {
  private volatile List<WriteToken> tokens;

  public LatestTokens(int shardCount) {
    tokens = Collections.nCopies(shardCount, WriteToken.NONE);
  }

  /** Returns the tokens by shard index. Later replies do not change the list. */
  public List<WriteToken> getSnapshot() {
    return tokens;
  }

  void recordToken(int shardIndex, WriteToken token) {
    var newTokens = new ArrayList<>(tokens);
    newTokens.set(shardIndex, token);
    tokens = Collections.unmodifiableList(newTokens);
  }
}
