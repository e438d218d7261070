package dev.coppice.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RaftOutboxTest {
  private record Sent(long nodeId, List<Long> groupIds) {}

  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Sent> sent = new ArrayList<>();
  private final RaftOutbox outbox =
      new RaftOutbox(
          scheduler,
          (nodeId, packets) ->
              sent.add(new Sent(nodeId, packets.stream().map(RaftPacket::groupId).toList())),
          32 << 20,
          _ -> 0);

  @Test
  void deferrablePacketsLeaveInOrderWithTheNextUrgentOneOrAtTheTick() {
    outbox.add(createPacket(1, 7, 0), true);
    outbox.add(createPacket(2, 8, 0), true);
    scheduler.advanceMillis(1);
    assertThat(sent).isEmpty();
    outbox.add(createPacket(3, 7, 0), false);
    scheduler.advanceMillis(0);
    assertThat(sent).containsExactly(new Sent(7, List.of(1L, 3L)));
    scheduler.advanceMillis(23);
    assertThat(sent).endsWith(new Sent(8, List.of(2L))).hasSize(2);
  }

  @Test
  void dividesLargeAppendsAmongMessages() {
    for (int groupId = 1; groupId <= 3; groupId++) {
      outbox.add(createPacket(groupId, 7, 2 << 20), false);
    }
    scheduler.advanceMillis(0);
    assertThat(sent).containsExactly(new Sent(7, List.of(1L, 2L)), new Sent(7, List.of(3L)));
  }

  @Test
  void appendsCountTowardTheBudgetUntilTheyLeave() {
    int nodeId = 1;
    while (outbox.canSendEntries(Ids.createMemberId(nodeId, 0), false)) {
      outbox.add(createPacket(1, nodeId++, 2 << 20), false);
    }
    assertThat(nodeId).isEqualTo(10);
    scheduler.advanceMillis(1);
    assertThat(outbox.canSendEntries(Ids.createMemberId(nodeId, 0), false)).isTrue();
  }

  private static RaftPacket createPacket(long groupId, long nodeId, int commandBytes) {
    List<Entry> entries = List.of(new Entry(1, 1, new byte[commandBytes], null));
    return new RaftPacket(
        groupId,
        Ids.createMemberId(1, 0),
        Ids.createMemberId(nodeId, 0),
        new RaftMessage.AppendRequest(1, 1, 0, 0, entries, 0, 0, 0, false, null));
  }
}
