package dev.coppice.server.idshard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.Row;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryCall.Refill;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a rebuilt ID shard counts as filled. */
final class ShardRepairTest {
  private static final long REPLACEMENT_VERSION = 1001;

  private final CellFixture fixture = new CellFixture();
  private final IdShard shard =
      new IdShard(fixture.context, fixture.getCollection(), 0, new byte[0], List.of());

  @Test
  void refillEndsWithTheFirstVersion() {
    assertThat(ShardRepair.isFilled(shard, 0)).isTrue();
    applyRefill(0);
    assertThat(ShardRepair.isFilled(shard, REPLACEMENT_VERSION)).isFalse();
    applyRefill(ShardRepair.createFirstVersion(REPLACEMENT_VERSION));
    assertThat(ShardRepair.isFilled(shard, REPLACEMENT_VERSION)).isTrue();
  }

  /** Release 0.5.0 sends the highest version so far with each page. */
  @Test
  void refillOfAnEarlierReleaseEndsOnlyWithABatch() {
    applyRefill(60_000);
    assertThat(ShardRepair.isFilled(shard, REPLACEMENT_VERSION)).isFalse();
    shard.apply(2, ShardBatch.CODEC.encode(new ShardBatch(120_000, new long[0], List.of())));
    assertThat(ShardRepair.isFilled(shard, REPLACEMENT_VERSION)).isTrue();
  }

  private void applyRefill(long maxVersion) {
    var changes =
        new PointChanges(List.of(new Insertion(7, 5, 0, new float[1], Row.NO_PAYLOAD)), List.of());
    shard.apply(1, ShardRepair.encodeCommand(new Refill(changes, maxVersion), null));
  }
}
