package dev.coppice.repair;

import dev.coppice.index.Row;
import dev.coppice.repair.RowHolder.Kind;
import dev.coppice.repair.RowHolder.Observation;
import dev.coppice.server.message.RecoveryResult.OpenWrite;
import dev.coppice.server.message.Watermark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the newest state of one id from what the replicas of lost groups hold. */
final class RowSelection {
  private RowSelection() {}

  /** Returns whether no replica has a later version of {@code row}, or has removed it. */
  static boolean isNewest(Row row, List<Observation> observations) {
    return !isExcluded(row, observations)
        && observations.stream()
            .flatMap(observation -> observation.rows().stream())
            .noneMatch(other -> other.version() > row.version());
  }

  /**
   * Returns the newest row of an id whose ID shard has not seen the completion of {@code writes},
   * or null if the id is absent. Such a write may be acknowledged, and is kept unless the cells
   * prove otherwise. It may also be an entry of a deposed leader, whose version another write has
   * taken.
   *
   * @param writes the id's open writes, oldest first
   * @param shardWatermark the versions whose completion the ID shard has seen
   * @param observations those of all other replicas
   */
  static @Nullable Row selectRow(
      List<OpenWrite> writes, Watermark shardWatermark, List<Observation> observations) {
    // State i precedes write i.
    var states = new ArrayList<@Nullable Row>();
    states.add(writes.getFirst().oldRow());
    writes.forEach(write -> states.add(write.newRow()));
    Row newest =
        observations.stream()
            .flatMap(observation -> observation.rows().stream())
            .filter(row -> !shardWatermark.isCompleted(row.version()))
            .max(Comparator.comparingLong(Row::version))
            .orElse(null);
    int index = newest == null ? 0 : findState(states, newest);
    if (index < 0) {
      return keepUnlessExcluded(newest, observations);
    }
    int committedIndex = index;
    while (index < writes.size() && !isIncomplete(writes.get(index), observations)) {
      if (writes.get(index++).isCommitted()) {
        committedIndex = index;
      }
    }
    Row row = states.get(index);
    // A watermark also excludes the row of an entry that was never committed.
    return row != null && isExcluded(row, observations)
        ? keepUnlessExcluded(states.get(committedIndex), observations)
        : row;
  }

  private static int findState(List<@Nullable Row> states, Row row) {
    for (int index = 0; index < states.size(); index++) {
      Row state = states.get(index);
      if (state != null && state.version() == row.version() && state.hasSameContent(row)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns whether a cell proves that {@code write}, whose row none holds, never completed. */
  private static boolean isIncomplete(OpenWrite write, List<Observation> observations) {
    Row oldRow = write.oldRow();
    Row newRow = write.newRow();
    for (Observation observation : observations) {
      RowHolder holder = observation.holder();
      boolean isAvailable = holder.kind == Kind.AVAILABLE;
      // A committed write may be visible in a lost cell, although its removal is still pending.
      boolean lacksRemoval =
          oldRow != null
              && observation.hasRow(oldRow)
              && (isAvailable ? !write.isCommitted() : holder.isCompleted(oldRow, write.version()));
      // An insertion precedes its removal, so another write has removed the old row.
      boolean isOvertaken =
          holder.kind == Kind.STABLE
              && !write.isCommitted()
              && oldRow != null
              && observation.excludesRow(oldRow);
      boolean lacksInsertion =
          newRow != null
              && (isAvailable || isOvertaken)
              && holder.coversRow(newRow)
              && !observation.excludesRow(newRow);
      if (lacksRemoval || lacksInsertion) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Row keepUnlessExcluded(
      @Nullable Row row, List<Observation> observations) {
    return row == null || isExcluded(row, observations) ? null : row;
  }

  private static boolean isExcluded(Row row, List<Observation> observations) {
    return observations.stream().anyMatch(observation -> observation.excludesRow(row));
  }
}
