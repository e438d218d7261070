package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.SearchRequest;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import org.HdrHistogram.Histogram;

/** Admits queries and measures their latency. */
public final class QueryCoordinator {
  private static final ErrorReply OVERLOADED_REPLY =
      new ErrorReply(
          ErrorCode.OVERLOADED, "the node has more queries than it can serve; retry later");

  /** Their cost is in messages, which the scan backlog does not show. */
  private static final int MAX_WIDE_QUERY_COUNT = 4;

  /** Bounds the load that one request can claim. */
  private static final int MAX_WITHHELD_COUNT = 1000;

  /** Bounds the heap of queries that wait for other nodes, which no local queue shows. */
  private static final long MAX_ACTIVE_BYTES_PER_CORE = 64 << 20;

  // Estimates of the heap that an active query holds.
  private static final int QUERY_BYTES = 8 << 10;
  private static final int NEIGHBOR_BYTES = 64;

  private final NodeContext context;
  private final ScanService scanService;
  private final QueryExecution.LocalScanner localScanner;
  private final LoadMeter loadMeter;
  private final Histogram latencyMicros = new Histogram(2);
  private final long maxActiveBytes;
  private long activeBytes;
  private int wideQueryCount;

  public QueryCoordinator(NodeContext context, ScanService scanService, LoadMeter loadMeter) {
    this.context = context;
    this.scanService = scanService;
    localScanner = scanService::tryScanUnderLease;
    this.loadMeter = loadMeter;
    maxActiveBytes = MAX_ACTIVE_BYTES_PER_CORE * context.workers().getCoreCount();
  }

  /** Runs a query that has been validated. */
  public void search(SearchRequest message, Request request) {
    context.counters().increment(Counter.QUERIES);
    long byteCount =
        QUERY_BYTES
            + (long) message.k() * NEIGHBOR_BYTES
            + (long) message.vector().length * Float.BYTES;
    int wideCount = message.isWide() ? 1 : 0;
    boolean isShed =
        loadMeter.shouldShedQuery()
            || activeBytes + byteCount > maxActiveBytes
            || wideQueryCount + wideCount > MAX_WIDE_QUERY_COUNT;
    int refusedCount =
        Math.clamp(message.withheldCount(), 0, MAX_WITHHELD_COUNT) + (isShed ? 1 : 0);
    if (refusedCount > 0) {
      scanService.recordRefusedQueries(
          context.map().getTree().findLikelyLeaf(message.vector()).owner(), refusedCount);
    }
    if (isShed) {
      context.counters().increment(Counter.QUERIES_SHED);
      request.reply(OVERLOADED_REPLY);
      return;
    }
    wideQueryCount += wideCount;
    activeBytes += byteCount;
    long startNanos = context.nanoTime();
    QueryExecution.start(
        context,
        localScanner,
        message,
        reply -> {
          wideQueryCount -= wideCount;
          activeBytes -= byteCount;
          latencyMicros.recordValue(NANOSECONDS.toMicros(context.nanoTime() - startNanos));
          request.reply(reply);
        });
  }

  /**
   * Returns the 50th and 99th percentile of the latency in milliseconds since the previous call.
   */
  public double[] takeLatencyPercentiles() {
    double[] percentiles = {
      latencyMicros.getValueAtPercentile(50) / 1e3, latencyMicros.getValueAtPercentile(99) / 1e3
    };
    latencyMicros.reset();
    return percentiles;
  }
}
