package dev.coppice.server.runtime;

import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory;
import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.write.order.RecentWrites;

/** The services of a node that has joined a cluster. All of them belong to the owner thread. */
public record NodeContext(
    long nodeId,
    Scheduler scheduler,
    Workers workers,
    Rpc rpc,
    ClusterMap map,
    MapSynchronizer synchronizer,
    GroupCaller caller,
    SegmentCatalog catalog,
    NodeTuning tuning,
    Counters counters,
    Caches caches) {
  /**
   * The budgets and tables that all replicas of the node share. Queries and scans have separate
   * budgets for payloads, so that the queries cannot take the memory that their scans need.
   *
   * @param queries the account of running queries and of the filters of scans
   */
  public record Caches(
      DepartureCounter departureCounter,
      CacheBudget departures,
      CacheBudget querySamples,
      RecentWrites recentWrites,
      PayloadBudget queryPayloads,
      PayloadBudget scanPayloads,
      NodeMemory memory,
      MemoryBudget queries) {}

  /** Creates the context of the owner thread, with new caches. */
  public NodeContext(
      long nodeId,
      Scheduler scheduler,
      Workers workers,
      Rpc rpc,
      ClusterMap map,
      MapSynchronizer synchronizer,
      GroupCaller caller,
      SegmentCatalog catalog,
      NodeTuning tuning,
      Counters counters,
      NodeMemory memory) {
    this(
        nodeId,
        scheduler,
        workers,
        rpc,
        map,
        synchronizer,
        caller,
        catalog,
        tuning,
        counters,
        new Caches(
            new DepartureCounter(scheduler),
            CacheBudget.create(tuning.writeMemoryBytes() / 2, memory),
            CacheBudget.create(tuning.writeMemoryBytes() / 2, memory),
            new RecentWrites(scheduler, tuning.writeMemoryBytes(), map.getSettings().shardCount()),
            new PayloadBudget(memory),
            new PayloadBudget(memory),
            memory,
            memory.openAccount(Priority.REQUEST, memory.getHeapBytes() / 8)));
  }

  public ClusterSettings getSettings() {
    return map.getSettings();
  }

  /** Returns a context whose stores keep their segments in {@code otherCatalog}. */
  public NodeContext withCatalog(SegmentCatalog otherCatalog) {
    return new NodeContext(
        nodeId,
        scheduler,
        workers,
        rpc,
        map,
        synchronizer,
        caller,
        otherCatalog,
        tuning,
        counters,
        caches);
  }

  public NodeMemory getMemory() {
    return caches.memory();
  }

  public long nanoTime() {
    return scheduler.nanoTime();
  }

  public PointStore createStore(CollectionSpec collection, boolean isSearchable) {
    return new PointStore(collection.dimension(), isSearchable, catalog, tuning.store());
  }

  /**
   * Sends a one-way message, or drops it and refreshes the map if the node's address is unknown.
   */
  public void sendToNode(long toNodeId, Message message) {
    String address = map.getAddress(toNodeId);
    if (address != null) {
      rpc.send(address, message);
    } else if (map.getNode(toNodeId) == null) {
      synchronizer.refresh(null);
    }
  }
}
