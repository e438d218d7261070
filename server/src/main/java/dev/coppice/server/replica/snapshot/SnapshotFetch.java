package dev.coppice.server.replica.snapshot;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import dev.coppice.server.message.SnapshotMessage.SnapshotRelease;
import dev.coppice.server.message.SnapshotMessage.SnapshotRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceReply;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls one snapshot from the source that the leader names, or else from any member. The files are
 * served as they arrive; no index is rebuilt. On any failure the fetch ends, and Raft asks for
 * another. A fetch waits for a slot of the {@link SnapshotBudget} before it joins the leader's
 * tree, so no running fetch waits for a queued one.
 */
public final class SnapshotFetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetch.class);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(4);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Gives cells that go to the same nodes different trees, and so different busiest nodes. */
  private static final long MAX_JITTER_NANOS = MILLISECONDS.toNanos(30);

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Replica replica;
  private long leaderNodeId;
  private final long minIndex;
  private final long startNanos;

  /** The replicas that wait for this one to get an offer; null while it asks for none. */
  private @Nullable List<Consumer<@Nullable SnapshotRelay>> relayWaiters;

  /** The relay, while this fetch holds a reference to it. */
  private @Nullable SnapshotRelay relay;

  private long receivedBytes;
  private boolean isPaced;

  public SnapshotFetch(ReplicaSet replicas, Replica replica, long leaderNodeId, long minIndex) {
    this.replicas = replicas;
    this.context = replicas.context;
    this.replica = replica;
    this.leaderNodeId = leaderNodeId;
    this.minIndex = minIndex;
    startNanos = context.nanoTime();
  }

  public void start() {
    replicas.snapshotBudget.acquireSlot(replica.getGroupId() == Ids.DIRECTORY, this::startInSlot);
  }

  private void startInSlot() {
    // The group may have changed while this fetch was queued.
    if (replica.isClosed() || replica.getRaft().getCommitIndex() >= minIndex) {
      abandonFetch();
      return;
    }
    if (replica.getLeaderNodeId() != 0) {
      leaderNodeId = replica.getLeaderNodeId();
    }
    relayWaiters = new ArrayList<>();
    context
        .scheduler()
        .schedule(context.scheduler().getRandom().nextLong(MAX_JITTER_NANOS), this::requestSource);
  }

  private void requestSource() {
    callNode(
        leaderNodeId,
        new SnapshotSourceRequest(replica.getGroupId(), context.nodeId()),
        reply -> {
          if (reply instanceof SnapshotSourceReply source) {
            isPaced = source.isPaced();
            requestOffer(listSources(source.nodeId()), /* allowsRelay= */ true);
          } else {
            requestOffer(listSources(0), /* allowsRelay= */ false);
          }
        });
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Passes the relay to {@code onRelay} once the download starts, or null if there is none. */
  void awaitRelay(Consumer<@Nullable SnapshotRelay> onRelay) {
    if (relayWaiters == null) {
      onRelay.accept(relay);
    } else {
      relayWaiters.add(onRelay);
    }
  }

  private void releaseRelayWaiters() {
    List<Consumer<@Nullable SnapshotRelay>> waiters = relayWaiters;
    relayWaiters = null;
    if (waiters != null) {
      waiters.forEach(waiter -> waiter.accept(relay));
    }
  }

  /** Returns the named source, the other members in random order, and the leader. */
  private LongIterator listSources(long namedNodeId) {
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
    return nodeIds.iterator();
  }

  /** Only the named source may still be copying, so no two fetches wait for each other. */
  private void requestOffer(LongIterator sources, boolean allowsRelay) {
    if (replica.isClosed() || !sources.hasNext()) {
      abandonFetch();
      return;
    }
    long sourceNodeId = sources.nextLong();
    callNode(
        sourceNodeId,
        new SnapshotRequest(replica.getGroupId(), minIndex, allowsRelay, context.nodeId()),
        reply -> {
          String source = context.map().getAddress(sourceNodeId);
          if (reply instanceof SnapshotOffer offer && source != null) {
            downloadSnapshot(source, offer);
          } else {
            requestOffer(sources, false);
          }
        });
  }

  private void callNode(long nodeId, Message message, Consumer<Message> onReply) {
    String address = context.map().getAddress(nodeId);
    if (address == null) {
      context.synchronizer().refresh(null);
      context
          .scheduler()
          .defer(
              () ->
                  onReply.accept(
                      new ErrorReply(
                          ErrorCode.NOT_FOUND, "no address is known for nodeId=" + nodeId)));
    } else {
      context
          .rpc()
          .call(
              address,
              message,
              CALL_TIMEOUT_NANOS,
              SnapshotDownload.ASSUMED_FAILURE_COUNT,
              onReply);
    }
  }

  private void downloadSnapshot(String source, SnapshotOffer offer) {
    SnapshotRelay newRelay = SnapshotRelay.tryCreate(offer, replicas.snapshotBudget.relayBytes);
    relay = newRelay;
    // No child can ask after this time, so a relay without children then frees its chunks.
    context
        .scheduler()
        .schedule(SnapshotServer.TREE_LIFETIME_NANOS + CALL_TIMEOUT_NANOS, this::releaseRelay);
    var listener =
        new SnapshotDownload.Listener() {
          @Override
          public void onChunk(long sourceFileId, long offset, byte[] bytes) {
            receivedBytes += bytes.length;
            if (newRelay != null) {
              newRelay.addChunk(sourceFileId, offset, bytes);
            }
          }

          @Override
          public void onEnd(Long2LongMap localFileIds, boolean isComplete) {
            if (newRelay != null) {
              newRelay.endRelay();
            }
            if (isComplete) {
              installSnapshot(source, offer, localFileIds);
            } else {
              handleFailure(source, offer, localFileIds, false);
            }
          }
        };
    new SnapshotDownload(
            context,
            replicas.store.getSegments(),
            replicas.snapshotBudget,
            source,
            offer,
            isPaced,
            replica::isClosed,
            listener)
        .start();
    releaseRelayWaiters();
  }

  private void installSnapshot(String source, SnapshotOffer offer, Long2LongMap localFileIds) {
    MachineImage image = offer.image().mapFileIds(localFileIds::get);
    replicas.openStores(
        replica.getGroupId(),
        image,
        stores -> {
          context.rpc().send(source, new SnapshotRelease(offer.sessionId(), false));
          LOGGER.info(
              "Copied {} bytes of {} from {} in {} ms",
              receivedBytes,
              Ids.formatGroup(replica.getGroupId()),
              source,
              (context.nanoTime() - startNanos) / 1_000_000);
          releaseRelay();
          replicas.snapshotBudget.releaseSlot();
          replica.installSnapshot(offer.metadata(), image.metadata(), stores);
        },
        () -> handleFailure(source, offer, localFileIds, true));
  }

  private void handleFailure(
      String source, SnapshotOffer offer, Long2LongMap localFileIds, boolean isCorrupt) {
    context.rpc().send(source, new SnapshotRelease(offer.sessionId(), isCorrupt));
    localFileIds.values().forEach((long fileId) -> replicas.store.releaseFile(fileId));
    abandonFetch();
  }

  private void releaseRelay() {
    if (relay != null) {
      relay.release();
      relay = null;
    }
  }

  private void abandonFetch() {
    releaseRelay();
    replicas.snapshotBudget.releaseSlot();
    releaseRelayWaiters();
    context.scheduler().schedule(RETRY_DELAY_NANOS, replica::abandonSnapshotFetch);
  }
}
