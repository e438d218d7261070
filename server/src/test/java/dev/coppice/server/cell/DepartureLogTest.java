package dev.coppice.server.cell;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureHistory;
import dev.coppice.server.runtime.CacheBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DepartureLogTest {
  @Test
  void evictionMovesHorizonPastEvictedRecord() {
    var log = createLog(0);
    log.add(createDeparture(1, 1), SECONDS.toNanos(1));
    log.add(createDeparture(2, 1), SECONDS.toNanos(7));

    assertThat(log.getHorizonNanos()).isEqualTo(SECONDS.toNanos(1) + 1);
    assertThat(findIds(log, 0)).containsExactly(2L);
  }

  @Test
  void recipientConvertsAgesToItsOwnClockAndErrsLate() {
    var donor = createLog(1000);
    donor.add(createDeparture(1, 1), 2000);
    var recipient = createLog(49_990);

    recipient.importHistory(donor.createHistory(3000), /* hadLeaves= */ false, 50_000);

    assertThat(recipient.getHorizonNanos()).isEqualTo(50_000 - 1875);
    assertThat(findIds(recipient, 50_000 - 938)).containsExactly(1L);
    assertThat(findIds(recipient, 50_000 - 937)).isEmpty();
  }

  @Test
  void mergeKeepsBothLogsInOrderAndTheLaterHorizon() {
    var donor = createLog(0);
    donor.add(createDeparture(1, 1), 2000);
    var recipient = createLog(1500);
    recipient.add(createDeparture(2, 1), 2500);

    recipient.importHistory(donor.createHistory(3000), /* hadLeaves= */ true, 3000);

    assertThat(recipient.getHorizonNanos()).isEqualTo(1500);
    assertThat(findIds(recipient, 0)).containsExactly(2L, 1L);
  }

  @Test
  void historyBeyondSizeLimitCoversOnlyItsRecords() {
    var donor = createLog(0);
    for (int id = 1; id <= 20; id++) {
      donor.add(createDeparture(id, 4096), 100L * id);
    }

    DepartureHistory history = donor.createHistory(3000);

    assertThat(history.departures()).hasSize(8).allMatch(departure -> departure.id() > 12);
    assertThat(history.coveredNanos()).isEqualTo(3000 - 1201);
  }

  @Test
  void activationWithoutHistoryCoversNothing() {
    var recipient = createLog(0);
    recipient.importHistory(null, /* hadLeaves= */ false, 700);
    assertThat(recipient.getHorizonNanos()).isEqualTo(700);
  }

  private static DepartureLog createLog(long nowNanos) {
    return new DepartureLog(nowNanos, new CacheBudget(Long.MAX_VALUE));
  }

  private static Departure createDeparture(long id, int dimension) {
    return new Departure(id, 1, new float[dimension], new float[dimension], 1);
  }

  private static List<Long> findIds(DepartureLog log, long sinceNanos) {
    return log.findInBall(sinceNanos, new float[1], 1).stream()
        .map(timed -> timed.departure().id())
        .toList();
  }
}
