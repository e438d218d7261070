package dev.coppice.server.idshard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.Limits;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static void admit(SessionTable table, String clientId, long sequence) {
    table.recordAdmission(
        new ShardBatch.Admission(
            clientId, sequence, sequence, new long[] {1}, new float[0], new long[0]));
  }

  @Test
  void manyClientsDoNotEvictARequestThatMayStillBeRetried() {
    var table = new SessionTable();
    admit(table, "first", 1);
    for (int index = 0; index < 30_000; index++) {
      admit(table, "client-" + index, 1);
    }
    table.advanceClock(Limits.MAX_TIMEOUT_MILLIS);
    assertThat(table.getRefusedIds("first", 1)).isEmpty();
    table.advanceClock(2L * Limits.MAX_TIMEOUT_MILLIS);
    assertThat(table.getRefusedIds("first", 1)).isNull();
  }

  @Test
  void aSequenceBelowALaterWriteIsAbandonedAfterARestore() {
    var table = new SessionTable();
    admit(table, "client", 6);
    var restored = new SessionTable();
    restored.load(table.save());
    assertThat(restored.isAbandoned("client", 5)).isTrue();
    assertThat(restored.isAbandoned("client", 6)).isFalse();
  }
}
