package dev.coppice.bench.oracle;

import dev.coppice.bench.oracle.Write.Outcome;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a run, which determine the states that a read may observe. An id is absent before
 * its first write, unless the history has {@link Write#createInitialState} for it. Immutable.
 */
public final class WriteHistory {
  private final Long2ObjectMap<List<Write>> writesById = new Long2ObjectOpenHashMap<>();
  private final List<Write> upserts = new ArrayList<>();

  /** Indexes {@code writes}, which may be in any order and may overlap in time. */
  public WriteHistory(Iterable<Write> writes) {
    for (Write write : writes) {
      writesById.computeIfAbsent(write.id(), _ -> new ArrayList<>(2)).add(write);
      if (write.vector() != null) {
        upserts.add(write);
      }
    }
  }

  public boolean containsId(long id) {
    return writesById.containsKey(id);
  }

  /**
   * Returns whether a read of {@code id} in the interval may return {@code vector} (null: absent).
   */
  public boolean isPossibleState(
      long id, float @Nullable [] vector, long startNanos, long endNanos) {
    return getPossibleStates(id, startNanos, endNanos).stream()
        .anyMatch(state -> Arrays.equals(state.vector(), vector));
  }

  /**
   * Returns the writes that a read in the interval may observe: those that started before its end,
   * were not refused, and were not superseded by a write acknowledged before its start.
   */
  public List<Write> getPossibleStates(long id, long startNanos, long endNanos) {
    List<Write> writes = writesById.getOrDefault(id, List.of());
    Write latest = null;
    for (Write write : writes) {
      if (write.outcome() == Outcome.ACKNOWLEDGED
          && write.endNanos() < startNanos
          && (latest == null || write.startNanos() > latest.startNanos())) {
        latest = write;
      }
    }
    List<Write> states = new ArrayList<>();
    if (latest == null) {
      latest = Write.createInitialState(id, null);
      states.add(latest);
    }
    for (Write write : writes) {
      if (write.outcome() != Outcome.REFUSED
          && write.startNanos() <= endNanos
          && write.endNanos() >= latest.startNanos()) {
        states.add(write);
      }
    }
    return states;
  }

  List<Write> getUpserts() {
    return upserts;
  }
}
