package dev.coppice.bench.history;

import dev.coppice.bench.history.HistoryEvent.Get;
import dev.coppice.bench.history.HistoryEvent.Search;
import dev.coppice.bench.oracle.Answer;
import dev.coppice.bench.oracle.Neighbors;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.bench.oracle.WriteHistory;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a write with an unknown outcome survives once a read has observed it: each later get
 * or export shows that write, or one that may follow it.
 */
final class SurvivalChecker {
  /**
   * By {@code readEndNanos}, a write had taken effect that started at {@code writeStartNanos} or
   * later.
   */
  private record Observation(long readEndNanos, long writeStartNanos) {}

  private final WriteHistory writes;
  private final Long2ObjectMap<List<Observation>> observationsById = new Long2ObjectOpenHashMap<>();

  SurvivalChecker(WriteHistory writes, List<Write> allWrites) {
    this.writes = writes;
    allWrites.stream()
        .filter(write -> write.outcome() == Outcome.UNKNOWN)
        .forEach(write -> observationsById.put(write.id(), new ArrayList<>()));
  }

  void recordSearch(Search search, Answer answer) {
    for (long id : search.ids()) {
      recordObservation(search, id, write -> Neighbors.containsState(answer, write));
    }
  }

  void recordGet(Get get, float @Nullable [] vector) {
    recordObservation(get, get.id(), write -> Arrays.equals(write.vector(), vector));
  }

  /** Returns whether {@code vector} (null: absent) is older than what preceding reads observed. */
  boolean isReverted(HistoryEvent read, long id, float @Nullable [] vector) {
    return observationsById.getOrDefault(id, List.of()).stream()
        .filter(observation -> observation.readEndNanos() < read.startNanos())
        .anyMatch(
            observation ->
                findStates(read, id, write -> Arrays.equals(write.vector(), vector))
                    .allMatch(write -> write.endNanos() < observation.writeStartNanos()));
  }

  private void recordObservation(HistoryEvent read, long id, Predicate<Write> isObserved) {
    List<Observation> observations = observationsById.get(id);
    if (observations == null) {
      return;
    }
    long startNanos =
        findStates(read, id, isObserved).mapToLong(Write::startNanos).min().orElse(Long.MIN_VALUE);
    if (observations.isEmpty() || startNanos > observations.getLast().writeStartNanos()) {
      observations.add(new Observation(read.endNanos(), startNanos));
    }
  }

  private Stream<Write> findStates(HistoryEvent read, long id, Predicate<Write> isMatch) {
    return writes.getPossibleStates(id, read.startNanos(), read.endNanos()).stream()
        .filter(isMatch);
  }
}
