package dev.coppice.server.query;

import dev.coppice.server.message.NodeMessage.ScanRequest;

final class QueuedScans {
  private QueuedScans() {}

  /** Returns the first scan of a query. */
  static QueuedScan create(double estimatedMillis) {
    var message = new ScanRequest(1, new float[1], 1, Double.POSITIVE_INFINITY, 0, 0, false);
    return new QueuedScan(message, _ -> {}, 0, 0, estimatedMillis * 1e6);
  }
}
