package dev.coppice.server.query;

import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.ClientMessage.BusyReply;
import dev.coppice.protocol.message.ClientMessage.SearchReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Admits queries and measures their latency. */
public final class QueryCoordinator {
  /** Bounds the heap of queries that wait for other nodes, which no local queue shows. */
  private static final long MAX_ACTIVE_BYTES_PER_CORE = 64 << 20;

  // Estimates of the heap that an active query holds.
  private static final int QUERY_BYTES = 8 << 10;
  private static final int NEIGHBOR_BYTES = 64;

  private final NodeContext context;
  private final LocalScanner localScanner;
  private final Admission admission;
  private final long maxActiveBytes;
  private long activeBytes;

  public QueryCoordinator(NodeContext context, LocalScanner localScanner, Admission admission) {
    this.context = context;
    this.localScanner = localScanner;
    this.admission = admission;
    maxActiveBytes = MAX_ACTIVE_BYTES_PER_CORE * context.workers().getCoreCount();
  }

  /** Runs a query that has been validated. */
  public void search(SearchRequest message, Request request) {
    context.counters().increment(Counter.QUERIES);
    context.counters().add(Counter.QUERIES_OFFERED, message.demandCount());
    long nowNanos = context.nanoTime();
    var query = new ActiveQuery(message, request, nowNanos);
    long scanNanos = CostClass.estimateFirstScanNanos(message.k());
    activeBytes += query.byteCount;
    if (activeBytes > maxActiveBytes
        || (!localScanner.areAllServing(nowNanos) && isAwaitingCopy(message))
        || admission.shouldRefuseQuery(CostClass.classify(scanNanos), nowNanos)) {
      localScanner.recordDemand(
          context.map().getTree().findLikelyLeaf(message.vector()).owner(), message.demandCount());
      query.onReply(new BusyReply(query.getPauseMicros(scanNanos, 0, true)));
    } else {
      QueryExecution.start(context, localScanner, message, query, nowNanos);
    }
  }

  /**
   * Returns whether this node is listed as a read replica of the query's home cell, but has no copy
   * yet. Forwarding such queries would flood the voters that are sending the copy.
   */
  private boolean isAwaitingCopy(SearchRequest message) {
    long label = context.map().getTree().findLikelyLeaf(message.vector()).owner();
    Placement placement = context.map().getPlacement(label);
    return placement != null
        && LongArrayList.wrap(placement.learnerNodeIds()).contains(context.nodeId())
        && !localScanner.isServing(label);
  }

  private final class ActiveQuery implements QueryExecution.Listener {
    final long byteCount;
    private final Request request;
    private final boolean isLastCredit;
    private final long startNanos;

    ActiveQuery(SearchRequest message, Request request, long startNanos) {
      this.request = request;
      this.startNanos = startNanos;
      isLastCredit = message.isLastCredit();
      byteCount =
          QUERY_BYTES
              + (long) message.k() * NEIGHBOR_BYTES
              + (long) message.vector().length * Float.BYTES;
    }

    @Override
    public int getPauseMicros(long queryNanos, long delayNanos, boolean isRefused) {
      long nowNanos = context.nanoTime();
      return isRefused || admission.isCongested(delayNanos, nowNanos)
          ? admission.issueCredit(queryNanos, delayNanos, isLastCredit, nowNanos)
          : 0;
    }

    @Override
    public void onReply(Message reply) {
      activeBytes -= byteCount;
      if (reply instanceof BusyReply) {
        context.counters().increment(Counter.QUERIES_SHED);
      } else {
        context.counters().getQueryLatency().recordDuration(context.nanoTime() - startNanos);
      }
      if (reply instanceof BusyReply
          || (reply instanceof SearchReply answer && answer.pauseMicros() > 0)) {
        context.counters().increment(Counter.QUERIES_CONGESTED);
      }
      request.reply(reply);
    }
  }

  /**
   * Returns the 50th and 99th percentile of the latency in milliseconds since the previous call.
   */
  public double[] takeLatencyPercentiles() {
    return context.counters().getQueryLatency().takePercentiles();
  }
}
