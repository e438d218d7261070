package dev.coppice.server.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.CacheMessage;
import dev.coppice.server.message.CacheMessage.CacheCopyRequest;
import dev.coppice.server.message.CacheMessage.CacheNotice;
import dev.coppice.server.message.CacheMessage.CachePull;
import dev.coppice.server.message.CacheMessage.CachePullReply;
import dev.coppice.server.replica.CacheRegistry;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.MemoryUsage;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.replica.maintenance.StoreMaintainer;
import dev.coppice.server.replica.snapshot.SnapshotServer;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.runtime.SegmentAccounts;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the caches that the map assigns to this node, and serves the caches of other nodes. */
public final class CacheManager {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long OVERSIZED_RETRY_DELAY_NANOS = SECONDS.toNanos(5);

  /** Creates the state machine of a cell, whose new stores use the catalog of {@code context}. */
  public interface CellFactory {
    StateMachine createCell(
        NodeContext context, long label, byte[] metadata, List<PointStore> stores);
  }

  final ReplicaSet replicas;
  final MemorySegmentStorage storage = new MemorySegmentStorage();

  /** The node's context, with the catalog of {@link #storage}. */
  final NodeContext context;

  /** Separate from that of the replicas, whose full buffers would make writes wait. */
  final StoreMaintainer maintainer;

  private final MemoryUsage bufferUsage;
  private final ClusterMap map;
  private final CacheRegistry registry;
  private final SnapshotServer snapshotServer;
  private final PullServer pullServer;
  private final CellFactory factory;
  private final Runnable reportChange;

  /** The running fetches, and the failed ones until their retry is due. */
  private final Long2ObjectMap<CacheFetch> fetchesByLabel = new Long2ObjectLinkedOpenHashMap<>();

  /** The new cells of running splits whose voters have indexed the points. */
  private final LongSet stagedLabels = new LongOpenHashSet();

  private boolean isStarted;

  /**
   * @param confirmer that of the owner thread
   * @param reportChange runs when the planner should hear of a cache
   */
  public CacheManager(
      ReplicaSet replicas,
      SnapshotServer snapshotServer,
      ScanConfirmer confirmer,
      CellFactory factory,
      Runnable reportChange) {
    this.replicas = replicas;
    this.snapshotServer = snapshotServer;
    this.factory = factory;
    this.reportChange = reportChange;
    context =
        replicas.context.withCatalog(
            SegmentAccounts.createCatalog(storage, replicas.context.getMemory()));
    map = context.map();
    registry = replicas.getCacheRegistry();
    pullServer = new PullServer(replicas, confirmer);
    bufferUsage = new MemoryUsage(context.tuning().writeMemoryBytes(), context.getMemory());
    maintainer = new StoreMaintainer(context, replicas.getScrubber(), bufferUsage);
  }

  public void handleRequest(CacheMessage message, Request request) {
    switch (message) {
      case CachePull pull -> pullServer.handlePull(pull, request);
      case CacheCopyRequest copy -> offerCopy(copy, request);
      case CacheNotice notice -> handleNotice(notice);
      case CachePullReply _ -> {}
    }
  }

  /** Call it with the facts that have changed the map. */
  public void onMapChanged(List<Fact> facts) {
    for (Fact fact : facts) {
      if (fact instanceof CollectionRecord collection) {
        maintainer.checkFields(collection, registry.getCaches());
      }
      long label =
          switch (fact) {
            case CacheSet cacheSet -> cacheSet.label();
            case Placement placement -> placement.groupId();
            default -> 0;
          };
      if (map.getCacheSet(label) != null || registry.findCache(label) != null) {
        // A state machine may be applying the entry that has changed the map.
        context.scheduler().defer(() -> updateCell(label));
      }
    }
  }

  /** Call it about twice a second, once the node's replicas have started. */
  public void tick() {
    isStarted = true;
    var labels = new LongLinkedOpenHashSet(registry.getBufferedLabels());
    labels.addAll(fetchesByLabel.keySet());
    map.getCacheSets().forEach(cacheSet -> labels.add(cacheSet.label()));
    labels.forEach(this::updateCell);
    stagedLabels.removeIf((long label) -> !isStaging(label));
    if (getUsedBytes() > context.tuning().getMaxCacheBytes()) {
      registry.getCaches().stream()
          .max(Comparator.comparingLong(CacheManager::getByteCount))
          .ifPresent(GroupCopy::close);
    }
  }

  private void handleNotice(CacheNotice notice) {
    Placement placement = notice.placement();
    learnFacts(
        placement == null ? List.of(notice.cacheSet()) : List.of(placement, notice.cacheSet()));
    if (notice.isStaged()) {
      stagedLabels.add(notice.cacheSet().label());
      updateCell(notice.cacheSet().label());
    }
    int index = LongArrayList.wrap(notice.cacheSet().nodeIds()).indexOf(context.nodeId());
    if (index >= 0) {
      notice.streamRecipients(index).forEach(nodeId -> context.sendToNode(nodeId, notice));
    }
  }

  private void learnFacts(List<Fact> facts) {
    if (facts.stream().anyMatch(map::isNewer)) {
      map.learnFacts(facts);
    }
  }

