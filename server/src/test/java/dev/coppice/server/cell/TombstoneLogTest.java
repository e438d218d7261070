package dev.coppice.server.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Removal;
import dev.coppice.server.message.RecoveryResult.Tombstones;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class TombstoneLogTest {
  private final TombstoneLog log = new TombstoneLog(new Tombstones(new long[0], new long[0], true));

  @Test
  void overwriteLeavesNoTombstone() {
    log.addDeletes(
        new PointChanges(
            CellFixture.createInsertions(TreeNode.ROOT_ID, 0, 0).insertions(), createRemovals(2)));

    assertThat(log.save().ids()).containsExactly(1);
    assertThat(log.save().isComplete()).isTrue();
  }

  @Test
  void fullLogDropsItsOldestTombstonesAndSaysSo() {
    log.addDeletes(new PointChanges(List.of(), createRemovals(TombstoneLog.MAX_COUNT + 1)));

    assertThat(log.save().ids())
        .startsWith(TombstoneLog.DROP_COUNT)
        .endsWith(TombstoneLog.MAX_COUNT);
    assertThat(log.save().isComplete()).isFalse();
  }

  private static List<Removal> createRemovals(int count) {
    return LongStream.range(0, count)
        .mapToObj(id -> new Removal(id, 1, TreeNode.ROOT_ID, null))
        .toList();
  }
}
