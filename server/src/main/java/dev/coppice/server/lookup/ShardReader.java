package dev.coppice.server.lookup;

import dev.coppice.index.Snapshot;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage;
import dev.coppice.protocol.message.LookupMessage.ExportRequest;
import dev.coppice.protocol.message.LookupMessage.GetPointsRequest;
import dev.coppice.protocol.message.LookupMessage.GetRequest;
import dev.coppice.protocol.message.LookupMessage.PolledScan;
import dev.coppice.protocol.message.LookupMessage.ShardScan;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.Consumer;

/** Serves lookups from the local replicas of ID shards. */
public final class ShardReader {
  private final Scheduler scheduler;
  private final ShardAccess access;
  private final PointGetter getter;
  private final ShardScroller scroller;
  private final ShardExporter exporter;

  public ShardReader(NodeContext context, ReplicaSet replicas) {
    scheduler = context.scheduler();
    access = new ShardAccess(context, replicas);
    MemoryBudget budget =
        context.getMemory().openAccount(Priority.REQUEST, context.getMemory().getHeapBytes() / 8);
    getter = new PointGetter(context, replicas, access, budget);
    scroller = new ShardScroller(context, access);
    exporter = new ShardExporter(context, access);
  }

  public void handleRequest(LookupMessage message, Request request) {
    switch (message) {
      case GetRequest get -> getter.getPoint(get, request);
      case GetPointsRequest get -> getter.getPoints(get, request);
      case ShardScan scan -> scroller.scanShard(scan, request);
      case PolledScan scan -> scroller.scanShard(scan, request);
      case ExportRequest export -> exporter.exportPage(export, request);
      default ->
          request.replyError(
              ErrorCode.INVALID_ARGUMENT, message.getClass().getSimpleName() + " is not a request");
    }
  }

  /**
   * Passes on a snapshot that has every write which was acknowledged before this call, or else
   * answers {@code request}. The receiver must release the snapshot.
   *
   * <p>It does not wait for open intents, whose cells may be unavailable. Those writes are
   * committed, so the snapshot may precede their effect on searches, but has no write that is never
   * applied.
   */
  public void acquireSnapshot(int shardIndex, Request request, Consumer<Snapshot> onReady) {
    access.readShard(
        shardIndex,
        request,
        replica -> {
          Snapshot snapshot = ((IdShard) replica.getMachine()).getRows().acquireSnapshot();
          // Deferred, because a read may complete inside a call of the Raft node.
          scheduler.defer(() -> onReady.accept(snapshot));
        });
  }

  public boolean hasOpenExport() {
    return exporter.hasOpenExport();
  }

  public void expireCursors() {
    exporter.expireCursors();
    scroller.expireFilters();
  }
}
