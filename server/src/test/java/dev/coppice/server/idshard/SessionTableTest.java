package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTableTest {

  static void accept(SessionTable table, String clientId, long sequence) {
    accept(table, clientId, sequence, /* startMillis= */ 0);
  }

  private static void accept(SessionTable table, String clientId, long sequence, long startMillis) {
    table.recordAcceptance(
        new ShardBatch.AcceptedWrite(
            clientId,
            sequence,
            sequence,
            new long[] {1},
            new float[0],
            new long[0],
            sequence,
            false,
            List.of(),
            new long[0],
            startMillis,
            /* aliasHash= */ 0));
  }

  @Test
  void manyClientsDoNotEvictARequestThatMayStillBeRetried() {
    var table = new SessionTable(0);
    accept(table, "first", 1);
    for (int index = 0; index < 30_000; index++) {
      accept(table, "client-" + index, 1);
    }
    table.advanceClock(Limits.MAX_TIMEOUT_MILLIS);
    assertThat(table.getRefusedIds("first", 1)).isEmpty();
    table.advanceClock(2L * Limits.MAX_TIMEOUT_MILLIS);
    assertThat(table.getRefusedIds("first", 1)).isNull();
  }

  @Test
  void clockAloneRemovesNoSmallSession() {
    var table = new SessionTable(0);
    for (int index = 0; index < 33; index++) {
      accept(table, "client-" + index, 1);
    }

    table.advanceClock(MINUTES.toMillis(1000));

    assertThat(table.getRefusedIds("client-0", 1)).isNull();
    assertThat(table.getRefusedIds("client-1", 1)).isEmpty();
  }

  @Test
  void expiredSequenceStaysAbandonedAfterARestoreAndALaterWrite() {
    var original = new SessionTable(0);
    for (int index = 0; index < 33 + ExpiredSessions.CAPACITY; index++) {
      accept(original, "client-" + index, 6);
    }
    original.advanceClock(MINUTES.toMillis(31));
    SessionTable table = restoreTable(original);

    assertThat(table.isAbandoned("client-0", 6)).isFalse();
    assertThat(table.isAbandoned("client-1", 6)).isTrue();
    assertThat(table.isAbandoned("client-1", 7)).isFalse();
    table.recordAcceptance(
        new ShardBatch.AcceptedWrite(
            "client-1",
            7,
            /* minOpenSequence= */ 6,
            new long[] {1},
            new float[0],
            new long[0],
            7,
            false,
            List.of(),
            new long[0],
            /* startMillis= */ 0,
            /* aliasHash= */ 0));
    assertThat(table.isAbandoned("client-1", 6)).isTrue();
  }

  @Test
  void forgottenStartSurvivesARestoreAndIgnoresAClockThatIsFarAhead() {
    var original = new SessionTable(0);
    accept(original, "ahead", 1, Long.MAX_VALUE);
    for (int index = 0; index < 32 + ExpiredSessions.CAPACITY; index++) {
      accept(original, "client-" + index, 1, 1000 + index);
    }
    SessionTable expired = restoreTable(original);
    expired.advanceClock(MINUTES.toMillis(31));
    SessionTable table = restoreTable(expired);

    assertThat(table.isAbandoned("client-0", 1)).isFalse();
    assertThat(table.mayHaveForgotten(1000)).isTrue();
    assertThat(table.mayHaveForgotten(1001)).isFalse();
    assertThat(table.isAbandoned("ahead", 1)).isTrue();
  }

  @Test
  void lastRequestOfEveryExpiredSessionIsRecognizedAfterARestore() {
    int clientCount = 10 * ExpiredSessions.CAPACITY;
    var original = new SessionTable(1 << 20);
    accept(original, "dated-client", 6);
    for (int index = 0; index < clientCount + 32; index++) {
      accept(original, "client-" + index, 6);
    }
    original.advanceClock(MINUTES.toMillis(31));
    SessionTable table = restoreTable(original);

    for (int index = 0; index < clientCount; index++) {
      assertThat(table.mayHaveExpired("client-" + index, 6)).isTrue();
      assertThat(table.mayHaveExpired("client-" + index, 7)).isFalse();
      assertThat(table.mayHaveExpired("new-" + index, 6)).isFalse();
    }
    assertThat(table.mayHaveExpired("dated-client", 6)).isFalse();
  }

  @Test
  void expiredSessionsReleaseAllTheirHeap() {
    var table = new SessionTable(0);
    for (int index = 0; index < 100; index++) {
      long[] ids = {1};
      table.recordAcceptance(
          new ShardBatch.AcceptedWrite(
              "client-" + index,
              1,
              1,
              ids,
              new float[0],
              /* refusedIds= */ new long[] {2},
              1,
              false,
              List.of(),
              new long[0],
              /* startMillis= */ 0,
              /* aliasHash= */ 0));
    }
    assertThat(table.getHeapBytes()).isPositive();

    table.advanceClock(MINUTES.toMillis(31));

    assertThat(table.getHeapBytes()).isZero();
  }

  @Test
  void expiredSessionsOfRelease060AreNotLoaded() {
    var table = new SessionTable(0);
    table.load(
        new SessionTable.Image(
            0,
            List.of(
                new SessionTable.SessionImage(
                    "plain", 0, 5, new long[0], List.of(), new long[0], true, 0, 0),
                new SessionTable.SessionImage(
                    "token", -1, 5, new long[0], List.of(), new long[0], false, 0, 0)),
            new long[0],
            /* expiredRequests= */ null));

    assertThat(table.save().sessions()).isEmpty();
  }

  @Test
  void contentHashSurvivesARestoreAndIsUnknownForAnEarlierRelease() {
    var original = new SessionTable(0);
    accept(original, "client", 6);
    accept(original, "earlier", 0);
    SessionTable table = restoreTable(original);

    assertThat(table.hasContent("client", 6, 6)).isTrue();
    assertThat(table.hasContent("client", 6, 7)).isFalse();
    assertThat(table.hasContent("earlier", 0, 7)).isTrue();
    assertThat(table.save().sessions().getLast().contentHashes()).isEmpty();
  }

  private static SessionTable restoreTable(SessionTable table) {
    var restored = new SessionTable(0);
    restored.load(table.save());
    return restored;
  }

  @Test
  void aSequenceBelowALaterWriteIsAbandonedAfterARestore() {
    var table = new SessionTable(0);
    accept(table, "client", 6);
    var restored = new SessionTable(0);
    restored.load(table.save());
    assertThat(restored.isAbandoned("client", 5)).isTrue();
    assertThat(restored.isAbandoned("client", 6)).isFalse();
  }
}
