package dev.coppice.server.write.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteAdmissionTest {
  private static final int WRITE_COUNT = 2000;
  private static final int INTERVAL_MILLIS = 7;

  private final CellFixture fixture = new CellFixture();

  /** Scans use two thirds of a core. */
  @ParameterizedTest
  @CsvSource({"1, 10000, 24", "9, 10000, 0", "1, 50, 0"})
  void delaysNeitherLargeRequestsNorShortTimeouts(
      int rowCount, int timeoutMillis, long maxDelayMillis) {
    var delaysMillis = new ArrayList<Long>();
    List<Long> arrivalsMillis = new ArrayList<>();
    var queue =
        new WriteQueue(
            fixture.scheduler,
            1 << 20,
            new WritePacer(fixture.context),
            _ -> true,
            request -> {
              long arrivalMillis = arrivalsMillis.get(delaysMillis.size());
              delaysMillis.add(fixture.scheduler.currentTimeMillis() - arrivalMillis);
              request.reply(new OkReply());
            });
    for (int index = 0; index < WRITE_COUNT; index++) {
      var message =
          new WriteRequest(
              0, "client", index, index, new long[rowCount], new float[0], timeoutMillis);
      arrivalsMillis.add(fixture.scheduler.currentTimeMillis());
      queue.addWrite(message, new ClientRequest(message));
      fixture.scheduler.advanceMillis(INTERVAL_MILLIS);
      fixture
          .context
          .counters()
          .add(Counter.SCAN_NANOS, MILLISECONDS.toNanos(INTERVAL_MILLIS) * 2 / 3);
    }
    fixture.scheduler.advanceMillis(WritePacer.WRITE_PERIOD_MILLIS);

    assertThat(delaysMillis).hasSize(WRITE_COUNT);
    assertThat(delaysMillis.stream().max(Long::compare)).contains(maxDelayMillis);
  }

  private record ClientRequest(Message getMessage) implements Request {
    @Override
    public Role getRole() {
      return Role.READ_WRITE;
    }

    @Override
    public boolean isLocal() {
      return false;
    }

    @Override
    public void reply(Message reply) {}
  }
}
