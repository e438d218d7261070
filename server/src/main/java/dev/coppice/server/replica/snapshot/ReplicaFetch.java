package dev.coppice.server.replica.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.runtime.InputPacer.Source;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.SnapshotMessage.SnapshotRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceReply;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies a snapshot to a replica's disk, from the source that the leader names, or else from any
 * member. After a failure, Raft asks for another.
 */
public final class ReplicaFetch extends DiskFetch {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Gives cells that go to the same nodes different trees, and so different busiest nodes. */
  private static final long MAX_JITTER_NANOS = MILLISECONDS.toNanos(30);

  private final NodeContext context;
  private final long minIndex;
  private long leaderNodeId;
  private boolean isPaced;

  /** The node that spools the entries after this snapshot, until the fetch ends. */
  private @Nullable String spoolAddress;

  public ReplicaFetch(ReplicaSet replicas, Replica replica, long leaderNodeId, long minIndex) {
    super(replicas, replica);
    this.context = replicas.context;
    this.leaderNodeId = leaderNodeId;
    this.minIndex = minIndex;
  }

  @Override
  protected boolean isPaced() {
    return isPaced;
  }

  @Override
  protected void findSources(Consumer<List<Source>> onSources) {
    // The group may have changed while this fetch was queued.
    if (replica.isClosed() || replica.getRaft().getCommitIndex() >= minIndex) {
      onSources.accept(List.of());
      return;
    }
    if (replica.getLeaderNodeId() != 0) {
      leaderNodeId = replica.getLeaderNodeId();
    }
    context
        .scheduler()
        .schedule(
            context.scheduler().getRandom().nextLong(MAX_JITTER_NANOS),
            () -> requestSource(onSources));
  }

  private void requestSource(Consumer<List<Source>> onSources) {
    callNode(
        leaderNodeId,
        new SnapshotSourceRequest(replica.getGroupId(), context.nodeId()),
        reply -> {
          SnapshotSourceReply source = reply instanceof SnapshotSourceReply named ? named : null;
          isPaced = source != null && source.isPaced();
          onSources.accept(listSources(source == null ? 0 : source.nodeId()));
        });
  }

  /**
   * Returns the named source, the other members in random order, and the leader. Only the named
   * source may still be copying, so no two fetches wait for each other.
   */
  private List<Source> listSources(long namedNodeId) {
    var others = new LongArrayList();
    Placement placement = context.map().getPlacement(replica.getGroupId());
    if (placement != null) {
      others.addAll(LongList.of(placement.voterNodeIds()));
      others.addAll(LongList.of(placement.learnerNodeIds()));
      Collections.shuffle(others, context.scheduler().getRandom());
    }
    var nodeIds = new LongLinkedOpenHashSet(others);
    nodeIds.addAndMoveToLast(leaderNodeId);
    nodeIds.addAndMoveToFirst(namedNodeId == 0 ? nodeIds.firstLong() : namedNodeId);
    nodeIds.remove(context.nodeId());
    var sources = new ArrayList<Source>();
    for (long nodeId : nodeIds) {
      boolean allowsRelay = nodeId == namedNodeId;
      sources.add(
          new Source(
              nodeId,
              new SnapshotRequest(replica.getGroupId(), minIndex, allowsRelay, context.nodeId())));
    }
    return sources;
  }

  @Override
  protected void installSnapshot(
      SnapshotMetadata metadata, byte[] machineMetadata, List<PointStore> stores) {
    if (spoolAddress != null) {
      replica.getSpoolReader().setSource(spoolAddress);
      spoolAddress = null;
    }
    replica.installSnapshot(metadata, machineMetadata, stores);
  }

  @Override
  protected void onDownloadStart(String address) {
    spoolAddress = address;
    replica.getSpoolReader().keepSpool(address, () -> spoolAddress != null);
  }

  @Override
  protected void onFailure() {
    spoolAddress = null;
    context.scheduler().schedule(RETRY_DELAY_NANOS, replica::abandonSnapshotFetch);
  }
}
