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
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.Consumer;

/** Serves lookups from the local replicas of ID shards. */
public final class ShardReader {
  private final ShardAccess access;
  private final PointGetter getter;
  private final ShardScroller scroller;
  private final ShardExporter exporter;

  public ShardReader(NodeContext context, ReplicaSet replicas) {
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
   */
  public void acquireSnapshot(int shardIndex, Request request, Consumer<Snapshot> onReady) {
    access.readShard(
        shardIndex, request, replica -> access.acquireSnapshot(replica, onReady, request::reply));
  }

  public void expireCursors() {
    exporter.expireCursors();
    scroller.expireFilters();
  }
}
