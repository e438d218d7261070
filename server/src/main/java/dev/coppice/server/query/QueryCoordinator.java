package dev.coppice.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.payload.Condition;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.QueryRegion;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.query.admission.CostClass;
import dev.coppice.server.query.admission.QueryMemory;
import dev.coppice.server.query.scan.LocalScanner;
import dev.coppice.server.query.scan.NeighborPayloads;
import dev.coppice.server.query.scan.ProvisionalReply;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits queries and measures their latency. */
public final class QueryCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryCoordinator.class);

  // Estimates of the heap that an active query holds.
  private static final int QUERY_BYTES = 8 << 10;
  private static final int NEIGHBOR_BYTES = 64;

  /** The lowest first limit on a query's payloads, per neighbor. */
  private static final int MIN_PAYLOAD_BYTES = 1 << 10;

  /** The third attempt then has room for the largest payloads. */
  private static final int PAYLOAD_LIMIT_GROWTH = 8;

  private final NodeContext context;
  private final LocalScanner localScanner;
  private final Admission admission;
  private final CoordinatorState shared;
  private final SlowQueryLog slowQueryLog;
  private final QueryMemory memory;

  public QueryCoordinator(NodeContext context, LocalScanner localScanner, Admission admission) {
    this.context = context;
    this.localScanner = localScanner;
    this.admission = admission;
    shared = new CoordinatorState(context, localScanner);
    slowQueryLog = new SlowQueryLog(LOGGER::info, context.nanoTime());
    memory = new QueryMemory(context.caches().queries());
  }

  /** Runs a query that has been validated. */
  public void search(SearchRequest message, Request request) {
    context.counters().increment(Counter.QUERIES);
    context.counters().add(Counter.QUERIES_OFFERED, message.demandCount());
    long nowNanos = context.nanoTime();
    admission.recordDemand(message, nowNanos);
    var query = new ActiveQuery(message, request, nowNanos);
    query.isCharged = memory.tryAcquire(query.byteCount);
    if (!query.isCharged
        || admission.shouldRefuseQuery(
            CostClass.classify(query.getScanNanos(), message), nowNanos)) {
      localScanner.recordDemand(findHomeLabel(message, request), message.demandCount());
      query.replyAsBusy();
    } else if (message.getOptions().payloadSelection() == null) {
      query.startAttempt(message, nowNanos);
    } else {
      // The limit is a guess, which costs another attempt if it is too low.
      long meanBytes = localScanner.estimatePayloadBytes(findHomeLabel(message, request));
      query.startAttemptWithPayloads(
          message.k() * Math.max(MIN_PAYLOAD_BYTES, 2 * meanBytes), nowNanos);
    }
  }

  private long findHomeLabel(SearchRequest message, Request request) {
    CollectionSpec collection =
        context.map().getCollections().getRecord(request.getCollectionId()).spec();
    QueryRegion region =
        QueryRegion.create(collection, message.vector(), message.getOptions().filter());
    return context
        .map()
        .getTree(request.getCollectionId())
        .resolveLikelyLeaf(region.getHomeVector(), message.likelyLeafId())
        .owner();
  }

  private final class ActiveQuery implements QueryListener {
    final long byteCount;
    boolean isCharged;
    private final Request request;
    private final SearchRequest message;
    private final long startNanos;
    private @Nullable NeighborPayloads payloads;

    ActiveQuery(SearchRequest message, Request request, long startNanos) {
      this.request = request;
      this.startNanos = startNanos;
      this.message = message;
      Condition filter = message.getOptions().filter();
      byteCount =
          QUERY_BYTES
              + (filter == null ? 0 : filter.estimateBytes())
              + (long) message.k() * NEIGHBOR_BYTES
              + (long) message.vector().length * Float.BYTES;
    }

    long getScanNanos() {
      return CostClass.estimateFirstScanNanos(message.k());
    }

    void startAttempt(SearchRequest attempt, long nowNanos) {
      HomeScan.start(
          QueryAttempt.create(
              shared,
              request.getCollectionId(),
              request.getRouteVersion(),
              attempt,
              this,
              nowNanos),
          attempt.demandCount(),
          new ProvisionalReply(),
          nowNanos);
    }

    void startAttemptWithPayloads(long desiredBytes, long nowNanos) {
      long maxBytes = (long) message.k() * Payloads.MAX_BYTES;
      payloads =
          new NeighborPayloads(context.caches().queryPayloads(), Math.min(desiredBytes, maxBytes));
      int limitBytes = payloads.getLimitBytes();
      long timeoutMillis = message.timeoutMillis() - NANOSECONDS.toMillis(nowNanos - startNanos);
      if (!payloads.tryReserve()) {
        replyAsBusy();
      } else {
        startAttempt(message.withLimits((int) Math.max(1, timeoutMillis), limitBytes), nowNanos);
      }
    }

    void replyAsBusy() {
      onReply(new BusyReply(createFeedback(getScanNanos(), 0, true).pauseMicros()));
    }

    @Override
    public @Nullable NeighborPayloads getPayloads() {
      return payloads;
    }

    @Override
    public void onPayloadsDropped() {
      int limitBytes = requireNonNull(payloads).getLimitBytes();
      payloads.release();
      if (limitBytes < context.caches().queryPayloads().getMaxLimitBytes()
          && limitBytes < (long) message.k() * Payloads.MAX_BYTES) {
        context.counters().increment(Counter.QUERY_RESTARTS);
        startAttemptWithPayloads((long) PAYLOAD_LIMIT_GROWTH * limitBytes, context.nanoTime());
      } else {
        context.counters().increment(Counter.QUERIES_FAILED);
        onReply(
            new ErrorReply(
                ErrorCode.TOO_LARGE,
                "the payloads of the neighbors exceed the limit of %d bytes; lower k, or list fewer keys in with_payload"
                    .formatted(limitBytes)));
      }
    }

    @Override
    public Admission.Feedback createFeedback(long queryNanos, long delayNanos, boolean isRefused) {
      return admission.createFeedback(
          message, queryNanos, delayNanos, isRefused, context.nanoTime());
    }

    @Override
    public void onReply(Message reply) {
      memory.release(isCharged ? byteCount : 0);
      if (reply instanceof BusyReply) {
        context.counters().increment(Counter.QUERIES_SHED);
      } else {
        long nowNanos = context.nanoTime();
        context.counters().getQueryLatency().recordDuration(nowNanos - startNanos);
        slowQueryLog.recordSearch(request.getCollectionId(), message, reply, startNanos, nowNanos);
      }
      if (reply instanceof SearchReply) {
        context.counters().increment(Counter.QUERIES_ANSWERED);
      }
      if (reply instanceof BusyReply
          || (reply instanceof SearchReply answer && answer.isCongested())) {
        context.counters().increment(Counter.QUERIES_CONGESTED);
      }
      request.reply(reply);
      if (payloads != null) {
        payloads.release();
      }
    }
  }

  /**
   * Returns the 50th and 99th percentile of the latency in milliseconds since the previous call.
   */
  public double[] takeLatencyPercentiles() {
    return context.counters().getQueryLatency().takePercentiles();
  }
}
