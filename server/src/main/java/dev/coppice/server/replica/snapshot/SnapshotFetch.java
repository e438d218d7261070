package dev.coppice.server.replica.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import dev.coppice.server.message.SnapshotMessage.SnapshotRelease;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.storage.IncomingSegment;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one snapshot from the first of its sources that offers one. The files are served as they
 * arrive; no index is rebuilt. On any failure the fetch ends. A fetch waits for a slot of the
 * {@link SnapshotBudget} before it joins a {@link SnapshotTree}, so no running fetch waits for a
 * queued one.
 */
public abstract class SnapshotFetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetch.class);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** A node, and the request that it answers with a {@link SnapshotOffer}. */
  public record Source(long nodeId, Message request) {}

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final long groupId;
  private final long startNanos;

  /** The fetches that wait for this one to get an offer; null while it asks for none. */
  private @Nullable List<Consumer<@Nullable SnapshotRelay>> relayWaiters;

  /** The relay, while this fetch holds a reference to it. */
  private @Nullable SnapshotRelay relay;

  private long receivedBytes;

  protected SnapshotFetch(ReplicaSet replicas, long groupId) {
    this.replicas = replicas;
    this.context = replicas.context;
    this.groupId = groupId;
    startNanos = context.nanoTime();
  }

  public void start() {
    replicas.snapshotBudget.acquireSlot(groupId == Ids.DIRECTORY, this::startInSlot);
  }

  protected abstract boolean isCancelled();

  /** Returns whether the download yields to queries. */
  protected boolean isPaced() {
    return false;
  }

  /** Returns whether other nodes may copy the snapshot from this one while it arrives. */
  protected boolean mayRelay() {
    return true;
  }

  /** Passes the sources to {@code onSources}, best first. */
  protected abstract void findSources(Consumer<List<Source>> onSources);

  protected abstract boolean tryReserveSpace(SnapshotOffer offer);

  protected abstract IncomingSegment createSegment(long byteCount);

  /** Deletes a finished segment of a failed fetch. */
  protected abstract void releaseSegment(long fileId);

  /** Returns the catalog of the storage that {@link #createSegment} writes to. */
  protected abstract SegmentCatalog getCatalog();

  /** Takes over {@code stores}. */
  protected abstract void installSnapshot(
      SnapshotMetadata metadata, byte[] machineMetadata, List<PointStore> stores);

  protected abstract void onFailure();

  /** Runs when the download from {@code address} begins. */
  protected void onDownloadStart(String address) {}

  private void startInSlot() {
    relayWaiters = new ArrayList<>();
    findSources(sources -> requestOffer(sources.iterator()));
  }

  long getGroupId() {
    return groupId;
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

  private void requestOffer(Iterator<Source> sources) {
    if (isCancelled() || !sources.hasNext()) {
      abandonFetch();
      return;
    }
    Source source = sources.next();
    callNode(
        source.nodeId(),
        source.request(),
        reply -> {
          String address = context.map().getAddress(source.nodeId());
          if (!(reply instanceof SnapshotOffer offer) || address == null) {
            requestOffer(sources);
          } else if (tryReserveSpace(offer)) {
            downloadSnapshot(address, offer);
          } else {
            handleFailure(address, offer, Long2LongMaps.EMPTY_MAP, false);
          }
        });
  }

  protected void callNode(long nodeId, Message message, Consumer<Message> onReply) {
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
    onDownloadStart(source);
    SnapshotRelay newRelay =
        mayRelay() ? SnapshotRelay.tryCreate(offer, replicas.snapshotBudget.relayBytes) : null;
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
              openSnapshot(source, offer, localFileIds);
            } else {
              handleFailure(source, offer, localFileIds, false);
            }
          }
        };
    new SnapshotDownload(
            context,
            this::createSegment,
            replicas.snapshotBudget,
            source,
            offer,
            isPaced(),
            this::isCancelled,
            listener)
        .start();
    releaseRelayWaiters();
  }

  private void openSnapshot(String source, SnapshotOffer offer, Long2LongMap localFileIds) {
    MachineImage image = offer.image().mapFileIds(localFileIds::get);
    replicas.openStores(
        groupId,
        image,
        getCatalog(),
        stores -> {
          context.rpc().send(source, new SnapshotRelease(offer.sessionId(), false));
          LOGGER.info(
              "Copied {} bytes of {} from {} in {} ms",
              receivedBytes,
              Ids.formatGroup(groupId),
              source,
              (context.nanoTime() - startNanos) / 1_000_000);
          releaseRelay();
          replicas.snapshotBudget.releaseSlot();
          installSnapshot(offer.metadata(), image.metadata(), stores);
        },
        () -> handleFailure(source, offer, localFileIds, true));
  }

  private void handleFailure(
      String source, SnapshotOffer offer, Long2LongMap localFileIds, boolean isCorrupt) {
    context.rpc().send(source, new SnapshotRelease(offer.sessionId(), isCorrupt));
    localFileIds.values().forEach((long fileId) -> releaseSegment(fileId));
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
    onFailure();
  }
}
