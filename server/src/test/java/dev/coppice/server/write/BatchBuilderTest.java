package dev.coppice.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.IntentTask;
import dev.coppice.server.write.order.IdReservations;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Batches of a shard whose cells are all available, and where a row takes {@code rowMillis}. */
final class BatchBuilderTest implements ShardView {
  private final CellFixture fixture = new CellFixture();
  private final IdShard shard =
      new IdShard(fixture.context, fixture.getCollection(), 0, new byte[0], List.of());
  private final IdReservations reservations = new IdReservations(fixture.scheduler, () -> {});
  private long rowMillis;

  private long sequence;

  @Test
  void fastRowsShareOneRound() {
    var batch = new BatchBuilder(fixture.context, this);
    assertThat(batch.offerWrite(createWrite(0, 100))).isTrue();
    assertThat(batch.offerWrite(createWrite(100, 200))).isTrue();
    assertThat(batch.isFull()).isFalse();
    assertThat(batch.writes).extracting(accepted -> accepted.ids().length).containsOnly(100);
  }

  @Test
  void largeRequestIsCutAtTheFirstRowAfter5Milliseconds() {
    rowMillis = 2;
    var batch = new BatchBuilder(fixture.context, this);
    long startMillis = fixture.scheduler.currentTimeMillis();

    assertThat(batch.offerWrite(createWrite(0, 100))).isFalse();

    assertThat(fixture.scheduler.currentTimeMillis() - startMillis).isEqualTo(6);
    assertThat(batch.isFull()).isTrue();
    assertThat(batch.writes.getFirst().ids()).containsExactly(0, 1, 2);
    assertThat(BitSet.valueOf(batch.writes.getFirst().refusedIds()).stream().toArray())
        .isEqualTo(LongStream.range(3, 100).mapToInt(Math::toIntExact).toArray());
    assertThat(batch.acceptedRows.getFirst().isLast()).isFalse();
  }

  @Test
  void singleRowRequestsFillTheBatchAfter5Milliseconds() {
    rowMillis = 2;
    var batch = new BatchBuilder(fixture.context, this);
    for (int id = 0; id < 100 && !batch.isFull(); id++) {
      assertThat(batch.offerWrite(createWrite(id, id + 1))).isTrue();
    }
    assertThat(batch.writes).hasSize(3);
  }

  @Test
  void rowsSlowerThanTheBoundProgressOnePerBatch() {
    rowMillis = 50;
    PendingWrite write = createWrite(0, 3);
    for (int row = 0; row < 3; row++) {
      var batch = new BatchBuilder(fixture.context, this);
      assertThat(batch.offerWrite(write)).isEqualTo(row == 2);
      assertThat(batch.writes.getFirst().ids()).containsExactly(row);
      write.markAccepted(row);
    }
  }

  @Test
  void retryAcceptsExactlyTheRemainingRows() {
    rowMillis = 2;

    PendingWrite write = createWrite(1000, 1100);
    var batch = new BatchBuilder(fixture.context, this);
    assertThat(batch.offerWrite(write)).isFalse();
    shard.getSessions().recordAcceptance(batch.writes.getFirst());

    rowMillis = 0;

    sequence--;
    var retryBatch = new BatchBuilder(fixture.context, this);
    assertThat(retryBatch.offerWrite(createWrite(1000, 1100))).isTrue();

    assertThat(retryBatch.writes.getFirst().ids())
        .isEqualTo(LongStream.range(1003, 1100).toArray());
    assertThat(retryBatch.writes.getFirst().refusedIds()).isEmpty();
  }

  @Test
  void partlyAcceptedRequestsLeaveRoomForOtherWrites() {
    rowMillis = 50;
    for (int count = 0; count < 20; count++) {
      var batch = new BatchBuilder(fixture.context, this);
      assertThat(batch.offerWrite(createWrite(0, 20_000))).isFalse();
      shard.getSessions().recordAcceptance(batch.writes.getFirst());
    }
    assertThat(shard.getSessions().getHeapBytes()).isLessThan(20 * 20_000 / 4);
  }

  private PendingWrite createWrite(long firstId, long endId) {
    long[] ids = LongStream.range(firstId, endId).toArray();
    var message = new WriteRequest(0, "client", ++sequence, 0, ids, new float[ids.length], 10_000);
    return new PendingWrite(
        fixture.context, this, message, new UnansweredRequest(message), _ -> new long[0]);
  }

  @Override
  public IdShard getShard() {
    return shard;
  }

  @Override
  public long getSessionLimitBytes() {
    return 1 << 20;
  }

  @Override
  public IdReservations getReservations() {
    return reservations;
  }

  /** A batch calls this once for each row that it examines. */
  @Override
  public @Nullable IntentTask getOpenTask(long id) {
    fixture.scheduler.advanceMillis(rowMillis);
    return null;
  }

  @Override
  public Health checkCellHealth(long label, long arrivalNanos) {
    return Health.AVAILABLE;
  }

  @Override
  public boolean isCellStalled(long label) {
    return false;
  }

  @Override
  public Health checkLeafHealth(TreeNode leaf) {
    return Health.AVAILABLE;
  }

  @Override
  public void confirmQuorum(Consumer<Boolean> onDone) {
    throw new AssertionError("no cell is unavailable");
  }

  private record UnansweredRequest(Message getMessage) implements Request {
    @Override
    public Role getRole() {
      return Role.READ_WRITE;
    }

    @Override
    public boolean isLocal() {
      return false;
    }

    @Override
    public void reply(Message reply) {
      throw new AssertionError("unexpected reply=" + reply);
    }
  }
}
