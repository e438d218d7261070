package dev.coppice.simulation;

import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.history.HistoryEvent.WriteRequest;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.index.Row;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * What {@code recover --accept-data-loss} may undo: an id of a lost ID shard may return to an
 * earlier state, but to none before its newest row on a present disk, and to no row that a present
 * replica of its shard has removed. Each such state enters the history as a write of unknown
 * outcome, so that the checker still judges every other id and state.
 */
final class PermittedLosses {
  /** No real client has this index. */
  private static final int FIRST_CLIENT_INDEX = 1_000_000;

  /** {@code vector} is empty if the id is absent. */
  private record State(long id, float[] vector) {}

  private final History history;
  private final LongUnaryOperator getShardGroupId;
  private final List<State> states = new ArrayList<>();
  private final long startNanos;
  private int clientIndex = FIRST_CLIENT_INDEX;

  /** {@code startNanos} is the start of the first run that may lose data. */
  PermittedLosses(History history, LongUnaryOperator getShardGroupId, long startNanos) {
    this.history = history;
    this.getShardGroupId = getShardGroupId;
    this.startNanos = startNanos;
  }

  /** Records the plan of a run, and the replicas of the nodes that are present in it. */
  void addRun(Set<Long> lostGroupIds, List<ReplicaRows> replicas) {
    var ids = new LinkedHashSet<Long>();
    history.getWrites().forEach(write -> ids.addAll(LongArrayList.wrap(write.ids())));
    ids.removeIf(id -> !lostGroupIds.contains(getShardGroupId.applyAsLong(id)));
    ids.forEach(id -> addStates(id, replicas));
  }

  /** Adds the states to the history, as writes that last until the recovery's {@code endNanos}. */
  void addWrites(long endNanos) {
    for (State state : states) {
      long[] ids = {state.id()};
      history.add(
          new WriteRequest(
              startNanos,
              endNanos,
              clientIndex++,
              ids,
              state.vector(),
              new long[0],
              ids,
              "undone"));
    }
    // The row to which an id returns may have any revision that it has had.
    for (PayloadUpdate update : history.getPayloadUpdates()) {
      if (update.outcome() != Outcome.REFUSED
          && states.stream().anyMatch(state -> state.id() == update.id())) {
        history.add(
            new PayloadUpdate(
                startNanos,
                endNanos,
                update.id(),
                update.revision(),
                Outcome.UNKNOWN,
                false,
                "undone"));
      }
    }
  }

  private void addStates(long id, List<ReplicaRows> replicas) {
    Row newest =
        replicas.stream()
            .flatMap(replica -> replica.rows().stream())
            .filter(row -> row.id() == id)
            .max(Comparator.comparingLong(Row::version))
            .orElse(null);
    List<WriteRequest> writes =
        history.getWrites().stream()
            .filter(write -> LongArrayList.wrap(write.ids()).contains(id))
            .filter(write -> !LongArrayList.wrap(write.refusedIds()).contains(id))
            .toList();
    if (newest == null) {
      states.add(new State(id, new float[0]));
      writes.forEach(write -> states.add(new State(id, getVector(write, id))));
      return;
    }
    boolean isRemoved =
        replicas.stream()
            .anyMatch(
                replica ->
                    replica.groupId() == getShardGroupId.applyAsLong(id)
                        && replica.lastVersion() >= newest.version()
                        && !replica.hasRow(newest));
    // A write that is still pending is not in the history, and has no predecessor to exclude.
    long newestStartNanos =
        writes.stream()
            .filter(write -> Arrays.equals(getVector(write, id), newest.vector()))
            .mapToLong(WriteRequest::startNanos)
            .min()
            .orElse(0);
    for (WriteRequest write : writes) {
      float[] vector = getVector(write, id);
      if (Arrays.equals(vector, newest.vector())) {
        states.add(new State(id, isRemoved ? new float[0] : vector));
      } else if (write.endNanos() > newestStartNanos || write.unknownIds().length > 0) {
        // The row of this write may be lost, after it has replaced the newest one.
        states.add(new State(id, vector));
        states.add(new State(id, new float[0]));
      }
    }
  }

  private static float[] getVector(WriteRequest write, long id) {
    int dimension = write.vectors().length / write.ids().length;
    int offset = dimension * LongArrayList.wrap(write.ids()).indexOf(id);
    return Arrays.copyOfRange(write.vectors(), offset, offset + dimension);
  }
}
