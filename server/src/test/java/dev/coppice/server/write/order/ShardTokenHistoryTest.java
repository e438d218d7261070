package dev.coppice.server.write.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.write.order.ThinnedHistory.Sample;
import java.util.LinkedHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The clock stands still. */
final class ShardTokenHistoryTest {
  private final WriteCounter writeCounter = new WriteCounter(new CellFixture().scheduler);
  private final ShardTokenHistory history = new ShardTokenHistory(writeCounter, 10_000, 1);

  @Test
  void counterNeverStandsForALaterToken() {
    var random = new Random(1);
    var logIndexesByCounter = new LinkedHashMap<Long, Long>();
    for (long logIndex = 0; logIndex < 10_000; logIndex++) {
      history.recordReply(0, new WriteToken(1, logIndex, 0, 0, logIndex));
      if (random.nextBoolean()) {
        logIndexesByCounter.put(history.issueCounter(), logIndex);
      }
    }

    logIndexesByCounter.forEach(
        (counter, logIndex) -> {
          Sample<WriteToken> sample = history.findSample(0, counter);
          assertThat(sample.value().logIndex()).isBetween(logIndex > 9950 ? logIndex : 0, logIndex);
        });
    assertThat(history.findSample(1, history.issueCounter())).isNull();
  }

  @Test
  void followerAdvancesTheLogIndexButKeepsTheCounterOfTheLeader() {
    history.recordReply(0, new WriteToken(1, 50, 0, 0, 7));
    history.mergeToken(0, new WriteToken(2, 90, 0, 0, 8));
    history.recordReply(0, new WriteToken(1, 40, 0, 0, 6));

    assertThat(getLastToken()).isEqualTo(new WriteToken(1, 50, 0, 0, 8));
  }

  @Test
  void logIndexesOfDifferentRecoveriesAreNotCombined() {
    var rebuilt = new WriteToken(2, 1, 0, 4, 1);
    history.recordReply(0, new WriteToken(1, 50, 0, 0, 700));
    history.recordReply(0, rebuilt);
    history.mergeToken(0, new WriteToken(1, 60, 0, 0, 800));

    assertThat(getLastToken()).isEqualTo(rebuilt);
  }

  @Test
  void ownCounterThatAnotherNodeReturnsIsNoChange() {
    history.recordReply(0, new WriteToken(writeCounter.getRunId(), 50, 0, 0, 7));
    long issuedCounter = history.issueCounter();

    history.mergeToken(0, new WriteToken(writeCounter.getRunId(), issuedCounter + 100, 0, 0, 7));
    assertThat(history.findShardsChangedAfter(issuedCounter)).isEmpty();
    history.mergeToken(0, new WriteToken(writeCounter.getRunId(), issuedCounter + 100, 0, 0, 8));
    assertThat(history.findShardsChangedAfter(issuedCounter)).containsExactly(0);
  }

  @Test
  void otherCollectionsShareOneBudgetAndLeaveThatOfDefault() {
    int[] shardIndexes =
        new CollectionSpec(1, 2, Metric.EUCLIDEAN, 10, null).streamShardIndexes().toArray();
    for (int shardIndex : shardIndexes) {
      history.recordReply(shardIndex, new WriteToken(1, 50, 0, 0, 7));
    }

    assertThat(history.getMaxHistoryBytes(0)).isEqualTo(10_000);
    assertThat(history.getMaxHistoryBytes(shardIndexes[0])).isEqualTo(1_000);
  }

  private WriteToken getLastToken() {
    return history.findSample(0, history.issueCounter()).value();
  }
}
