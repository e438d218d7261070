package dev.coppice.server.write.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.write.order.ThinnedHistory.Sample;
import java.util.LinkedHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The clock stands still. */
final class ShardTokenHistoryTest {
  private final ShardTokenHistory history =
      new ShardTokenHistory(new WriteCounter(new CellFixture().scheduler), 10_000);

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

  private WriteToken getLastToken() {
    return history.findSample(0, history.issueCounter()).value();
  }
}
