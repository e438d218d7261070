package dev.coppice.server.replica.snapshot;

import dev.coppice.index.SegmentCatalog;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.storage.IncomingSegment;

/** A fetch that writes segments to the node's disk for one replica, and ends if that is closed. */
abstract class DiskFetch extends SnapshotFetch {
  final Replica replica;
  private final ReplicaSet replicas;

  DiskFetch(ReplicaSet replicas, Replica replica) {
    super(replicas, replica.getGroupId());
    this.replicas = replicas;
    this.replica = replica;
  }

  @Override
  protected final boolean isCancelled() {
    return replica.isClosed();
  }

  /** A full disk fails the write of a segment. */
  @Override
  protected final boolean tryReserveSpace(SnapshotOffer offer) {
    return true;
  }

  @Override
  protected final IncomingSegment createSegment(long byteCount) {
    return replicas.store.getSegments().createIncoming();
  }

  @Override
  protected final void releaseSegment(long fileId) {
    replicas.store.releaseFile(fileId);
  }

  @Override
  protected final SegmentCatalog getCatalog() {
    return replicas.context.catalog();
  }
}
