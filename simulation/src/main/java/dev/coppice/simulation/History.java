package dev.coppice.simulation;

import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.oracle.Oracle;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.WriteHistory;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.client.SearchResult.Neighbor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** What the clients sent and received, on the global virtual clock. */
final class History {
  private static final int ANSWERS_PER_BATCH = 32;

  private record Lookup(long id, float @Nullable [] vector, long startNanos, long endNanos) {}

  private final List<Write> writes = new ArrayList<>();
  private final List<Lookup> lookups = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();

  void addWrite(Write write) {
    writes.add(write);
  }

  void addLookup(long id, float @Nullable [] vector, long startNanos, long endNanos) {
    lookups.add(new Lookup(id, vector, startNanos, endNanos));
  }

  /** Records an exact result, or the prefix of a partial result that claims to be exact. */
  void addSearch(Query query, SearchResult result, long startNanos, long endNanos) {
    List<Neighbor> neighbors = result.neighbors();
    int k = query.k();
    if (result instanceof SearchResult.Partial partial) {
      if (!query.allowPartial()) {
        throw new AssertionError("a query with allowPartial=false returned " + partial);
      }
      neighbors =
          neighbors.stream()
              .takeWhile(neighbor -> neighbor.distance() < partial.exactWithinDistance())
              .toList();
      k = neighbors.size();
    }
    if (k > 0) {
      long[] ids = neighbors.stream().mapToLong(Neighbor::id).toArray();
      double[] distances = neighbors.stream().mapToDouble(Neighbor::squaredDistance).toArray();
      answers.add(new Answer(query.vector(), k, startNanos, endNanos, ids, distances));
    }
  }

  /**
   * Checks and discards the recorded reads, and describes each that the writes cannot explain. Call
   * it when no write is pending.
   */
  List<String> findViolations() {
    var writeHistory = new WriteHistory(writes);
    var violations = new ArrayList<String>();
    for (Lookup lookup : lookups) {
      if (!writeHistory.isPossibleState(
          lookup.id(), lookup.vector(), lookup.startNanos(), lookup.endNanos())) {
        violations.add(
            "get startNanos=%d endNanos=%d: vector=%s is not a possible state of id=%s"
                .formatted(
                    lookup.startNanos(),
                    lookup.endNanos(),
                    Arrays.toString(lookup.vector()),
                    Long.toUnsignedString(lookup.id())));
      }
    }
    long[] ids = writes.stream().mapToLong(Write::id).distinct().toArray();
    answers.stream()
        .gather(Gatherers.windowFixed(ANSWERS_PER_BATCH))
        .forEach(batch -> violations.addAll(checkSearches(batch, ids, writeHistory)));
    lookups.clear();
    answers.clear();
    return violations;
  }

  /** Gives the oracle only the writes that {@code batch} may observe: it scans each per answer. */
  private static List<String> checkSearches(List<Answer> batch, long[] ids, WriteHistory history) {
    long startNanos = batch.stream().mapToLong(Answer::startNanos).min().orElseThrow();
    long endNanos = batch.getLast().endNanos();
    var observableWrites = new ArrayList<Write>();
    for (long id : ids) {
      observableWrites.addAll(history.getPossibleStates(id, startNanos, endNanos));
    }
    var violations = new ArrayList<String>();
    new TreeMap<>(Oracle.checkAnswers(batch, new WriteHistory(observableWrites)))
        .forEach(
            (index, defect) -> {
              Answer answer = batch.get(index);
              violations.add(
                  "search k=%d startNanos=%d endNanos=%d: %s"
                      .formatted(answer.k(), answer.startNanos(), answer.endNanos(), defect));
            });
    return violations;
  }
}
