package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static final int SHARD_COUNT = 256;

  private static void admit(SessionTable table, String clientId, long sequence) {
    admit(table, clientId, sequence, /* reliesOnSequence= */ false);
  }

  private static void admit(
      SessionTable table, String clientId, long sequence, boolean reliesOnSequence) {
    table.recordAdmission(
        new ShardBatch.Admission(
            clientId,
            sequence,
            sequence,
            new long[] {1},
            new float[0],
            new long[0],
            sequence,
            reliesOnSequence));
  }

  @Test
  void manyClientsDoNotEvictARequestThatMayStillBeRetried() {
    var table = new SessionTable(SHARD_COUNT);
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
  void clientThatReliesOnItsSequenceIsKeptFor30MinutesAndNewOnesAreRefused() {
    var original = new SessionTable(SHARD_COUNT);
    admit(original, "first", 2, /* reliesOnSequence= */ true);
    for (int index = 0; index < 30_000; index++) {
      admit(original, "client-" + index, 1, /* reliesOnSequence= */ true);
    }
    SessionTable table = restoreTable(original);
    table.advanceClock(MINUTES.toMillis(30));

    assertThat(table.isAbandoned("first", 1)).isTrue();
    assertThat(table.findRefusalReason("new", 8 << 20)).isNull();
    assertThat(table.findRefusalReason("new", 1 << 20)).contains("30001 clients");
    assertThat(table.findRefusalReason("first", 1 << 20)).isNull();
    table.advanceClock(1);
    assertThat(table.findRefusalReason("new", 0)).isNull();
  }

  @Test
  void earlierSequenceIsAbandonedAfter30Minutes() {
    SessionTable table = restoreTable(createTableWithExpiredClients(256));

    assertThat(table.isAbandoned("client-0", 1)).isTrue();
    assertThat(table.getHeapBytes()).isZero();
  }

  @Test
  void lastSequenceIsANewWriteAfter30Minutes() {
    SessionTable table = createTableWithExpiredClients(1);
    assertThat(table.isAbandoned("client-0", 2)).isFalse();
    assertThat(table.getRefusedIds("client-0", 2)).isNull();

    admit(table, "client-0", 3);

    assertThat(table.save().sessions()).hasSize(1);
    table.advanceClock(MINUTES.toMillis(31));
    assertThat(table.isAbandoned("client-0", 2)).isTrue();
  }

  @Test
  void restoredTableForgetsTheSameClient() {
    SessionTable original = createTableWithExpiredClients(256);
    SessionTable restored = restoreTable(original);

    for (SessionTable table : List.of(original, restored)) {
      admit(table, "new", 2, /* reliesOnSequence= */ true);
      table.advanceClock(MINUTES.toMillis(31));
    }

    assertThat(restored.save()).usingRecursiveComparison().isEqualTo(original.save());
    assertThat(restored.save().sessions()).hasSize(256);
  }

  @Test
  void expiredClientsWithTokensTakeOnlyTheRoomThatOthersLeave() {
    SessionTable original = createTableWithExpiredClients(255);
    admit(original, "older", 2);
    admit(original, "newer", 2);
    original.advanceClock(MINUTES.toMillis(31));

    SessionTable table = restoreTable(original);

    assertThat(table.isAbandoned("client-0", 1)).isTrue();
    assertThat(table.precedesExpiredFencedSession("older", 1)).isFalse();
    assertThat(table.precedesExpiredFencedSession("newer", 1)).isTrue();
    assertThat(table.precedesExpiredFencedSession("newer", 2)).isFalse();
    assertThat(table.isAbandoned("newer", 1)).isFalse();
    assertThat(table.getHeapBytes()).isZero();
  }

  /** An expected failure; see journal/expired-retry-overwrites.md. */
  @Test
  void earlierSequenceIsAbandonedAfterManyClientsHaveExpired() {
    boolean isAbandoned = createTableWithExpiredClients(257).isAbandoned("client-0", 1);

    assertThatThrownBy(() -> assertThat(isAbandoned).isTrue(), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  private static SessionTable createTableWithExpiredClients(int clientCount) {
    var table = new SessionTable(SHARD_COUNT);
    for (int index = 0; index < clientCount; index++) {
      admit(table, "client-" + index, 2, /* reliesOnSequence= */ true);
    }
    table.advanceClock(MINUTES.toMillis(31));
    return table;
  }

  @Test
  void rebuiltShardRefusesUnknownClientsFor30Minutes() {
    var original = new SessionTable(SHARD_COUNT);
    admit(original, "known", 1);
    original.advanceClock(MINUTES.toMillis(10));
    SessionTable table = restoreTable(original);
    table.recordRebuild();
    table.advanceClock(MINUTES.toMillis(20));

    assertThat(table.findRefusalReason("unknown", 0)).contains("rebuild");
    assertThat(table.findRefusalReason("known", 0)).isNull();
    assertThat(table.mayRefuseClients()).isTrue();
    table.advanceClock(1);
    assertThat(table.findRefusalReason("unknown", 0)).isNull();
    assertThat(table.mayRefuseClients()).isFalse();
  }

  @Test
  void contentHashSurvivesARestoreAndIsUnknownForAnEarlierRelease() {
    var original = new SessionTable(SHARD_COUNT);
    admit(original, "client", 6);
    admit(original, "earlier", 0);
    SessionTable table = restoreTable(original);

    assertThat(table.hasContent("client", 6, 6)).isTrue();
    assertThat(table.hasContent("client", 6, 7)).isFalse();
    assertThat(table.hasContent("earlier", 0, 7)).isTrue();
    assertThat(table.save().sessions().getLast().contentHashes()).isEmpty();
  }

  private static SessionTable restoreTable(SessionTable table) {
    var restored = new SessionTable(SHARD_COUNT);
    restored.load(table.save());
    return restored;
  }

  @Test
  void aSequenceBelowALaterWriteIsAbandonedAfterARestore() {
    var table = new SessionTable(SHARD_COUNT);
    admit(table, "client", 6);
    var restored = new SessionTable(SHARD_COUNT);
    restored.load(table.save());
    assertThat(restored.isAbandoned("client", 5)).isTrue();
    assertThat(restored.isAbandoned("client", 6)).isFalse();
  }
}
