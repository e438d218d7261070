package dev.coppice.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.repair.RowHolder.Kind;
import dev.coppice.repair.RowHolder.Observation;
import dev.coppice.repair.RowHolder.Region;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.RecoveryResult.OpenWrite;
import dev.coppice.server.message.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One id on a line. A cell owns the negative vectors or the others. */
final class RowSelectionTest {
  private static final long ID = 7;
  private static final Row OLD = new Row(ID, 5, new float[] {-1});
  private static final Row NEW = new Row(ID, 11, new float[] {1});
  private static final Watermark SHARD_WATERMARK = new Watermark(0, 10, new long[0]);
  private static final OpenWrite UNCOMMITTED_MOVE = new OpenWrite(ID, 11, OLD, NEW, false);

  @Test
  void replicaExcludesARowOnlyWithinItsRegionAndWatermark() {
    assertThat(RowSelection.isNewest(OLD, List.of(observeCell(Kind.STABLE, OLD, 5)))).isFalse();
    assertThat(RowSelection.isNewest(OLD, List.of(observeCell(Kind.STABLE, OLD, 4)))).isTrue();
    assertThat(RowSelection.isNewest(OLD, List.of(observeCell(Kind.STABLE, NEW, 5)))).isTrue();
    assertThat(RowSelection.isNewest(OLD, List.of(observeCell(Kind.STABLE, OLD, 5, OLD)))).isTrue();
  }

  @Test
  void laterVersionOrUnappliedRemovalSupersedesARow() {
    assertThat(RowSelection.isNewest(OLD, List.of(observeCell(Kind.STABLE, NEW, 0, NEW))))
        .isFalse();
    var removal = new PointChanges(List.of(), List.of(new Removal(ID, OLD.version(), 0, null)));
    var holder =
        new RowHolder(
            RowSource.createAvailable(1),
            Kind.STABLE,
            CollectionSpec.createDefault(1, 1),
            List.of(),
            removal);
    assertThat(RowSelection.isNewest(OLD, List.of(holder.createObservation(ID, List.of(OLD)))))
        .isFalse();
  }

  @Test
  void openWriteIsKeptIfTheCellsMayBeBehind() {
    assertThat(selectRow(UNCOMMITTED_MOVE)).isEqualTo(NEW);
    assertThat(selectRow(UNCOMMITTED_MOVE, observeCell(Kind.STABLE, OLD, 5, OLD))).isEqualTo(NEW);
    assertThat(selectRow(new OpenWrite(ID, 11, OLD, null, false))).isNull();
  }

  @Test
  void openWriteThatAnAvailableCellLacksIsDropped() {
    assertThat(selectRow(UNCOMMITTED_MOVE, observeCell(Kind.AVAILABLE, NEW, 0))).isEqualTo(OLD);
  }

  @Test
  void committedMoveIsKeptAlthoughAnAvailableCellHasItsOldRow() {
    Observation oldCell = observeCell(Kind.AVAILABLE, OLD, 5, OLD);
    assertThat(selectRow(new OpenWrite(ID, 11, OLD, NEW, true), oldCell)).isEqualTo(NEW);
    assertThat(selectRow(UNCOMMITTED_MOVE, oldCell)).isEqualTo(OLD);
  }

  @Test
  void entryOfADeposedLeaderDoesNotRemoveTheRow() {
    // Version 11 has gone to another id, and has completed.
    assertThat(selectRow(UNCOMMITTED_MOVE, observeCell(Kind.STABLE, NEW, 12))).isEqualTo(OLD);
    var delete = new OpenWrite(ID, 11, OLD, null, false);
    assertThat(selectRow(delete, observeCell(Kind.STABLE, OLD, 12, OLD))).isEqualTo(OLD);
  }

  @Test
  void entryOfADeposedLeaderDoesNotOverrideALaterWrite() {
    var committed = new Row(ID, 11, new float[] {-2});
    var upsert = new OpenWrite(ID, 12, OLD, new Row(ID, 12, new float[] {-3}), false);
    assertThat(selectRow(upsert, observeCell(Kind.STABLE, OLD, 5, committed))).isEqualTo(committed);
    assertThat(selectRow(upsert, observeCell(Kind.STABLE, OLD, 5))).isNull();
  }

  @Test
  void committedWriteWhoseRowWasRemovedLeavesNoRow() {
    var move = new OpenWrite(ID, 11, OLD, NEW, true);
    assertThat(selectRow(move, observeCell(Kind.STABLE, NEW, 11))).isNull();
  }

  private static @Nullable Row selectRow(OpenWrite write, Observation... observations) {
    return RowSelection.selectRow(List.of(write), SHARD_WATERMARK, List.of(observations));
  }

  /** Returns the view of the cell that owns the vector of {@code ownedRow}. */
  private static Observation observeCell(
      Kind kind, Row ownedRow, long watermarkVersion, Row... storedRows) {
    var region =
        new Region(
            vector -> (vector[0] < 0) == (ownedRow.vector()[0] < 0),
            List.of(new Watermark(0, watermarkVersion, new long[0])));
    return new RowHolder(
            RowSource.createAvailable(1),
            kind,
            CollectionSpec.createDefault(1, 1),
            List.of(region),
            PointChanges.createMutable())
        .createObservation(ID, List.of(storedRows));
  }
}
