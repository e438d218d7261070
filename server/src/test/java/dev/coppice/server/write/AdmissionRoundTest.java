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

/** Rounds on a shard whose cells are all available, and where a row takes {@code rowMillis}. */
final class AdmissionRoundTest implements ShardView {
  private final CellFixture fixture = new CellFixture();
  private final IdShard shard =
      new IdShard(fixture.context, fixture.getCollection(), 0, new byte[0], List.of());
  private final IdReservations reservations = new IdReservations(fixture.scheduler, () -> {});
  private long rowMillis;

  private long sequence;

  @Test
  void fastRowsShareOneRound() {
    var round = new AdmissionRound(fixture.context, this);
    assertThat(round.offerWrite(createWrite(0, 100))).isTrue();
    assertThat(round.offerWrite(createWrite(100, 200))).isTrue();
    assertThat(round.isFull()).isFalse();
    assertThat(round.admissions).extracting(admission -> admission.ids().length).containsOnly(100);
  }

  @Test
  void largeRequestIsCutAtTheFirstRowAfter20Milliseconds() {
    rowMillis = 3;
    var round = new AdmissionRound(fixture.context, this);
    long startMillis = fixture.scheduler.currentTimeMillis();

    assertThat(round.offerWrite(createWrite(0, 100))).isFalse();

    assertThat(fixture.scheduler.currentTimeMillis() - startMillis).isEqualTo(21);
    assertThat(round.isFull()).isTrue();
    assertThat(round.admissions.getFirst().ids()).containsExactly(0, 1, 2, 3, 4, 5, 6);
    assertThat(BitSet.valueOf(round.admissions.getFirst().refusedIds()).stream().toArray())
        .isEqualTo(LongStream.range(7, 100).mapToInt(Math::toIntExact).toArray());
    assertThat(round.admittedRows.getFirst().isLast()).isFalse();
  }

  @Test
  void singleRowRequestsFillTheRoundAfter20Milliseconds() {
    rowMillis = 3;
    var round = new AdmissionRound(fixture.context, this);
    for (int id = 0; id < 100 && !round.isFull(); id++) {
      assertThat(round.offerWrite(createWrite(id, id + 1))).isTrue();
    }
    assertThat(round.admissions).hasSize(7);
  }

  @Test
  void rowsSlowerThanTheBoundProgressOnePerRound() {
    rowMillis = 50;
    PendingWrite write = createWrite(0, 3);
    for (int row = 0; row < 3; row++) {
      var round = new AdmissionRound(fixture.context, this);
      assertThat(round.offerWrite(write)).isEqualTo(row == 2);
      assertThat(round.admissions.getFirst().ids()).containsExactly(row);
      write.markAdmitted(row);
    }
  }

  @Test
  void retryAdmitsExactlyTheRemainingRows() {
    rowMillis = 3;

    PendingWrite write = createWrite(1000, 1100);
    var round = new AdmissionRound(fixture.context, this);
    assertThat(round.offerWrite(write)).isFalse();
    shard.getSessions().recordAdmission(round.admissions.getFirst());

    rowMillis = 0;

    sequence--;
    var retryRound = new AdmissionRound(fixture.context, this);
    assertThat(retryRound.offerWrite(createWrite(1000, 1100))).isTrue();

    assertThat(retryRound.admissions.getFirst().ids())
        .isEqualTo(LongStream.range(1007, 1100).toArray());
    assertThat(retryRound.admissions.getFirst().refusedIds()).isEmpty();
  }

  @Test
  void partlyAdmittedRequestsLeaveRoomForOtherWrites() {
    rowMillis = 50;
    for (int count = 0; count < 20; count++) {
      var round = new AdmissionRound(fixture.context, this);
      assertThat(round.offerWrite(createWrite(0, 20_000))).isFalse();
      shard.getSessions().recordAdmission(round.admissions.getFirst());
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

  /** A round calls this once for each row that it examines. */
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
