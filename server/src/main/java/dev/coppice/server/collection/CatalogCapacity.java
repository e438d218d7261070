package dev.coppice.server.collection;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.replica.MemoryUsage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the nodes can hold a larger catalog. It estimates what the collections cost a
 * node while they are empty and idle, if their groups are spread evenly. The sizes are measured;
 * see journal/bounded-catalog.md.
 */
public final class CatalogCapacity {
  /** What a node has reported. */
  public record NodeSize(long heapBytes, int coreCount) {}

  /** Every client holds all records, and a list of the collections has them. */
  static final long MAX_RECORD_BYTES = 32L << 20;

  /** An idle replica takes about 30 us of the owner thread per second. */
  static final int MAX_REPLICA_COUNT = 16_384;

  /** The rest of the heap is for points and requests. */
  private static final int HEAP_DIVISOR = 4;

  /** The routing tree and the index entries of one collection in one map. */
  private static final long COLLECTION_BYTES = 2 << 10;

  private static final long PLACEMENT_BYTES = 256;

  /** The maps of the node, the gateway, the directory and the planner. Each query loop adds one. */
  private static final int BASE_MAP_COUNT = 4;

  private final ClusterMap map;
  private final NodeSize localSize;
  private final Long2ObjectMap<NodeSize> sizesByNodeId = new Long2ObjectOpenHashMap<>();

  /**
   * {@code map} is the directory's. A node that has reported no size counts as {@code localSize}.
   */
  CatalogCapacity(ClusterMap map, NodeSize localSize) {
    this.map = map;
    this.localSize = localSize;
  }

  void recordSize(long nodeId, NodeSize size) {
    sizesByNodeId.put(nodeId, size);
  }

  /** Returns why the catalog cannot take {@code changed}, a new or larger record, or null. */
  @Nullable String findExcess(CollectionRecord changed) {
    List<NodeRecord> nodes =
        map.getNodes().stream()
            .filter(node -> node.state() == NodeState.UP || node.state() == NodeState.DOWN)
            .toList();
    CollectionTable collections = map.getCollections();
    var usage = new Usage(Math.max(1, nodes.size()));
    collections
        .streamRecords()
        .filter(record -> !record.isDeleted() && record.getId() != changed.getId())
        .forEach(usage::addCollection);
    usage.addCollection(changed);
    if (usage.recordBytes > MAX_RECORD_BYTES) {
      return "the collections, fields and aliases would take %d bytes, and the limit is %d"
          .formatted(usage.recordBytes, MAX_RECORD_BYTES);
    }
    if (usage.replicaCount > MAX_REPLICA_COUNT) {
      return "each node would have %d replicas of ID shards and first cells, and the limit is %d; delete collections, add nodes or lower shard_count"
          .formatted(Math.round(usage.replicaCount), MAX_REPLICA_COUNT);
    }
    for (NodeRecord node : nodes) {
      NodeSize size = sizesByNodeId.getOrDefault(node.nodeId(), localSize);
      long byteCount = usage.estimateHeapBytes(size.coreCount());
      if (byteCount > size.heapBytes() / HEAP_DIVISOR) {
        return "the empty collections would take about %d MiB on node %s, and the limit is a quarter of its heap of %d MiB; delete collections, add nodes or heap, or lower shard_count"
            .formatted(byteCount >> 20, node.address(), size.heapBytes() >> 20);
      }
    }
    return null;
  }

  /** The sums over collections, for one node. */
  private final class Usage {
    private final int nodeCount;
    private long recordBytes;
    private long bytesPerMap;
    private double replicaCount;

    /** Each replica has its own copy of its collection's record. */
    private double recordCopyBytes;

    Usage(int nodeCount) {
      this.nodeCount = nodeCount;
    }

    void addCollection(CollectionRecord record) {
      int shardCount = record.spec().shardCount();
      double shardShare = getShare(ClusterSettings.METADATA_VOTER_COUNT);
      double cellShare = getShare(ClusterSettings.CELL_VOTER_COUNT);
      int cellCount =
          map.getCollections().findRecord(record.getId()) == null
              ? 1
              : map.getTree(record.getId()).getNodeCount() / 2 + 1;
      long byteCount = record.estimateBytes();
      recordBytes += byteCount;
      // The routing trees of the maps and of the first cell each keep their last query.
      long vectorBytes = (long) record.spec().dimension() * Float.BYTES;
      bytesPerMap += COLLECTION_BYTES + (shardCount + 1) * PLACEMENT_BYTES + vectorBytes;
      replicaCount += shardCount * shardShare + cellShare;
      recordCopyBytes +=
          byteCount * (shardCount * shardShare + cellCount * cellShare) + vectorBytes * cellShare;
    }

    long estimateHeapBytes(int coreCount) {
      return bytesPerMap * (BASE_MAP_COUNT + coreCount)
          + recordBytes * BASE_MAP_COUNT
          + Math.round(replicaCount * MemoryUsage.REPLICA_BYTES + recordCopyBytes);
    }

    private double getShare(int voterCount) {
      return Math.min(1, (double) voterCount / nodeCount);
    }
  }
}
