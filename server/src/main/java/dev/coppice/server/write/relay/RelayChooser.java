package dev.coppice.server.write.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Comparator;

/** Decides, on a cell's leader, whether the cell needs relays, and which nodes those are. */
public final class RelayChooser {
  /** A relay reads an eighth of the calls, and the leader at most 667 batches per second. */
  private static final int RELAY_COUNT = 8;

  /** Fewer senders merge their own writes nearly as well as the relays, and without the hop. */
  private static final int MIN_SENDER_COUNT = 4 * RELAY_COUNT;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** With a probe for each, these writes take more messages than the relays send at most. */
  private static final int HOT_WRITE_COUNT_PER_WINDOW = 50;

  /** How long a cell keeps its relays after a hot window, and a sender after a reply. */
  static final long RETENTION_NANOS = SECONDS.toNanos(2);

  private static final long[] NO_RELAYS = {};

  private final NodeContext context;
  private final long label;
  private final int shardCount;
  private long[] relayNodeIds = NO_RELAYS;
  private long windowStartNanos;
  private int windowWriteCount;
  private long hotUntilNanos;

  public RelayChooser(NodeContext context, long label, int shardCount) {
    this.context = context;
    this.label = label;
    this.shardCount = shardCount;
    hotUntilNanos = context.nanoTime();
  }

  public long[] getRelayNodeIds() {
    return relayNodeIds;
  }

  /** Counts one {@code CellWrite}, whether it came directly or in a batch. */
  public void recordWrite() {
    long nowNanos = context.nanoTime();
    if (nowNanos - windowStartNanos > WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowWriteCount = 0;
    }
    if (++windowWriteCount == HOT_WRITE_COUNT_PER_WINDOW) {
      hotUntilNanos = nowNanos + RETENTION_NANOS;
      if (relayNodeIds.length == 0) {
        updateRelays();
      }
    }
  }

  /** Follows changes of the load and the map. Call it about twice a second. */
  public void updateRelays() {
    ClusterMap map = context.map();
    boolean needsRelays = context.nanoTime() < hotUntilNanos && hasManySenders(map, shardCount);
    relayNodeIds = needsRelays ? chooseRelays(map, label) : NO_RELAYS;
  }

  static boolean hasManySenders(ClusterMap map, int shardCount) {
    return Math.min(shardCount, map.getNodes().size()) > MIN_SENDER_COUNT;
  }

  /**
   * Prefers nodes that do not answer the cell's queries. The order is a hash, so that the next
   * leader chooses the same nodes, whose connections are open.
   */
  static long[] chooseRelays(ClusterMap map, long label) {
    Placement placement = map.getPlacement(label);
    var cacheNodeIds = new LongOpenHashSet(map.getCacheNodeIds(label));
    return map.getNodes().stream()
        .filter(node -> node.state() == NodeState.UP)
        .map(NodeRecord::nodeId)
        .sorted(
            Comparator.comparing(
                    (Long nodeId) ->
                        cacheNodeIds.contains(nodeId.longValue())
                            || (placement != null && placement.hasNode(nodeId)))
                .thenComparingLong(nodeId -> HashCommon.murmurHash3(nodeId + label)))
        .limit(RELAY_COUNT)
        .mapToLong(Long::longValue)
        .toArray();
  }
}
