package dev.coppice.bench.history;

import dev.coppice.bench.history.HistoryEvent.Export;
import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.PayloadRead;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;

/** Refuses events whose array lengths do not fit each other or the dimension of earlier events. */
final class ShapeChecker {
  /** 0 until an event has a vector. */
  private int dimension;

  void checkEvent(HistoryEvent event) {
    switch (event) {
      case WriteRequest write when write.vectors().length > 0 ->
          checkRows(event, write.ids().length, write.vectors());
      case Get get when get.vector().length > 0 -> checkRows(event, 1, get.vector());
      case Export export -> checkRows(event, export.ids().length, export.vectors());
      case Search search -> {
        checkRows(event, 1, search.vector());
        if (search.k() < 1 || search.ids().length != search.squaredDistances().length) {
          throw new IllegalArgumentException(
              "the search with start_nanos=%d has k=%d, %d ids and %d distances"
                  .formatted(
                      event.startNanos(),
                      search.k(),
                      search.ids().length,
                      search.squaredDistances().length));
        }
      }
      case PayloadRead read when read.ids().length != read.revisions().length ->
          throw new IllegalArgumentException(
              "the payload read with start_nanos=%d has %d ids and %d revisions"
                  .formatted(event.startNanos(), read.ids().length, read.revisions().length));
      default -> {}
    }
  }

  private void checkRows(HistoryEvent event, int rowCount, float[] vectors) {
    if (dimension == 0 && rowCount > 0) {
      dimension = Math.max(1, vectors.length / rowCount);
    }
    if (vectors.length != (long) rowCount * dimension) {
      throw new IllegalArgumentException(
          "the event with start_nanos=%d has %d components for %d vectors of dimension=%d"
              .formatted(event.startNanos(), vectors.length, rowCount, dimension));
    }
  }
}
