package dev.coppice.client.lookup;

import static java.util.Objects.requireNonNull;

import dev.coppice.payload.Condition;
import dev.coppice.protocol.message.LookupMessage.ScrollReply;
import dev.coppice.protocol.message.LookupMessage.ScrollRequest;
import dev.coppice.protocol.message.Projection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the pages of all ID shards into one page in the order of the ids. The page ends before the
 * lowest match that does not fit, so it is complete once every shard has been read up to there.
 */
final class PageMerge {
  private static final int MAX_PAGE_BYTES = 16 << 20;

  private final ShardLookups lookups;
  private final LookupMemory memory;
  private final @Nullable Condition condition;
  private final int limit;
  private final int shardCount;
  private final int shardLimit;
  private final int windowSize;
  private final Projection projection;

  /** The shards that have more rows, and the first id that each has not examined. */
  private final Map<Integer, Long> nextIdsByShard = new TreeMap<>();

  private final NavigableMap<Long, FoundPoint> pointsById = new TreeMap<>(Long::compareUnsigned);
  private long byteCount;
  private int replyCount;

  /** The lowest match that is not in the page, if one is known. */
  private @Nullable Long endId;

  PageMerge(
      ShardLookups lookups,
      LookupCaller caller,
      @Nullable Condition condition,
      long firstId,
      int limit,
      Projection projection) {
    this.lookups = lookups;
    memory = new LookupMemory(caller, pointsById::clear);
    this.condition = condition;
    this.limit = limit;
    this.projection = projection;
    lookups.listShardIndexes().forEach(shardIndex -> nextIdsByShard.put(shardIndex, firstId));
    shardCount = nextIdsByShard.size();
    // Ids are hashed to shards, so with three standard deviations few shards are asked again.
    double meanCount = (limit + 1.0) / shardCount;
    shardLimit = (int) Math.min(limit + 1, meanCount + 3 * Math.sqrt(meanCount) + 1);
    windowSize = lookups.reserveWindow(condition, projection, shardLimit, shardCount);
  }

  CompletableFuture<ScrollReply> readPage() {
    List<Integer> shardIndexes = nextIdsByShard.keySet().stream().filter(this::isBehind).toList();
    if (shardIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(
          new ScrollReply(
              FoundPoint.joinPoints(pointsById.values()),
              endId != null,
              endId == null ? 0 : endId));
    }
    return TaskWindow.runTasks(shardIndexes, windowSize, this::readShard)
        .thenCompose(_ -> readPage());
  }

  private boolean isBehind(int shardIndex) {
    Long nextId = nextIdsByShard.get(shardIndex);
    return nextId != null && isBeforeEnd(nextId);
  }

  private boolean isBeforeEnd(long id) {
    return endId == null || Long.compareUnsigned(id, endId) < 0;
  }

  private CompletableFuture<?> readShard(int shardIndex) {
    long firstId = requireNonNull(nextIdsByShard.remove(shardIndex));
    return lookups
        .readPage(new ScrollRequest(shardIndex, condition, firstId, shardLimit, projection))
        .thenAccept(reply -> addReply(shardIndex, reply));
  }

  private void addReply(int shardIndex, ScrollReply reply) {
    if (memory.isRefused()) {
      return;
    }
    if (reply.hasMore()) {
      nextIdsByShard.put(shardIndex, reply.nextId());
    }
    long[] ids = reply.points().ids();
    for (int row = 0; row < ids.length && isBeforeEnd(ids[row]); row++) {
      var point = FoundPoint.copyRow(reply.points(), row);
      pointsById.put(point.id(), point);
      byteCount += point.getByteCount();
      while (pointsById.size() > limit || byteCount > MAX_PAGE_BYTES) {
        FoundPoint last = pointsById.pollLastEntry().getValue();
        byteCount -= last.getByteCount();
        endId = last.id();
      }
    }
    double share = Math.max((double) ++replyCount / shardCount, (double) pointsById.size() / limit);
    memory.reserveBytes(byteCount, Math.min(1, share));
  }
}
