package dev.coppice.server.departure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.message.Departure;
import dev.coppice.server.runtime.CacheBudget;
import dev.coppice.server.runtime.DepartureCounter;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReplyDeparturesTest {
  private static final float[] VECTOR = new float[4096];

  private final DepartureCounter counter = new DepartureCounter(new ManualScheduler());
  private final List<DepartureLog> logs =
      Stream.generate(() -> new DepartureLog(counter, new CacheBudget(Long.MAX_VALUE)))
          .limit(3)
          .toList();
  private final OptionalLong startValue = OptionalLong.of(counter.getCursor().value());

  @Test
  void replyIsCompleteUntilOneCellDropsALaterRecord() {
    addDepartures(6);
    assertThat(createReply(startValue).isComplete()).isTrue();
    assertThat(createReply(startValue).toList()).hasSize(6);

    logs.get(1).dropAllRecords();

    assertThat(createReply(startValue).isComplete()).isFalse();
  }

  @Test
  void replyWithoutAStartValueIsEmptyAndCoversNothing() {
    addDepartures(6);

    ReplyDepartures reply = createReply(OptionalLong.empty());

    assertThat(reply.toList()).isEmpty();
    assertThat(reply.isComplete()).isFalse();
  }

  @Test
  void oversizedReplyKeepsTheNewestRecordsOfAllCells() {
    addDepartures(3000);

    ReplyDepartures reply = createReply(startValue);

    assertThat(reply.isComplete()).isFalse();
    assertThat(reply.toList().stream().mapToInt(Departure::getBytes).sum())
        .isBetween(ReplyDepartures.MAX_BYTES / 2, ReplyDepartures.MAX_BYTES);
    assertThat(reply.toList().stream().mapToLong(Departure::id).sorted().toArray())
        .isEqualTo(LongStream.range(3000 - reply.toList().size(), 3000).toArray());
  }

  private void addDepartures(int count) {
    for (int id = 0; id < count; id++) {
      logs.get(id % logs.size()).addDeparture(new Departure(id, 1, VECTOR, VECTOR, 1));
    }
  }

  private ReplyDepartures createReply(OptionalLong value) {
    var reply = new ReplyDepartures(value, null);
    logs.forEach(log -> reply.addFromLog(log, VECTOR, 1, _ -> true));
    return reply;
  }
}
