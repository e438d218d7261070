package dev.coppice.server.cache;

import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.runtime.InputPacer.Source;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.CacheMessage.CacheCopyRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import dev.coppice.server.replica.snapshot.SnapshotFetch;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.IncomingSegment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Copies a cell into memory: from an earlier cache of its set, or else from a voter. */
final class CacheFetch extends SnapshotFetch {
  private final CacheManager manager;
  private final NodeContext context;
  private final CacheSet cacheSet;
  private final CacheTopology topology;
  private final long historyId;
  private long reservedBytes;
  private boolean isCancelled;
  private boolean isOversized;

  CacheFetch(CacheManager manager, CacheSet cacheSet, CacheTopology topology) {
    super(manager.replicas, cacheSet.label());
    this.manager = manager;
    this.cacheSet = cacheSet;
    this.topology = topology;
    context = manager.context;
    historyId = context.map().getHistory().getId();
  }

  long getLabel() {
    return cacheSet.label();
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether the fetch has failed because the node lacks the memory. */
  boolean isOversized() {
    return isOversized;
  }

  void cancel() {
    isCancelled = true;
  }

  @Override
  protected boolean isCancelled() {
    return isCancelled || context.map().getHistory().getId() != historyId;
  }

  @Override
  protected void findSources(Consumer<List<Source>> onSources) {
    var nodeIds =
        new LongArrayList(topology.listCopySources(context.map(), cacheSet.readyNodeIds()));
    var voterNodeIds = new LongArrayList(topology.voterNodeIds());
    Collections.shuffle(voterNodeIds, context.scheduler().getRandom());
    nodeIds.addAll(voterNodeIds);
    var sources = new ArrayList<Source>();
    nodeIds.forEach((long nodeId) -> addSource(sources, nodeId, /* allowsLeader= */ false));
    voterNodeIds.forEach((long nodeId) -> addSource(sources, nodeId, /* allowsLeader= */ true));
    onSources.accept(sources);
  }

  private void addSource(List<Source> sources, long nodeId, boolean allowsLeader) {
    if (context.caller().getSelector().findResponsivePeer(nodeId, context.nanoTime()) != null) {
      sources.add(
          new Source(nodeId, new CacheCopyRequest(cacheSet, context.nodeId(), allowsLeader)));
    }
  }

  @Override
  protected boolean tryReserveSpace(SnapshotOffer offer) {
    long byteCount = Arrays.stream(offer.fileSizes()).sum();
    isOversized = !manager.hasMemoryFor(byteCount);
    reservedBytes = isOversized ? 0 : byteCount;
    return !isOversized;
  }

  @Override
  protected IncomingSegment createSegment(long byteCount) {
    return manager.storage.createIncoming(byteCount);
  }

  @Override
  protected void releaseSegment(long fileId) {
    manager.storage.delete(fileId);
  }

  @Override
  protected SegmentCatalog getCatalog() {
    return manager.context.catalog();
  }

  @Override
  protected void installSnapshot(
      SnapshotMetadata metadata, byte[] machineMetadata, List<PointStore> stores) {
    manager.installCache(this, metadata, machineMetadata, stores);
  }

  @Override
  protected void onFailure() {
    reservedBytes = 0;
    manager.onFetchFailed(this);
  }
}
