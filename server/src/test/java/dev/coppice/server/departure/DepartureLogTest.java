package dev.coppice.server.departure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.runtime.CacheBudget;
import dev.coppice.server.runtime.DepartureCounter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The clock is stopped unless a test advances it. */
final class DepartureLogTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final DepartureCounter counter = new DepartureCounter(scheduler);
  private final DepartureLog log = createLog();

  @Test
  void cursorSeparatesEarlierFromLaterDepartures() {
    log.addDeparture(createDeparture(1, 1));
    long value = getValue();
    log.addDeparture(createDeparture(2, 1));

    assertThat(findIds(value)).containsExactly(2L);
    assertThat(findIds(getValue())).isEmpty();
  }

  @Test
  void evictionMovesHorizonToEvictedRecord() {
    log.addDeparture(createDeparture(1, 1));
    long evictedValue = getValue();
    scheduler.advanceMillis(6000);
    log.addDeparture(createDeparture(2, 1));

    assertThat(log.getHorizon()).isEqualTo(evictedValue);
    assertThat(findIds(0)).containsExactly(2L);
  }

  @Test
  void newCopyStartsAHorizonAboveEveryEarlierCursor() {
    long value = getValue();

    assertThat(createLog().getHorizon()).isGreaterThan(value).isEqualTo(getValue());
  }

  @Test
  void recipientCountsTheHistoryAsNewAndIsCompleteSinceStage() {
    long valueBeforeStage = getValue();
    log.recordStage();
    long valueAfterStage = getValue();
    log.addDeparture(createDeparture(1, 1));
    long valueBeforeActivation = getValue();

    log.importHistory(DepartureHistory.createComplete(List.of(createDeparture(2, 1))));

    assertThat(log.getHorizon()).isGreaterThan(valueBeforeStage).isEqualTo(valueAfterStage);
    assertThat(findIds(valueAfterStage)).containsExactly(2L, 1L);
    assertThat(findIds(valueBeforeActivation)).containsExactly(2L);
  }

  @Test
  void historyKeepsALaterHorizonOfTheRecipient() {
    log.recordStage();
    log.addDeparture(createDeparture(1, 1));
    log.dropAllRecords();

    log.importHistory(DepartureHistory.createComplete(List.of()));

    assertThat(log.getHorizon()).isEqualTo(getValue());
  }

  @Test
  void historyHasTheDeparturesSinceStage() {
    log.addDeparture(createDeparture(1, 1));
    long stageValue = getValue();
    log.addDeparture(createDeparture(2, 1));

    DepartureHistory history = log.createHistory(stageValue);

    assertThat(history.isCompleteSinceStage()).isTrue();
    assertThat(history.departures()).extracting(Departure::id).containsExactly(2L);
  }

  @Test
  void historyBeyondSizeLimitCoversNothing() {
    long stageValue = getValue();
    for (int id = 1; id <= 20; id++) {
      log.addDeparture(createDeparture(id, 4096));
    }

    DepartureHistory history = log.createHistory(stageValue);

    assertThat(history.isCompleteSinceStage()).isFalse();
    assertThat(history.departures()).isEmpty();
  }

  @Test
  void activationWithoutACompleteHistoryCoversNothing() {
    var timedHistory = new DepartureHistory(List.of(), new long[0], Long.MAX_VALUE, false);
    for (DepartureHistory history : new DepartureHistory[] {null, timedHistory}) {
      log.recordStage();
      long value = getValue();

      log.importHistory(history);

      assertThat(log.getHorizon()).isGreaterThan(value);
    }
  }

  private DepartureLog createLog() {
    return new DepartureLog(counter, new CacheBudget(Long.MAX_VALUE));
  }

  private long getValue() {
    return counter.getCursor().value();
  }

  private static Departure createDeparture(long id, int dimension) {
    return new Departure(id, 1, new float[dimension], new float[dimension], 1);
  }

  private List<Long> findIds(long sinceValue) {
    return log.findInBall(sinceValue, new float[1], 1).stream()
        .map(numbered -> numbered.departure().id())
        .toList();
  }
}
