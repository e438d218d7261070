package dev.coppice.server.departure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.runtime.CacheBudget;
import dev.coppice.server.runtime.DepartureCounter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The clock is stopped unless a test advances it. */
final class DepartureLogTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final DepartureCounter counter = new DepartureCounter(scheduler);
  private final DepartureCounter directory = new DepartureCounter(scheduler);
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

    assertThat(log.getHorizon(null)).isEqualTo(evictedValue);
    assertThat(findIds(0)).containsExactly(2L);
  }

  @Test
  void newCopyStartsAHorizonAboveEveryEarlierCursor() {
    long value = getValue();

    assertThat(createLog().getHorizon(null)).isGreaterThan(value).isEqualTo(getValue());
  }

  @Test
  void recipientCountsTheHistoryAsNewAndIsCompleteSinceStage() {
    long valueBeforeStage = getValue();
    log.recordStage();
    long valueAfterStage = getValue();
    log.addDeparture(createDeparture(1, 1));
    long valueBeforeActivation = getValue();

    log.importHistory(
        DepartureHistory.createComplete(List.of(createDeparture(2, 1)), null),
        /* hadLeaves= */ true);

    assertThat(log.getHorizon(null)).isGreaterThan(valueBeforeStage).isEqualTo(valueAfterStage);
    assertThat(findIds(valueAfterStage)).containsExactly(2L, 1L);
    assertThat(findIds(valueBeforeActivation)).containsExactly(2L);
  }

  @Test
  void historyKeepsALaterHorizonOfTheRecipient() {
    log.recordStage();
    log.addDeparture(createDeparture(1, 1));
    log.dropAllRecords();

    log.importHistory(DepartureHistory.createComplete(List.of(), null), /* hadLeaves= */ true);

    assertThat(log.getHorizon(null)).isEqualTo(getValue());
  }

  @Test
  void historyReachesBackToTheFirstReportAfterTheDonorsHorizon() {
    DepartureCursor beforeHorizon = sendReport();
    log.addDeparture(createDeparture(1, 1));
    log.dropAllRecords();
    DepartureCursor afterHorizon = sendReport();
    log.addDeparture(createDeparture(2, 1));
    sendReport();

    DepartureLog recipient = transferLeaves(transferLeaves(log));

    assertThat(recipient.findInBall(0, new float[1], 1))
        .extracting(numbered -> numbered.departure().id())
        .containsExactly(2L);
    assertThat(recipient.getHorizon(afterHorizon)).isZero();
    assertThat(recipient.getHorizon(beforeHorizon)).isPositive();
    assertThat(recipient.getHorizon(new DepartureCursor(afterHorizon.runId() + 1, Long.MAX_VALUE)))
        .isPositive();
  }

  @Test
  void laterHandoffKeepsTheHorizonOfAnEarlierOne() {
    DepartureCursor directoryCursor = sendReport();
    log.importHistory(DepartureHistory.createEmpty(), /* hadLeaves= */ false);
    long activationValue = getValue();
    assertThat(log.createHistory(activationValue).directoryCursor()).isNull();

    log.recordStage();
    log.importHistory(
        DepartureHistory.createComplete(List.of(), directoryCursor), /* hadLeaves= */ true);

    assertThat(log.getHorizon(directoryCursor)).isEqualTo(activationValue);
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
    var timedHistory = new DepartureHistory(List.of(), new long[0], Long.MAX_VALUE, false, null);
    for (DepartureHistory history : new DepartureHistory[] {null, timedHistory}) {
      log.recordStage();
      long value = getValue();

      log.importHistory(history, /* hadLeaves= */ false);

      assertThat(log.getHorizon(null)).isGreaterThan(value);
    }
  }

  /** Returns the directory's cursor in the reply. */
  private DepartureCursor sendReport() {
    counter.recordReport(counter.getCursor(), directory.advanceCursor());
    return directory.getCursor();
  }

  /** Returns the log of a new cell that has taken over from {@code donor}. */
  private DepartureLog transferLeaves(DepartureLog donor) {
    DepartureHistory history = donor.createHistory(getValue());
    DepartureLog recipient = createLog();
    recipient.recordStage();
    recipient.importHistory(history, /* hadLeaves= */ false);
    return recipient;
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
