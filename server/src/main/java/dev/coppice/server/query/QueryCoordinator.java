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

  private final NodeContext context;
  private final ScanService scanService;
  private final LoadMeter loadMeter;
  private final Histogram latencyMicros = new Histogram(2);

  public QueryCoordinator(NodeContext context, ScanService scanService, LoadMeter loadMeter) {
    this.context = context;
    this.scanService = scanService;
    this.loadMeter = loadMeter;
  }

  /** Runs a query that has been validated. */
  public void search(SearchRequest message, Request request) {
    context.counters().increment(Counter.QUERIES);
    if (loadMeter.shouldShedQuery()) {
      context.counters().increment(Counter.QUERIES_SHED);
      scanService.recordShedQuery(context.map().getTree().findLikelyLeaf(message.vector()).owner());
      request.reply(OVERLOADED_REPLY);
      return;
    }
    long startNanos = context.nanoTime();
    QueryExecution.start(
        context,
        scanService,
        message,
        reply -> {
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
