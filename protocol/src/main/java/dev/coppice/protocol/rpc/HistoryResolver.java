package dev.coppice.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.ClusterHistory;
import dev.coppice.protocol.message.MapMessage.MapDelta;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.Message;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Determines how the {@link ClusterHistory} of a peer is related to the local one. An envelope has
 * only the id, and the ancestors come with the peer's map.
 */
public final class HistoryResolver {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** What the history of the peer is to the local one. */
  public enum Relation {
    ANCESTOR,
    DESCENDANT,
    /** Neither descends from the other: each has an eviction that the other lacks. */
    SIBLING,
    /** The peer's map has not arrived yet. */
    UNKNOWN
  }

  private final Rpc rpc;
  private final ClusterMap map;
  private final LongSet siblingIds = new LongOpenHashSet();
  private final Map<String, Long> nextRequestNanosByAddress = new HashMap<>();

  public HistoryResolver(Rpc rpc, ClusterMap map) {
    this.rpc = rpc;
    this.map = map;
  }

  /** Returns the facts of the sender's map that {@code message} has, or null. */
  public static @Nullable MapDelta findDelta(Message message) {
    return switch (message) {
      case MapPage page -> page.delta();
      case SyncReply sync -> sync.delta();
      default -> null;
    };
  }

  /**
   * Classifies the sender of {@code message}. The result is {@code DESCENDANT} only if {@link
   * #findDelta} finds a delta in it.
   *
   * @param historyId differs from the local one
   */
  public Relation resolveRelation(long historyId, Message message) {
    ClusterHistory local = map.getHistory();
    if (local.includes(historyId)) {
      return Relation.ANCESTOR;
    }
    MapDelta delta = findDelta(message);
    if (delta != null && delta.getHistory().includes(local.getId())) {
      return Relation.DESCENDANT;
    }
    if (delta != null) {
      siblingIds.add(historyId);
    }
    return siblingIds.contains(historyId) ? Relation.SIBLING : Relation.UNKNOWN;
  }

  /** Requests the first page of a peer's map, which arrives at the {@link Rpc.HistoryListener}. */
  public void requestFirstPage(String address) {
    long nowNanos = rpc.getScheduler().nanoTime();
    if (nowNanos >= nextRequestNanosByAddress.getOrDefault(address, Long.MIN_VALUE)) {
      nextRequestNanosByAddress.put(address, nowNanos + REQUEST_INTERVAL_NANOS);
      rpc.call(address, MapPageRequest.FIRST, TIMEOUT_NANOS, _ -> {});
    }
  }
}
