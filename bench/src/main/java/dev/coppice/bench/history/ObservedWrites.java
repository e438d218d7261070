package dev.coppice.bench.history;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.Write.Outcome;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Derives, from the write requests of several histories, the interval in which each write can have
 * taken effect.
 *
 * <p>A write with an unknown outcome can take effect at any later time, unless it is fenced: its
 * client has abandoned it, and has since had another write to the id acknowledged. A client has
 * abandoned a write once that write and all that it sent earlier have ended. Without this bound,
 * every id would soon have many possible states, and the check would accept almost any answer.
 */
final class ObservedWrites {
  private record Entry(int historyIndex, int client, long abandonedNanos, Write write) {
    boolean isFencedBy(Entry other) {
      return other.historyIndex == historyIndex
          && other.client == client
          && other.write.outcome() == Outcome.ACKNOWLEDGED
          && other.write.startNanos() > abandonedNanos;
    }
  }

  private final Map<Long, List<Entry>> entriesById = new HashMap<>();

  /** Adds all write requests of one history. */
  void addRequests(int historyIndex, List<WriteRequest> requests) {
    for (List<WriteRequest> session :
        requests.stream().collect(groupingBy(WriteRequest::client)).values()) {
      NavigableMap<Long, Long> latestEndByStart = new TreeMap<>();
      long latestEndNanos = Long.MIN_VALUE;
      for (WriteRequest request :
          session.stream().sorted(comparingLong(WriteRequest::startNanos)).toList()) {
        latestEndNanos = Math.max(latestEndNanos, request.endNanos());
        latestEndByStart.put(request.startNanos(), latestEndNanos);
      }
      for (WriteRequest request : session) {
        // A request that started before this one ended may have been sent before it.
        long abandonedNanos =
            Objects.requireNonNull(latestEndByStart.floorEntry(request.endNanos())).getValue();
        for (int row = 0; row < request.ids().length; row++) {
          entriesById
              .computeIfAbsent(request.ids()[row], _ -> new ArrayList<>())
              .add(
                  new Entry(
                      historyIndex, request.client(), abandonedNanos, createWrite(request, row)));
        }
      }
    }
  }

  long[] getIds() {
    return entriesById.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /**
   * Returns all writes on the clock of one history. The intervals of the other histories grow by
   * {@code skewNanos} at both ends, so each contains the true interval on that clock.
   */
  List<Write> getWrites(int historyIndex, long skewNanos) {
    var writes = new ArrayList<Write>();
    for (List<Entry> entries : entriesById.values()) {
      var widened = new ArrayList<Write>(entries.size());
      for (Entry entry : entries) {
        long marginNanos = entry.historyIndex == historyIndex ? 0 : skewNanos;
        Write write = entry.write;
        widened.add(
            withInterval(write, write.startNanos() - marginNanos, write.endNanos() + marginNanos));
      }
      for (int index = 0; index < entries.size(); index++) {
        Write write = widened.get(index);
        writes.add(
            write.outcome() == Outcome.UNKNOWN
                ? withInterval(
                    write, write.startNanos(), findFenceNanos(entries.get(index), entries, widened))
                : write);
      }
    }
    return writes;
  }

  /**
   * Returns the {@link Write#endNanos} of an unknown write. It precedes its fence, so the fence
   * itself supersedes it. A write that starts and ends during the fence must not.
   */
  private static long findFenceNanos(Entry unknown, List<Entry> entries, List<Write> widened) {
    long fenceNanos = Long.MAX_VALUE;
    for (int index = 0; index < entries.size(); index++) {
      Write fence = widened.get(index);
      if (unknown.isFencedBy(entries.get(index)) && fence.startNanos() <= fenceNanos) {
        boolean containsOtherWrite =
            widened.stream()
                .anyMatch(
                    other ->
                        other.startNanos() >= fence.startNanos()
                            && other.endNanos() < fence.endNanos());
        fenceNanos =
            Math.min(fenceNanos, containsOtherWrite ? fence.endNanos() : fence.startNanos() - 1);
      }
    }
    return fenceNanos;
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

  private static Write withInterval(Write write, long startNanos, long endNanos) {
    return new Write(write.id(), write.vector(), startNanos, endNanos, write.outcome());
  }
}
