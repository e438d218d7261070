package dev.coppice.server.replica.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentStorage;
import dev.coppice.index.StoreManifest;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.raft.RaftNode;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.SnapshotMessage.AttachmentRequest;
import dev.coppice.server.message.SnapshotMessage.ChunkReply;
import dev.coppice.server.message.SnapshotMessage.ChunkRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import dev.coppice.server.message.SnapshotMessage.SnapshotRelease;
import dev.coppice.server.message.SnapshotMessage.SnapshotRequest;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceReply;
import dev.coppice.server.message.SnapshotMessage.SnapshotSourceRequest;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.MemberIds;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.replica.maintenance.Scrubber;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves snapshots to caches, and to new and lagging replicas: from this node's files, or as it
 * receives them.
 */
public final class SnapshotServer {
  /** Bounds the files that copies keep from being deleted. */
  private static final int MAX_SESSION_COUNT = 8;

  /** The further sessions for receivers that have none while another receiver has several. */
  private static final int MAX_EXTRA_SESSION_COUNT = 4;

  static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(8);

  /** Sending costs 3 to 7 ns of CPU per byte with TLS, so copies take up to half of a core. */
  private static final double BYTES_PER_SECOND_PER_CORE = 100e6;

  /**
   * The copy of a splitting cell's new half takes this long. At full speed it would stall the nodes
   * that serve the hot donor.
   */
  private static final long STAGING_COPY_NANOS = SECONDS.toNanos(2);

  /** A replica that asks this long after the first of a tree starts a new one. */
  static final long TREE_LIFETIME_NANOS = SECONDS.toNanos(4);

  /** One receiver's access to a snapshot, which is either pinned here or relayed. */
  private static final class Session {
    final @Nullable PinnedImage pinned;
    final @Nullable SnapshotRelay relay;
    final long[] fileIds;

    /** Holds the files of a pinned snapshot. */
    final @Nullable SegmentStorage storage;

    /** Whether it counts against {@link #MAX_SESSION_COUNT}. */
    boolean isLimited;

    long receiverNodeId;
    long lastUseNanos;

    /** The least time per byte of a pinned snapshot, besides the limit of the node. */
    DoubleSupplier nanosPerByte = () -> 0;

    long nextSendNanos;

    Session(
        @Nullable PinnedImage pinned,
        @Nullable SnapshotRelay relay,
        long[] fileIds,
        @Nullable SegmentStorage storage) {
      this.storage = storage;
      this.pinned = pinned;
      this.relay = relay;
      this.fileIds = fileIds;
    }

    MemorySegment mapFile(long fileId) {
      return requireNonNull(storage).map(fileId);
    }
  }

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Scrubber scrubber;
  private final Long2ObjectMap<Session> sessions = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<SnapshotTree> treesByGroupId = new Long2ObjectOpenHashMap<>();
  private long nextSendNanos;

  public SnapshotServer(ReplicaSet replicas, Scrubber scrubber) {
    this.replicas = replicas;
    this.context = replicas.context;
    this.scrubber = scrubber;
  }

  /** Tells a new replica of a group that this node leads where to copy from. */
  public void chooseSource(SnapshotSourceRequest message, Request request) {
    long groupId = message.groupId();
    Replica replica = replicas.getServing(groupId);
    if (replica == null || !replica.getRaft().isLeader()) {
      request.reply(replicas.createRedirect(groupId));
      return;
    }
    SnapshotTree tree = treesByGroupId.get(groupId);
    // A node that asks again has lost its source, and so have the nodes that copy from it.
    if (tree == null || tree.includes(message.nodeId())) {
      tree = startTree(replica);
    }
    long sourceNodeId =
        tree.addReceiver(
            message.nodeId(),
            SnapshotTree.getMachineId(context.map(), message.nodeId()),
            chooseVoter(replica.getRaft(), message.nodeId()),
            context.nanoTime());
    request.reply(new SnapshotSourceReply(sourceNodeId, replica.isPacedCopy(message.nodeId())));
  }

  /** Returns a random current follower, or else the leader, which also sends every write. */
  private long chooseVoter(RaftNode raft, long receiverNodeId) {
    long[] nodeIds =
        Arrays.stream(raft.getConfiguration().voters())
            .filter(member -> member != raft.getMemberId() && raft.isCaughtUp(member))
            .map(Ids::getNodeId)
            .filter(nodeId -> nodeId != receiverNodeId)
            .toArray();
    return nodeIds.length == 0
        ? context.nodeId()
        : nodeIds[context.scheduler().getRandom().nextInt(nodeIds.length)];
  }