  /** Starts, updates or drops what this node keeps for the cache set of one cell. */
  private void updateCell(long label) {
    if (!isStarted) {
      return;
    }
    CacheSet cacheSet = map.getCacheSet(label);
    GroupCopy copy = replicas.findCopy(label);
    if (copy instanceof Replica && map.getCacheNodeIds(label).length == 0) {
      registry.dropBuffer(label);
    } else if (copy != null) {
      registry.openBuffer(copy);
    }
    CacheTopology topology = findTopology(label);
    if (cacheSet == null || topology == null) {
      CacheFetch fetch = fetchesByLabel.remove(label);
      if (fetch != null) {
        fetch.cancel();
      }
      if (copy instanceof CellCache) {
        copy.close();
      }
    } else if (copy instanceof CellCache cache) {
      // The first children of a new relay would wait for the queries that it still gets.
      if (cacheSet.readyNodeIds().length > CacheSet.countDirectCaches(topology.fanOut())
          || topology.getDepth() <= cache.getPuller().getTopology().getDepth()) {
        cache.getPuller().setTopology(topology);
      }
    } else if (!fetchesByLabel.containsKey(label)
        && !registry.listsCopyOfEarlierRun(cacheSet)
        && (stagedLabels.contains(label) || !isStaging(label))) {
      var fetch = new CacheFetch(this, cacheSet, topology);
      fetchesByLabel.put(label, fetch);
      fetch.start();
    }
  }

  /**
   * Returns whether {@code label} is the new cell of a running split. A cache that followed the
   * staging would index the points itself, at the same time as all others. The local copy of the
   * donor cannot tell, because the map can list the new cell before that copy applies {@code
   * Begin}.
   */
  private boolean isStaging(long label) {
    return map.getCacheNodeIds(label).length > 0
        && map.getCollections().findRecord(Ids.getCollectionId(label)) != null
        && map.getTreeOf(label).getOwnedLeaves(label).isEmpty();
  }

  /** Returns null if this node must have no cache of the cell. */
  private @Nullable CacheTopology findTopology(long label) {
    Placement placement = map.getPlacement(label);
    boolean isAssigned =
        LongArrayList.wrap(map.getCacheNodeIds(label)).contains(context.nodeId())
            // A notice can precede the record of a new collection, which has the dimension.
            && map.getCollections().findRecord(Ids.getCollectionId(label)) != null
            && !replicas.contains(label)
            && !replicas.isStopping()
            && !map.getRecovery().isRebuilding(label);
    return placement != null && isAssigned && !placement.hasNode(context.nodeId())
        ? CacheTopology.create(map, placement, context.nodeId(), context.tuning().cacheFanOut())
        : null;
  }

  private void offerCopy(CacheCopyRequest message, Request request) {
    long label = message.cacheSet().label();
    learnFacts(List.of(message.cacheSet()));
    // The sender may have had the donor's notice first.
    stagedLabels.add(label);
    updateCell(label);
    GroupCopy cache = registry.findCache(label);
    GroupCopy copy = cache != null ? cache : replicas.getServing(label);
    CacheFetch fetch = fetchesByLabel.get(label);
    if (copy != null
        && (message.allowsLeader()
            || !(copy instanceof Replica replica && replica.getRaft().isLeader()))) {
      registry.openBuffer(copy);
      snapshotServer.offerCopy(copy, message.nodeId(), request);
    } else if (fetch != null) {
      snapshotServer.offerFetch(fetch, 0, request);
    } else {
      request.reply(replicas.createRedirect(label));
    }
  }

  boolean hasMemoryFor(long byteCount) {
    return getUsedBytes() + byteCount <= context.tuning().getNewCacheLimitBytes();
  }

  private long getUsedBytes() {
    return registry.getCaches().stream().mapToLong(CacheManager::getByteCount).sum()
        + fetchesByLabel.values().stream().mapToLong(CacheFetch::getReservedBytes).sum();
  }

  private static long getByteCount(GroupCopy cache) {
    return cache.getMachine().getStores().stream().mapToLong(PointStore::getByteCount).sum();
  }

  void installCache(
      CacheFetch fetch,
      SnapshotMetadata metadata,
      byte[] machineMetadata,
      List<PointStore> stores) {
    long label = fetch.getLabel();
    CacheTopology topology = findTopology(label);
    if (!fetchesByLabel.remove(label, fetch) || fetch.isCancelled() || topology == null) {
      stores.forEach(PointStore::close);
      return;
    }
    StateMachine machine = factory.createCell(context, label, machineMetadata, stores);
    var cache = new CellCache(this, label, machine, metadata, topology);
    registry.addCache(cache);
    registry.openBuffer(cache);
    maintainer.recordWrite(cache);
    context.counters().increment(Counter.CACHE_COPIES);
    cache.getPuller().scheduleAdvance();
  }

  void onFetchFailed(CacheFetch fetch) {
    context
        .scheduler()
        .schedule(
            fetch.isOversized() ? OVERSIZED_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS,
            () -> {
              fetchesByLabel.remove(fetch.getLabel(), fetch);
              updateCell(fetch.getLabel());
            });
  }

  void onReadinessChanged(CellCache cache) {
    registry.onCacheChanged(cache);
    reportChange.run();
  }

  /** The next tick copies the cell again, if the node should still have a cache of it. */
  void onCacheClosed(CellCache cache) {
    bufferUsage.updateCopy(cache);
    reportChange.run();
  }
}
