package dev.coppice.bench.history;

import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.Write.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Derives, from the write requests of several histories, the interval in which each write can have
 * taken effect.
 *
 * <p>A write with an unknown outcome precedes every write that starts after its call has ended.
 * Until one of those is acknowledged, a read at any later time may observe it or not.
 */
final class ObservedWrites {
  private record Entry(int historyIndex, Write write) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<Entry> updateEntries = new ArrayList<>();

  /** Adds all write requests of one history. */
  void addRequests(int historyIndex, List<WriteRequest> requests) {
    for (WriteRequest request : requests) {
      for (int row = 0; row < request.ids().length; row++) {
        entries.add(new Entry(historyIndex, createWrite(request, row)));
      }
    }
  }

  void addUpdate(int historyIndex, PayloadUpdate update) {
    updateEntries.add(
        new Entry(
            historyIndex,
            new Write(
                update.id(),
                new float[] {update.revision()},
                update.startNanos(),
                update.endNanos(),
                update.outcome())));
  }

  long[] getIds() {
    return entries.stream().mapToLong(entry -> entry.write.id()).sorted().distinct().toArray();
  }

  /**
   * Returns all writes on the clock of one history. The intervals of the other histories grow by
   * {@code skewNanos} at both ends, so each contains the true interval on that clock.
   */
  List<Write> getWrites(int historyIndex, long skewNanos) {
    return alignWrites(entries.stream(), historyIndex, skewNanos);
  }

  /** Like {@link #getWrites}, with the payload updates, and with revisions in place of vectors. */
  List<Write> getRevisionWrites(int historyIndex, long skewNanos) {
    float[] firstRevision = {CheckedPayloads.FIRST_REVISION};
    Stream<Entry> resets =
        entries.stream()
            .map(
                entry ->
                    new Entry(
                        entry.historyIndex,
                        new Write(
                            entry.write.id(),
                            entry.write.vector() == null ? null : firstRevision,
                            entry.write.startNanos(),
                            entry.write.endNanos(),
                            entry.write.outcome())));
    return alignWrites(Stream.concat(resets, updateEntries.stream()), historyIndex, skewNanos);
  }

  private static List<Write> alignWrites(Stream<Entry> entries, int historyIndex, long skewNanos) {
    return entries
        .map(
            entry -> widenInterval(entry.write, entry.historyIndex == historyIndex ? 0 : skewNanos))
        .toList();
  }

  private static Write createWrite(WriteRequest request, int row) {
    long id = request.ids()[row];
    Outcome outcome = Outcome.ACKNOWLEDGED;
    if (LongArrayList.wrap(request.unknownIds()).contains(id)) {
      outcome = Outcome.UNKNOWN;
    } else if (LongArrayList.wrap(request.refusedIds()).contains(id)) {
      outcome = Outcome.REFUSED;
    }
    int dimension = request.vectors().length / request.ids().length;
    float[] vector =
        dimension == 0
            ? null
            : Arrays.copyOfRange(request.vectors(), row * dimension, (row + 1) * dimension);
    return new Write(id, vector, request.startNanos(), request.endNanos(), outcome);
  }

  private static Write widenInterval(Write write, long marginNanos) {
    return new Write(
        write.id(),
        write.vector(),
        write.startNanos() - marginNanos,
        write.endNanos() + marginNanos,
        write.outcome());
  }
}
