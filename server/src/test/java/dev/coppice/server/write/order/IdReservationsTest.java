package dev.coppice.server.write.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.write.order.IdReservations.RequestKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdReservationsTest {
  private static final long ID = 7;

  private record Attempt(RequestKey key, long startCounter) implements IdReservations.Attempt {
    @Override
    public RequestKey getRequestKey() {
      return key;
    }

    @Override
    public long getStartCounter() {
      return startCounter;
    }

    @Override
    public boolean isWaitingForWrites() {
      return false;
    }
  }

  @ParameterizedTest
  @CsvSource({"'', 1, 400, true", "'', 2, 200, false", "'', 2, 400, true", "java, 2, 400, true"})
  void callerThatDoesNotReturnLosesItsTurnSoon(
      String clientId, int refusalCount, int stallMillis, boolean isTurnLost) {
    var scheduler = new ManualScheduler();
    var reservations = new IdReservations(scheduler, () -> {});
    for (int count = 0; count < refusalCount; count++) {
      reservations.reserveId(ID, new Attempt(new RequestKey(clientId, 1), 1));
    }

    scheduler.advanceMillis(stallMillis);

    assertThat(reservations.claimTurn(ID, new Attempt(new RequestKey("later", 1), 2)))
        .isEqualTo(isTurnLost);
  }
}