  private SnapshotTree startTree(Replica replica) {
    long byteCount =
        replica.getMachine().getStores().stream().mapToLong(PointStore::getByteCount).sum();
    var tree = new SnapshotTree(byteCount / context.tuning().chunkBytes());
    long groupId = replica.getGroupId();
    treesByGroupId.put(groupId, tree);
    context.scheduler().schedule(TREE_LIFETIME_NANOS, () -> treesByGroupId.remove(groupId, tree));
    return tree;
  }

  public void openSession(SnapshotRequest message, Request request) {
    Replica replica = replicas.getServing(message.groupId());
    SnapshotFetch fetch = replicas.findSnapshotFetch(message.groupId());
    if (replica != null && replica.getRaft().getAppliedIndex() >= message.minIndex()) {
      if (offerCopy(replica, message.nodeId(), request)) {
        replicas.getSpools().startSpool(replica, message.nodeId());
      }
    } else if (fetch != null && message.allowsRelay()) {
      offerFetch(fetch, message.minIndex(), request);
    } else {
      request.reply(replicas.createRedirect(message.groupId()));
    }
  }

  /** Offers the snapshot that {@code fetch} receives, if its index is at least {@code minIndex}. */
  public void offerFetch(SnapshotFetch fetch, long minIndex, Request request) {
    fetch.awaitRelay(
        relay -> {
          if (relay == null || relay.offer.metadata().index() < minIndex) {
            request.reply(replicas.createRedirect(fetch.getGroupId()));
          } else {
            offerRelay(relay, request);
          }
        });
  }

  /** Pins the state of {@code copy}, and offers it. Returns false if it has refused instead. */
  public boolean offerCopy(GroupCopy copy, long receiverNodeId, Request request) {
    var pinned = new PinnedImage(copy.getMachine());
    long[] holderNodeIds =
        sessions.values().stream()
            .filter(session -> session.isLimited)
            .mapToLong(session -> session.receiverNodeId)
            .toArray();
    if (pinned.getImage().getFileIds().length > 0
        && !canOpenSession(receiverNodeId, holderNodeIds)) {
      pinned.close();
      request.replyError(
          ErrorCode.OVERLOADED,
          "the node already serves %d snapshots".formatted(holderNodeIds.length));
      return false;
    }
    offerImage(copy, pinned, receiverNodeId, /* isLimited= */ true, request);
    return true;
  }

  /**
   * Offers an attachment. A member that needs an applied one gets a snapshot instead. These
   * sessions need no limit, because the node builds only a few attachments at a time.
   */
  public void offerAttachment(AttachmentRequest message, Request request) {
    Replica replica = replicas.find(message.groupId());
    PointStore store =
        replica == null ? null : replica.getAttachments().findStore(message.attachmentId());
    if (replica != null && store != null) {
      offerImage(
          replica,
          new PinnedImage(new byte[0], List.of(store)),
          message.nodeId(),
          /* isLimited= */ false,
          request);
      return;
    }
    if (replica != null) {
      replica.updateRaft(raft -> raft.trimLog(0));
    }
    request.replyError(ErrorCode.NOT_FOUND, "the attachment has been applied or dropped");
  }

  private void offerImage(
      GroupCopy copy, PinnedImage pinned, long receiverNodeId, boolean isLimited, Request request) {
    long[] fileIds = pinned.getImage().getFileIds();
    SegmentStorage storage = copy.getSegmentStorage();
    long[] fileSizes =
        Arrays.stream(fileIds).map(fileId -> storage.map(fileId).byteSize()).toArray();
    var session = new Session(pinned, null, fileIds, storage);
    session.receiverNodeId = receiverNodeId;
    session.isLimited = isLimited;
    double stagingNanosPerByte = (double) STAGING_COPY_NANOS / Arrays.stream(fileSizes).sum();
    session.nanosPerByte = () -> copy.getMachine().isStaging() ? stagingNanosPerByte : 0;
    sendOffer(session, copy.getSnapshotMetadata(), pinned.getImage(), fileSizes, request);
  }

  /** One receiver with a slow disk or link can hold all regular sessions for minutes. */
  private static boolean canOpenSession(long receiverNodeId, long[] holderNodeIds) {
    return holderNodeIds.length < MAX_SESSION_COUNT
        || (holderNodeIds.length < MAX_SESSION_COUNT + MAX_EXTRA_SESSION_COUNT
            && !MemberIds.contains(holderNodeIds, receiverNodeId)
            && Arrays.stream(holderNodeIds).distinct().count() < holderNodeIds.length);
  }

