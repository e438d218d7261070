package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import java.util.function.Consumer;

/**
 * Describes the slow searches of one event loop, at a bounded rate. A line has no vector and no
 * value of a filter, which a purge could not erase from a log.
 */
final class SlowQueryLog {
  private static final long MIN_DURATION_NANOS = MILLISECONDS.toNanos(100);
  private static final long LINE_INTERVAL_NANOS = SECONDS.toNanos(5);

  private final Consumer<String> output;
  private long nextLineNanos;
  private long omittedCount;

  SlowQueryLog(Consumer<String> output, long nowNanos) {
    this.output = output;
    nextLineNanos = nowNanos;
  }

  void recordSearch(
      int collectionId, SearchRequest request, Message reply, long startNanos, long endNanos) {
    if (endNanos - startNanos < MIN_DURATION_NANOS) {
      return;
    }
    if (endNanos - nextLineNanos < 0) {
      omittedCount++;
      return;
    }
    output.accept(
        "slow search: duration_ms=%d collection_id=%d k=%d has_filter=%b %s omitted_count=%d"
            .formatted(
                NANOSECONDS.toMillis(endNanos - startNanos),
                collectionId,
                request.k(),
                request.getOptions().filter() != null,
                describeReply(reply),
                omittedCount));
    omittedCount = 0;
    nextLineNanos = endNanos + LINE_INTERVAL_NANOS;
  }

  private static String describeReply(Message reply) {
    return switch (reply) {
      case SearchReply result ->
          "home_cell=%d cells_visited=%d nodes_visited=%d vectors_scanned=%d"
              .formatted(
                  result.homeLabel(),
                  result.cellsVisited(),
                  result.nodesVisited(),
                  result.vectorsScanned());
      case ErrorReply error -> "error=" + error.code();
      default -> "reply=" + reply.getClass().getSimpleName();
    };
  }
}
