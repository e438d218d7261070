package dev.coppice.server.write.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.idshard.ShardBatch;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two replicas of one shard, each with a node's table and clock of its own. */
final class WriteOrderTest {
  private static final long ID = 1;

  private final CellFixture fixture = new CellFixture();
  private final RecentWrites recentWrites =
      new RecentWrites(fixture.scheduler, fixture.context.tuning());
  private final WriteOrder leader = new WriteOrder(fixture.context, recentWrites, false);
  private final WriteOrder follower = createReplica(/* isRestored= */ false);
  private long logIndex;

  @Test
  void onlyALaterWriteOfTheSameIdMakesAFenceStale() {
    admit(ID);
    WritePrecondition fence = createFence(leader);
    admit(ID + 1);
    assertThat(List.of(leader, follower)).noneMatch(order -> order.isStale(fence, ID));

    admit(ID);
    assertThat(List.of(leader, follower)).allMatch(order -> order.isStale(fence, ID));
  }

  @Test
  void writeThatStartedBeforeTheTokenIsNoConflict() {
    long startNanos = fixture.context.nanoTime();
    fixture.scheduler.advanceMillis(1);
    WritePrecondition fence = createFence(leader);
    admit(ID);
    leader.setStartNanos(0, startNanos);

    assertThat(leader.isStale(fence, ID)).isFalse();
  }

  @Test
  void lateTokenProvesOnlyTheCallersWaitLessTheDrift() {
    admit(ID);
    fixture.scheduler.advanceMillis(999);
    WriteToken token = leader.createToken(0);

    assertThat(leader.isStale(createLateFence(token, 940), ID)).isFalse();
    assertThat(leader.isStale(createLateFence(token, 950), ID)).isTrue();
  }

  @Test
  void followerDatesAWriteByTheLastAppendOfItsEntry() {
    follower.recordAppend(1);
    follower.recordAppend(3);
    fixture.scheduler.advanceMillis(1);
    WritePrecondition fence = createFence(follower);
    fixture.scheduler.advanceMillis(1);
    follower.recordAppend(2);
    for (long index = 1; index <= 3; index++) {
      follower.recordBatch(index, List.of(createAdmission(index)));
    }

    assertThat(follower.isStale(fence, 1)).isFalse();
    assertThat(follower.isStale(fence, 2)).isTrue();
    assertThat(follower.isStale(fence, 3)).isTrue();
  }

  @Test
  void restoredReplicaAssumesWritesUpToItsCreation() {
    WritePrecondition fence = createFence(leader);
    admit(ID);
    WriteOrder restored = createReplica(/* isRestored= */ true);
    fixture.scheduler.advanceMillis(1);

    assertThat(restored.isStale(fence, ID)).isTrue();
    assertThat(restored.isStale(createFence(restored), ID)).isFalse();
  }

  @Test
  void rebuiltShardIgnoresTheLogIndexOfItsPredecessor() {
    admit(ID);
    admit(ID);
    WritePrecondition fence = createFence(leader);
    fixture.context.map().learnFacts(List.of(new Recovery(4, new long[0], new long[0])));
    WriteOrder rebuilt = createReplica(/* isRestored= */ false);
    rebuilt.recordBatch(1, List.of());

    assertThat(rebuilt.isStale(fence, ID)).isTrue();
  }

  @Test
  void fullTableForgetsAWriteButStillRejectsEarlierFences() {
    WritePrecondition fence = createFence(leader);
    admit(ID);
    long maxIdCount = fixture.context.tuning().writeMemoryBytes() / 4 / 32;
    long[] otherIds = LongStream.rangeClosed(ID + 1, ID + maxIdCount).toArray();
    leader.recordAppend(++logIndex);
    leader.recordBatch(logIndex, List.of(createAdmission(otherIds)));
    fixture.scheduler.advanceMillis(1);

    assertThat(recentWrites.findEntry(ID)).isNull();
    assertThat(leader.isStale(fence, ID)).isTrue();
    assertThat(leader.isStale(createFence(leader), ID)).isFalse();
  }

  private WriteOrder createReplica(boolean isRestored) {
    return new WriteOrder(
        fixture.context, new RecentWrites(fixture.scheduler, fixture.context.tuning()), isRestored);
  }

  private void admit(long id) {
    logIndex++;
    fixture.scheduler.advanceMillis(1);
    for (WriteOrder order : List.of(leader, follower)) {
      order.recordAppend(logIndex);
      order.recordBatch(logIndex, List.of(createAdmission(id)));
    }
    fixture.scheduler.advanceMillis(1);
  }

  private static ShardBatch.Admission createAdmission(long... ids) {
    return new ShardBatch.Admission("client", 1, 1, ids, new float[0], new long[0], 0, false);
  }

  private static WritePrecondition createFence(WriteOrder issuer) {
    WriteToken token = issuer.createToken(0);
    return new WritePrecondition(token, token, 0, false, false, false, false);
  }

  private static WritePrecondition createLateFence(WriteToken token, long lateMillis) {
    return new WritePrecondition(
        WriteToken.NONE, token, MILLISECONDS.toNanos(lateMillis), true, false, false, false);
  }
}