  private void offerRelay(SnapshotRelay relay, Request request) {
    relay.retain();
    SnapshotOffer offer = relay.offer;
    context.counters().increment(Counter.SNAPSHOTS_RELAYED);
    sendOffer(
        new Session(null, relay, offer.image().getFileIds(), null),
        offer.metadata(),
        offer.image(),
        offer.fileSizes(),
        request);
  }

  private void sendOffer(
      Session session,
      SnapshotMetadata metadata,
      MachineImage image,
      long[] fileSizes,
      Request request) {
    long sessionId = context.scheduler().getRandom().nextLong();
    session.lastUseNanos = context.nanoTime();
    sessions.put(sessionId, session);
    request.reply(new SnapshotOffer(sessionId, metadata, image, fileSizes));
    for (StoreManifest store : image.stores()) {
      context.counters().add(Counter.COPIED_BYTES, store.getBufferedContentBytes());
    }
    if (fileSizes.length == 0) {
      closeSession(new SnapshotRelease(sessionId, false));
    }
  }

  /** A relayed chunk goes out as it arrives, at the rate of the tree's root. */
  public void readChunk(ChunkRequest message, Request request) {
    Session session = findSession(message, request);
    if (session == null) {
      return;
    }
    session.lastUseNanos = context.nanoTime();
    long fileBytes =
        session.relay != null
            ? session.relay.getFileSize(message.fileId())
            : session.mapFile(message.fileId()).byteSize();
    if (message.offset() == fileBytes) {
      sendChunk(session, new byte[0], request); // The request only renews the session.
      return;
    }
    if (session.relay != null) {
      session.relay.readChunk(
          message.fileId(), message.offset(), bytes -> sendChunk(session, bytes, request));
      return;
    }
    long nowNanos = context.nanoTime();
    long byteCount = sliceChunk(session, message).byteSize();
    double bytesPerNano = BYTES_PER_SECOND_PER_CORE * context.workers().getCoreCount() / 1e9;
    long slotNanos = Math.max(nowNanos, nextSendNanos);
    nextSendNanos = slotNanos + (long) (byteCount / bytesPerNano);
    long sendNanos = Math.max(slotNanos, session.nextSendNanos);
    session.nextSendNanos = sendNanos + (long) (byteCount * session.nanosPerByte.getAsDouble());
    context
        .scheduler()
        .schedule(
            sendNanos - nowNanos,
            () -> {
              if (findSession(message, request) != null) {
                sendChunk(
                    session, sliceChunk(session, message).toArray(ValueLayout.JAVA_BYTE), request);
              }
            });
  }

  public void closeSession(SnapshotRelease message) {
    Session session = sessions.remove(message.sessionId());
    if (session != null && session.pinned != null) {
      if (message.isCorrupt()) {
        scrubber.verifyFiles(session.fileIds);
      }
      session.pinned.close();
    }
    if (session != null && session.relay != null) {
      session.relay.release();
    }
  }

  /** Ends the sessions whose receivers have gone, so that they pin no files. */
  public void expireSessions() {
    for (long sessionId : sessions.keySet().toLongArray()) {
      if (context.nanoTime() - sessions.get(sessionId).lastUseNanos > IDLE_TIMEOUT_NANOS) {
        closeSession(new SnapshotRelease(sessionId, false));
      }
    }
  }

  private void sendChunk(Session session, byte @Nullable [] bytes, Request request) {
    if (bytes == null) {
      request.replyError(ErrorCode.NOT_FOUND, "the relayed download has ended");
      return;
    }
    session.lastUseNanos = context.nanoTime();
    request.reply(new ChunkReply(bytes));
    context.counters().add(Counter.COPIED_BYTES, bytes.length);
    context.counters().add(Counter.COPY_NANOS, context.nanoTime() - session.lastUseNanos);
  }

  /** Returns the session that has the file, or answers {@code request} with an error. */
  private @Nullable Session findSession(ChunkRequest message, Request request) {
    Session session = sessions.get(message.sessionId());
    if (session == null || !LongArrayList.wrap(session.fileIds).contains(message.fileId())) {
      request.replyError(ErrorCode.NOT_FOUND, "the snapshot session has ended");
      return null;
    }
    return session;
  }

  private MemorySegment sliceChunk(Session session, ChunkRequest message) {
    MemorySegment rest = session.mapFile(message.fileId()).asSlice(message.offset());
    return rest.asSlice(0, Math.min(context.tuning().chunkBytes(), rest.byteSize()));
  }
}
