package dev.coppice.server.write.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.cell.CellFixture;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two replicas of one shard, each with a node's tables of its own. The clock stands still. */
final class WriteOrderTest {
  private static final long ID = 1;

  private final CellFixture fixture = new CellFixture();
  private final RecentWrites recentWrites = createRecentWrites();
  private final WriteOrder leader = new WriteOrder(0, fixture.context.map(), recentWrites);
  private final WriteOrder follower = createReplica();
  private long logIndex;

  @Test
  void onlyALaterWriteOfTheSameIdMakesATokenStale() {
    accept(ID);
    WritePrecondition precondition = createPrecondition(leader);
    accept(ID + 1);
    assertThat(List.of(leader, follower)).noneMatch(order -> order.isStale(precondition, ID));

    accept(ID);
    assertThat(List.of(leader, follower)).allMatch(order -> order.isStale(precondition, ID));
  }

  @Test
  void writeOfTheSameIdInAnotherCollectionHidesNoLaterWrite() {
    accept(ID + 1);
    WritePrecondition precondition = createPrecondition(follower);
    accept(ID);

    createShardOfOtherCollection().recordBatch(/* logIndex= */ 1, List.of(new long[] {ID}));

    assertThat(leader.isStale(precondition, ID)).isTrue();
  }

  @Test
  void tokenFromBeforeACollectionIsStaleInIt() {
    // This is what an HTTP token stands for on a node that knows nothing of the shard.
    WriteToken earlyToken = leader.createToken(0).withLogIndex(WriteOrder.NO_LOG_INDEX);

    WriteOrder created = createShardOfOtherCollection();

    assertThat(created.isStale(WritePrecondition.create(earlyToken), ID)).isTrue();
    assertThat(created.isStale(createPrecondition(created), ID)).isFalse();
  }

  private WriteOrder createShardOfOtherCollection() {
    int shardIndex =
        new CollectionSpec(1, 2, CollectionSpec.Metric.EUCLIDEAN, 1, null).findShardIndex(ID);
    return new WriteOrder(shardIndex, fixture.context.map(), recentWrites);
  }

  @Test
  void writeThatStartedBeforeTheTokenIsNoConflict() {
    long startCounter = leader.recordArrival(WritePrecondition.create(WriteToken.NONE));

    WritePrecondition precondition = createPrecondition(leader);
    accept(ID);
    leader.setStartCounter(0, startCounter);

    assertThat(leader.isStale(precondition, ID)).isFalse();
  }

  @Test
  void followerDatesAWriteByTheLastAppendOfItsEntry() {
    follower.recordAppend(1);
    follower.recordAppend(3);

    WritePrecondition precondition = createPrecondition(follower);

    follower.recordAppend(2);
    for (long index = 1; index <= 3; index++) {
      follower.recordBatch(index, List.of(new long[] {index}));
    }

    assertThat(follower.isStale(precondition, 1)).isFalse();
    assertThat(follower.isStale(precondition, 2)).isTrue();
    assertThat(follower.isStale(precondition, 3)).isTrue();
  }

  @Test
  void restoredReplicaAssumesWritesUpToItsCreation() {
    WritePrecondition precondition = createPrecondition(leader);
    accept(ID);
    WriteOrder restored = createReplica();
    restored.recordSnapshot(leader.getWriteEndIndex());

    assertThat(restored.isStale(precondition, ID)).isTrue();
    assertThat(restored.isStale(createPrecondition(restored), ID)).isFalse();
  }

  @Test
  void restoredReplicaAcceptsATokenFromAfterTheLastWrite() {

    accept(ID);
    WritePrecondition earlier = createPrecondition(leader);
    accept(ID);
    WritePrecondition later = createPrecondition(leader);
    leader.recordBatch(++logIndex, List.of());
    WriteOrder restored = createReplica();
    restored.recordSnapshot(leader.getWriteEndIndex());

    assertThat(restored.isStale(earlier, ID)).isTrue();
    assertThat(restored.isStale(later, ID)).isFalse();
  }

  @Test
  void rebuiltShardIgnoresTheLogIndexOfItsPredecessor() {
    accept(ID);
    accept(ID);
    WritePrecondition precondition = createPrecondition(leader);
    fixture.context.map().learnFacts(List.of(new Recovery(4, new long[0], new long[0])));
    WriteOrder rebuilt = createReplica();
    rebuilt.recordBatch(1, List.of());

    assertThat(rebuilt.isStale(precondition, ID)).isTrue();
  }

  @Test
  void fullTableForgetsAWriteButStillRejectsEarlierTokens() {
    WritePrecondition precondition = createPrecondition(leader);
    accept(ID);
    long maxIdCount = fixture.context.tuning().writeMemoryBytes() / 4 / 32;
    long[] otherIds = LongStream.rangeClosed(ID + 1, ID + maxIdCount).toArray();
    leader.recordAppend(++logIndex);
    leader.recordBatch(logIndex, List.of(otherIds));

    assertThat(recentWrites.allWrites.findEntry(CollectionSpec.DEFAULT_ID, ID)).isNull();
    assertThat(leader.isStale(precondition, ID)).isTrue();
    assertThat(leader.isStale(createPrecondition(leader), ID)).isFalse();
  }

  private WriteOrder createReplica() {
    return new WriteOrder(0, fixture.context.map(), createRecentWrites());
  }

  private void accept(long id) {
    logIndex++;

    for (WriteOrder order : List.of(leader, follower)) {
      order.recordAppend(logIndex);
      order.recordBatch(logIndex, List.of(new long[] {id}));
    }
  }

  private RecentWrites createRecentWrites() {
    return new RecentWrites(fixture.scheduler, fixture.context.tuning().writeMemoryBytes(), 1);
  }

  private static WritePrecondition createPrecondition(WriteOrder issuer) {
    return WritePrecondition.create(issuer.createToken(0));
  }
}
