package dev.coppice.server.cell;

import static dev.coppice.server.cell.CellFixture.DONOR;
import static dev.coppice.server.cell.CellFixture.KEPT_LEAF;
import static dev.coppice.server.cell.CellFixture.MOVED_LEAF;
import static dev.coppice.server.cell.CellFixture.RECIPIENT;
import static dev.coppice.server.cell.CellFixture.createInsertions;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.cell.CellCommand.Abort;
import dev.coppice.server.cell.CellCommand.Activate;
import dev.coppice.server.cell.CellCommand.Discard;
import dev.coppice.server.cell.CellCommand.Finish;
import dev.coppice.server.cell.CellCommand.Freeze;
import dev.coppice.server.cell.CellCommand.Retire;
import dev.coppice.server.cell.CellCommand.Seal;
import dev.coppice.server.cell.CellCommand.Stage;
import dev.coppice.server.cell.CellCommand.StageChunk;
import dev.coppice.server.cell.CellCommand.Write;
import dev.coppice.server.message.CellWriteMessage.CellWriteReply;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.message.HandoffAttempt;
import dev.coppice.server.message.HandoffMessage.HandoffReply;
import dev.coppice.server.message.HandoffMessage.HandoffStatus;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.Watermark;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CellTest {
  private static final Message ACCEPTED = new HandoffReply(HandoffStatus.ACCEPTED);
  private static final Message REFUSED = new HandoffReply(HandoffStatus.REFUSED);
  private static final Message ACTIVATED = new HandoffReply(HandoffStatus.ACTIVATED);

  private final CellFixture fixture = new CellFixture();
  private final Cell donor = fixture.donor;
  private final Cell recipient = fixture.createCell(RECIPIENT.groupId());

  @Test
  void sealMovesPointsFromBeforeAndDuringHandoff() {
    fixture.insertPoints(-100, 99);
    long handoffId = fixture.beginSplit();
    fixture.scheduler.advanceMillis(1000);
    write(donor, createInsertions(MOVED_LEAF, 100, 109));

    assertThat(fixture.apply(donor, new Seal(handoffId))).isEqualTo(ACCEPTED);

    assertThat(donor.getPoints().getRowCount()).isEqualTo(100);
    assertThat(donor.getHandoffPoints().getRowCount()).isEqualTo(110);
    assertThat(write(donor, createInsertions(MOVED_LEAF, 200, 200))).containsExactly(MOVED_LEAF);
    assertThat(write(donor, createInsertions(KEPT_LEAF, -200, -200))).isEmpty();
  }

  @Test
  void abortsOnlyBeforeSealAndFinishesOnlyAfterIt() {
    long handoffId = fixture.beginSplit();
    assertThat(fixture.apply(donor, new Finish(handoffId))).isEqualTo(REFUSED);
    assertThat(fixture.apply(donor, new Seal(handoffId + 1))).isEqualTo(REFUSED);

    fixture.apply(donor, new Seal(handoffId));

    assertThat(fixture.apply(donor, new Abort(handoffId))).isEqualTo(REFUSED);
    assertThat(fixture.apply(donor, new Finish(handoffId))).isEqualTo(ACCEPTED);
    assertThat(donor.hasUnfinishedWork()).isFalse();
  }

  @Test
  void bothCellsOwnALeafOnlyWhileNeitherTakesWritesToIt() {
    fixture.insertPoints(-10, 9);
    long handoffId = fixture.beginSplit();
    var attempt = new HandoffAttempt(DONOR, handoffId, 1);
    fixture.apply(recipient, new Stage(attempt));
    fixture.apply(donor, new Freeze(handoffId));
    fixture.apply(recipient, new Activate(attempt, 0, donor.createTransfer(), null, true));

    assertThat(fixture.apply(donor, new Abort(handoffId))).isEqualTo(REFUSED);
    assertThat(donor.getPoints().getRowCount()).isEqualTo(20);
    for (Cell cell : List.of(donor, recipient)) {
      var restored =
          new Cell(
              fixture.context,
              fixture.getCollection(),
              cell.getLabel(),
              cell.saveMetadata(),
              cell.getStores(),
              _ -> {});
      assertThat(restored.getRegions().ownsLeaf(MOVED_LEAF)).isTrue();
      assertThat(write(restored, createInsertions(MOVED_LEAF, 50, 50))).containsExactly(MOVED_LEAF);
    }
    assertThat(write(donor, createInsertions(KEPT_LEAF, -50, -50))).isEmpty();

    fixture.apply(donor, new Seal(handoffId));
    fixture.apply(recipient, new Discard(attempt));

    assertThat(donor.getRegions().ownsLeaf(MOVED_LEAF)).isFalse();
    assertThat(write(recipient, createInsertions(MOVED_LEAF, 50, 50))).isEmpty();
  }

  @Test
  void handoffCarriesNoVectorThatAPurgeHasDropped() {
    long stageValue = fixture.context.caches().departureCounter().getCursor().value();
    donor.getDepartures().addDeparture(new Departure(1, 2, new float[] {1}, new float[] {2}, 0));

    donor.dropRemovedVectors();

    DepartureHistory history = donor.getDepartures().createHistory(stageValue);
    assertThat(history.departures()).isEmpty();
    assertThat(history.isCompleteSinceStage()).isFalse();
  }

  @Test
  void resumesUnsealedHandoffFromCheckpoint() {
    fixture.insertPoints(-10, 19);
    long handoffId = fixture.beginSplit();
    var restored =
        new Cell(
            fixture.context,
            fixture.getCollection(),
            DONOR,
            donor.saveMetadata(),
            donor.getStores(),
            _ -> {});

    assertThat(fixture.apply(restored, new Seal(handoffId))).isEqualTo(ACCEPTED);
    assertThat(restored.getHandoffPoints().getRowCount()).isEqualTo(20);
  }

  @Test
  void compactsDonorWithCachesAheadOfSeal() {
    long handoffId = prepareEarlyCompaction();
    long byteCount = donor.getPoints().getByteCount();
    var removal = new PointChanges.Removal(-1, 1, KEPT_LEAF, null);
    write(donor, new PointChanges(List.of(), List.of(removal)));

    fixture.apply(donor, new Seal(handoffId));
    fixture.apply(donor, new Finish(handoffId));

    assertThat(donor.getPoints().getByteCount()).isLessThan(byteCount * 3 / 4);
    assertThat(donor.getPoints().getRowCount()).isEqualTo(399);
    assertThat(donor.getPoints().find(-1)).isNull();
    assertThat(fixture.files.getFileIds()).hasSize(1);
  }

  @Test
  void discardsEarlyCompactionOnAbort() {
    fixture.apply(donor, new Abort(prepareEarlyCompaction()));

    assertThat(donor.getPoints().getRowCount()).isEqualTo(800);
    assertThat(fixture.files.getFileIds()).hasSize(1);
  }

  @Test
  void stagesChunksInOrderAndActivatesOnce() {
    HandoffAttempt attempt = sealSplit();
    fixture.apply(recipient, new Stage(attempt));
    var chunk = new StageChunk(attempt, 0, createInsertions(0, 0, 9));

    assertThat(fixture.apply(recipient, new StageChunk(attempt, 1, chunk.changes())))
        .isEqualTo(REFUSED);
    assertThat(fixture.apply(recipient, chunk)).isEqualTo(ACCEPTED);
    assertThat(fixture.apply(recipient, chunk)).isEqualTo(ACCEPTED);
    assertThat(recipient.getPoints().getRowCount()).isZero();
    assertThat(activateAttempt(attempt, 2)).isEqualTo(REFUSED);
    assertThat(activateAttempt(attempt, 1)).isEqualTo(ACTIVATED);

    assertThat(recipient.getPoints().getRowCount()).isEqualTo(10);
    assertThat(recipient.getRegions().leafIds()).containsExactly(MOVED_LEAF);
    assertThat(fixture.apply(recipient, new Stage(attempt))).isEqualTo(ACTIVATED);
    assertThat(fixture.apply(recipient, chunk)).isEqualTo(ACTIVATED);
  }

  @Test
  void replacesAttemptOnlyByLaterTerm() {
    var first = new HandoffAttempt(DONOR, 7, 1);
    var second = new HandoffAttempt(DONOR, 7, 2);
    fixture.apply(recipient, new Stage(first));
    fixture.apply(recipient, new StageChunk(first, 0, createInsertions(0, 0, 9)));

    assertThat(fixture.apply(recipient, new Stage(second))).isEqualTo(ACCEPTED);

    assertThat(recipient.getHandoffPoints().getRowCount()).isZero();
    assertThat(fixture.apply(recipient, new Stage(first))).isEqualTo(REFUSED);
    assertThat(fixture.apply(recipient, new Retire())).isEqualTo(REFUSED);
    assertThat(fixture.apply(recipient, new Discard(first))).isEqualTo(ACCEPTED);
    assertThat(fixture.apply(recipient, new Retire())).isEqualTo(ACCEPTED);
  }

  @Test
  void fencesCompletedInsertionAfterHandoff() {
    fixture.apply(
        donor,
        new Write(
            List.of(new Watermark(0, 1, new long[0])), createInsertions(TreeNode.ROOT_ID, 0, 0)));
    HandoffAttempt attempt = sealSplit();
    fixture.apply(recipient, new Stage(attempt));
    activateAttempt(attempt, 0);

    assertThat(write(recipient, createInsertions(MOVED_LEAF, 0, 0))).isEmpty();
    assertThat(recipient.getPoints().getRowCount()).isZero();
  }

  /** Replicas of 0.6.0 have applied such entries, so a replay must have the same result. */
  @Test
  void loggedOverwriteWithACompletedInsertionRemovesTheOldRow() {
    fixture.insertPoints(0, 0);
    long rowCount = donor.getPoints().getRowCount();
    var overwrite =
        new PointChanges(
            List.of(
                new PointChanges.Insertion(
                    0, 2, TreeNode.ROOT_ID, new float[] {1}, Row.NO_PAYLOAD)),
            List.of(new PointChanges.Removal(0, 1, TreeNode.ROOT_ID, null)));

    fixture.apply(donor, new Write(List.of(new Watermark(0, 2, new long[0])), overwrite));

    assertThat(donor.getPoints().getRowCount()).isEqualTo(rowCount - 1);
  }

  @Test
  void reportsRecipientReadyOnceCurrentAndIndexed() {
    var attempt = new HandoffAttempt(DONOR, 7, 1);
    fixture.apply(recipient, new Stage(attempt));
    fixture.apply(recipient, new StageChunk(attempt, 0, createInsertions(0, 0, 99)));
    assertThat(recipient.prepareForSeal(1)).isFalse();

    runMaintenance(recipient.getHandoffPoints(), false);

    assertThat(recipient.prepareForSeal(1)).isTrue();
    assertThat(recipient.prepareForSeal(2)).isFalse();
  }

  @Test
  void reportsRecipientWithCachesReadyOnceMerged() {
    var cacheSet = new CacheSet(recipient.getLabel(), 1, new long[] {7});
    fixture.context.map().publishFacts(List.of(cacheSet));
    var attempt = new HandoffAttempt(DONOR, 7, 1);
    fixture.apply(recipient, new Stage(attempt));
    PointStore staged = recipient.getHandoffPoints();
    staged.setDefersLargeRewrites(true);
    for (int chunk = 0; chunk < 3; chunk++) {
      fixture.apply(
          recipient,
          new StageChunk(attempt, chunk, createInsertions(0, 100L * chunk, 100L * chunk + 99)));
      runMaintenance(staged, false);
    }
    assertThat(recipient.prepareForSeal(3)).isFalse();

    runMaintenance(staged, false);

    assertThat(recipient.prepareForSeal(3)).isTrue();
    assertThat(staged.getFileIds()).hasSize(1);
  }

  @Test
  void holdsEarlyScanUntilActivation() {
    HandoffAttempt attempt = sealSplit();
    fixture.apply(recipient, new Stage(attempt));
    var leafCounts = new ArrayList<Integer>();
    recipient.runWhenActivated(() -> leafCounts.add(recipient.getRegions().leafIds().length));
    fixture.scheduler.advanceMillis(100);

    activateAttempt(attempt, 0);
    fixture.scheduler.advanceMillis(0);

    assertThat(leafCounts).containsExactly(1);
  }

  @Test
  void stopsHoldingScansAfterTimeout() {
    var scanNumbers = new ArrayList<Integer>();
    recipient.runWhenActivated(() -> scanNumbers.add(1));
    fixture.scheduler.advanceMillis(1000);
    recipient.runWhenActivated(() -> scanNumbers.add(2));

    assertThat(scanNumbers).containsExactly(1, 2);
  }

  private long prepareEarlyCompaction() {
    fixture.placeDonor(7);
    fixture.insertPoints(-400, 399);
    runMaintenance(donor.getPoints(), true);
    long handoffId = fixture.beginSplit();
    assertThat(donor.prepareForSeal(0)).isFalse();
    fixture.scheduler.advanceMillis(5000);
    assertThat(donor.prepareForSeal(0)).isTrue();
    assertThat(fixture.files.getFileIds()).hasSize(2);
    return handoffId;
  }

  private HandoffAttempt sealSplit() {
    long handoffId = fixture.beginSplit();
    fixture.apply(donor, new Seal(handoffId));
    return new HandoffAttempt(DONOR, handoffId, 1);
  }

  private Message activateAttempt(HandoffAttempt attempt, int chunkCount) {
    return fixture.apply(
        recipient, new Activate(attempt, chunkCount, donor.createTransfer(), null, false));
  }

  /** Returns the leaves of {@code changes} that the cell does not own. */
  private long[] write(Cell cell, PointChanges changes) {
    return ((CellWriteReply) fixture.apply(cell, new Write(List.of(), changes))).unownedLeafIds();
  }

  private static void runMaintenance(PointStore store, boolean isIdle) {
    for (MaintenanceTask task; (task = store.startMaintenance(isIdle)) != null; ) {
      task.run();
      store.finishMaintenance(task);
    }
  }
}
