package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.cell.DepartureLog;
import dev.coppice.server.message.Departure;
import dev.coppice.server.runtime.CacheBudget;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ReplyDeparturesTest {
  @Test
  void oversizedReplyKeepsTheNewestRecordsOfAllCellsAndSaysSinceWhen() {
    float[] vector = new float[4096];
    var reply = new ReplyDepartures(0);
    for (int cell = 0; cell < 3; cell++) {
      var log = new DepartureLog(0, new CacheBudget(Long.MAX_VALUE));
      for (int timeNanos = cell; timeNanos < 3000; timeNanos += 3) {
        log.add(new Departure(timeNanos, 1, vector, vector, 1), timeNanos);
      }
      reply.addFromLog(log, vector, 1);
    }

    assertThat(reply.toList().stream().mapToInt(Departure::getBytes).sum())
        .isBetween(ReplyDepartures.MAX_BYTES / 2, ReplyDepartures.MAX_BYTES);
    assertThat(reply.toList().stream().mapToLong(Departure::id).sorted().toArray())
        .isEqualTo(LongStream.range(reply.getCoveredSinceNanos(), 3000).toArray());
  }
}
