package dev.coppice.server.write.order;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.write.order.ThinnedHistory.Sample;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that this node has received from each ID shard, by the value of its write counter at
 * their receipt. An HTTP token is such a value. If memory lacks the shard token that it stands for,
 * an older one takes its role, which only makes more rows stale. Thread-safe.
 */
final class ShardTokenHistory {
  private static final int SAMPLE_BYTES = 88;

  private final WriteCounter counter;
  private final long maxBytes;
  private final int defaultShardCount;

  /** The shard with the latest sample comes first. */
  private final Int2ObjectLinkedOpenHashMap<ThinnedHistory<WriteToken>> historiesByShard =
      new Int2ObjectLinkedOpenHashMap<>();

  private long lastIssuedCounter;

  ShardTokenHistory(WriteCounter counter, long maxBytes, int defaultShardCount) {
    this.counter = counter;
    this.maxBytes = maxBytes;
    this.defaultShardCount = defaultShardCount;
  }

  /**
   * Returns the size limit for a history of the shard. The default collection divides {@code
   * maxBytes} among its shards, and the written shards of all others divide as much again.
   */
  synchronized long getMaxHistoryBytes(int shardIndex) {
    boolean isDefault =
        Ids.getCollectionId(Ids.getShardGroupId(shardIndex)) == CollectionSpec.DEFAULT_ID;
    return maxBytes / Math.max(defaultShardCount, isDefault ? 0 : historiesByShard.size());
  }

  synchronized void removeShard(int shardIndex) {
    historiesByShard.remove(shardIndex);
  }

  /** Returns a counter that stands for every token recorded so far. */
  synchronized long issueCounter() {
    lastIssuedCounter = counter.nextValue();
    return lastIssuedCounter;
  }

  /** Records the token of a reply of the shard's leader. */
  synchronized void recordReply(int shardIndex, WriteToken token) {
    WriteToken last = findLastToken(shardIndex);
    addToken(
        shardIndex,
        last != null && last.recoveryVersion() == token.recoveryVersion()
            ? combineTokens(token, last)
            : token);
  }

  /** Records a token of another node or of a follower. It keeps the run of the last leader. */
  synchronized void mergeToken(int shardIndex, WriteToken token) {
    WriteToken last = findLastToken(shardIndex);
    if (last == null || last.recoveryVersion() < token.recoveryVersion()) {
      addToken(shardIndex, token);
    } else if (last.recoveryVersion() == token.recoveryVersion()) {
      // This node's own counter is no news. If it counted as a change, two nodes would return it
      // to each other in every lookup, for each shard that either leads.
      boolean isOwnRun = last.runId() == counter.getRunId();
      addToken(
          shardIndex, combineTokens(last, isOwnRun ? token.withCounter(last.counter()) : token));
    }
  }

  /** Returns the shard's last token from before {@code issuedCounter}, if any. */
  synchronized @Nullable Sample<WriteToken> findSample(int shardIndex, long issuedCounter) {
    ThinnedHistory<WriteToken> history = historiesByShard.get(shardIndex);
    return history == null ? null : history.findFloor(issuedCounter);
  }

  /** Returns the shards whose last token was received after {@code sinceCounter}. */
  synchronized int[] findShardsChangedAfter(long sinceCounter) {
    var shardIndexes = new IntArrayList();
    for (var entry : historiesByShard.int2ObjectEntrySet()) {
      if (requireNonNull(entry.getValue().getLastSample()).key() <= sinceCounter) {
        break;
      }
      shardIndexes.add(entry.getIntKey());
    }
    return shardIndexes.toIntArray();
  }

  /** The counter and the log index are separate proofs, so each may be the higher of the two. */
  private static WriteToken combineTokens(WriteToken preferred, WriteToken other) {
    WriteToken token = preferred.withLogIndex(Math.max(preferred.logIndex(), other.logIndex()));
    return preferred.runId() == other.runId() && other.counter() > preferred.counter()
        ? token.withCounter(other.counter())
        : token;
  }

  private @Nullable WriteToken findLastToken(int shardIndex) {
    Sample<WriteToken> sample = findSample(shardIndex, Long.MAX_VALUE);
    return sample == null ? null : sample.value();
  }

  private void addToken(int shardIndex, WriteToken token) {
    ThinnedHistory<WriteToken> history =
        historiesByShard.computeIfAbsent(
            shardIndex,
            (int _) -> new ThinnedHistory<>(() -> getMaxHistoryBytes(shardIndex) / SAMPLE_BYTES));
    Sample<WriteToken> last = history.getLastSample();
    if (last != null && last.value().equals(token)) {
      return;
    }
    if (last != null && last.key() > lastIssuedCounter) {
      // No HTTP token stands for it.
      history.removeLastSample();
    }
    history.addSample(counter.nextValue(), token);
    historiesByShard.putAndMoveToFirst(shardIndex, history);
  }
}
