package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.index.StoreManifest;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.raft.RaftNode;
import dev.coppice.server.message.NodeMessage.ChunkReply;
import dev.coppice.server.message.NodeMessage.ChunkRequest;
import dev.coppice.server.message.NodeMessage.SnapshotOffer;
import dev.coppice.server.message.NodeMessage.SnapshotRelease;
import dev.coppice.server.message.NodeMessage.SnapshotRequest;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Serves snapshots to new and lagging replicas, within this node's copy budget. */
public final class SnapshotServer {
  private static final int MAX_SESSION_COUNT = 3;
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(8);

  /** Sending costs 3 to 7 ns of CPU per byte with TLS, so copies take up to half of a core. */
  private static final double BYTES_PER_SECOND_PER_CORE = 80e6;

  /**
   * A voter starts at most one copy of a cell in this time. The voters of a hot cell are the most
   * loaded nodes, and its first read replicas are ready to send the other copies by then.
   */
  private static final long VOTER_COPY_INTERVAL_NANOS = MILLISECONDS.toNanos(1500);

  private static final class Session {
    final PinnedImage pinned;
    final long[] fileIds;
    long lastUseNanos;

    Session(PinnedImage pinned, long nowNanos) {
      this.pinned = pinned;
      fileIds = pinned.getImage().getFileIds();
      lastUseNanos = nowNanos;
    }
  }

  private final ReplicaSet replicas;
  private final NodeContext context;
  private final Scrubber scrubber;
  private final Long2ObjectMap<Session> sessions = new Long2ObjectLinkedOpenHashMap<>();
  private final LongSet recentlyCopiedLabels = new LongOpenHashSet();
  private long nextSendNanos;

  public SnapshotServer(ReplicaSet replicas, Scrubber scrubber) {
    this.replicas = replicas;
    this.context = replicas.context;
    this.scrubber = scrubber;
  }

  public void openSession(SnapshotRequest message, Request request) {
    Replica replica = replicas.getServing(message.groupId());
    if (replica == null || replica.getRaft().getAppliedIndex() < message.minIndex()) {
      request.reply(replicas.createRedirect(message.groupId()));
      return;
    }
    if (recentlyCopiedLabels.contains(message.groupId())) {
      request.replyError(
          ErrorCode.OVERLOADED, "this voter has just started a copy of cell " + message.groupId());
      return;
    }
    var session = new Session(new PinnedImage(replica.getMachine()), context.nanoTime());
    if (session.fileIds.length > 0 && sessions.size() >= MAX_SESSION_COUNT) {
      session.pinned.close();
      request.replyError(
          ErrorCode.OVERLOADED, "the node already serves %d snapshots".formatted(sessions.size()));
      return;
    }
    long sessionId = context.scheduler().getRandom().nextLong();
    long[] fileSizes =
        Arrays.stream(session.fileIds).map(fileId -> mapFile(fileId).byteSize()).toArray();
    request.reply(
        new SnapshotOffer(
            sessionId,
            replica.getRaft().getPersistentState().snapshot(),
            session.pinned.getImage(),
            fileSizes));
    for (StoreManifest store : session.pinned.getImage().stores()) {
      context
          .counters()
          .add(Counter.COPIED_BYTES, (long) Float.BYTES * store.bufferedVectors().length);
    }
    if (session.fileIds.length == 0) {
      session.pinned.close();
    } else {
      sessions.put(sessionId, session);
      deferFurtherCopies(replica);
    }
  }

  private void deferFurtherCopies(Replica replica) {
    long groupId = replica.getGroupId();
    RaftNode raft = replica.getRaft();
    if (Ids.isCell(groupId) && raft.getConfiguration().isVoter(raft.getMemberId())) {
      recentlyCopiedLabels.add(groupId);
      context
          .scheduler()
          .schedule(VOTER_COPY_INTERVAL_NANOS, () -> recentlyCopiedLabels.remove(groupId));
    }
  }

  public void readChunk(ChunkRequest message, Request request) {
    Session session = findSession(message, request);
    if (session == null) {
      return;
    }
    long nowNanos = context.nanoTime();
    long delayNanos = Math.max(0, nextSendNanos - nowNanos);
    double bytesPerNano = BYTES_PER_SECOND_PER_CORE * context.workers().getCoreCount() / 1e9;
    nextSendNanos = nowNanos + delayNanos + (long) (sliceChunk(message).byteSize() / bytesPerNano);
    context.scheduler().schedule(delayNanos, () -> sendChunk(message, request));
  }

  public void closeSession(SnapshotRelease message) {
    Session session = sessions.remove(message.sessionId());
    if (session != null) {
      if (message.isCorrupt()) {
        scrubber.verifyFiles(session.fileIds);
      }
      session.pinned.close();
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

  private void sendChunk(ChunkRequest message, Request request) {
    Session session = findSession(message, request);
    if (session != null) {
      session.lastUseNanos = context.nanoTime();
      byte[] bytes = sliceChunk(message).toArray(ValueLayout.JAVA_BYTE);
      request.reply(new ChunkReply(bytes));
      context.counters().add(Counter.COPIED_BYTES, bytes.length);
      context.counters().add(Counter.COPY_NANOS, context.nanoTime() - session.lastUseNanos);
    }
  }

  /** Returns the session that pins the file, or answers {@code request} with an error. */
  private @Nullable Session findSession(ChunkRequest message, Request request) {
    Session session = sessions.get(message.sessionId());
    if (session == null || !LongArrayList.wrap(session.fileIds).contains(message.fileId())) {
      request.replyError(ErrorCode.NOT_FOUND, "the snapshot session has ended");
      return null;
    }
    return session;
  }

  private MemorySegment sliceChunk(ChunkRequest message) {
    MemorySegment rest = mapFile(message.fileId()).asSlice(message.offset());
    return rest.asSlice(0, Math.min(context.tuning().chunkBytes(), rest.byteSize()));
  }

  private MemorySegment mapFile(long fileId) {
    return replicas.store.getSegments().map(fileId);
  }
}
