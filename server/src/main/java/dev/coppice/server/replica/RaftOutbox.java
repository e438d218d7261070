package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.raft.Entry;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.NodeMessage.RaftPacket;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the Raft messages of one turn as one message per node, whatever their groups. A deferrable
 * message waits for the next message to its node, or for the next tick.
 */
final class RaftOutbox {
  /** Transmits the packets of one message. */
  interface Sender {
    void send(long nodeId, List<RaftPacket> packets);
  }

  /** Keeps a batch of large appends well below the frame limit. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** Four deferred hops, as in a lease renewal, must take less than the retry interval of Raft. */
  private static final long TICK_PERIOD_MILLIS = 24;

  private final Scheduler scheduler;
  private final ClockTick tick;
  private final Sender sender;
  private final Long2ObjectMap<List<RaftPacket>> packetsByNodeId =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The nodes whose packets leave at the end of this turn. */
  private final LongLinkedOpenHashSet dueNodeIds = new LongLinkedOpenHashSet();

  private boolean isTickScheduled;

  RaftOutbox(Scheduler scheduler, Sender sender) {
    this.scheduler = scheduler;
    tick = new ClockTick(scheduler, TICK_PERIOD_MILLIS);
    this.sender = sender;
  }

  void add(RaftPacket packet, boolean isDeferrable) {
    long nodeId = Ids.getNodeId(packet.toMemberId());
    packetsByNodeId.computeIfAbsent(nodeId, (long _) -> new ArrayList<>()).add(packet);
    if (!isDeferrable) {
      markDue(nodeId);
    } else if (!isTickScheduled) {
      isTickScheduled = true;
      tick.add(
          () -> {
            isTickScheduled = false;
            packetsByNodeId.keySet().forEach(this::markDue);
          });
    }
  }

  private void markDue(long nodeId) {
    if (dueNodeIds.isEmpty()) {
      scheduler.defer(this::sendDuePackets);
    }
    dueNodeIds.add(nodeId);
  }

  private void sendDuePackets() {
    while (!dueNodeIds.isEmpty()) {
      long nodeId = dueNodeIds.removeFirstLong();
      List<RaftPacket> packets = packetsByNodeId.remove(nodeId);
      int start = 0;
      long byteCount = 0;
      for (int end = 1; end <= packets.size(); end++) {
        byteCount += getPayloadBytes(packets.get(end - 1).message());
        if (end == packets.size() || byteCount >= MAX_BATCH_BYTES) {
          sender.send(nodeId, packets.subList(start, end));
          start = end;
          byteCount = 0;
        }
      }
    }
  }

  private static long getPayloadBytes(RaftMessage message) {
    long byteCount = 0;
    if (message instanceof RaftMessage.AppendRequest append) {
      for (Entry entry : append.entries()) {
        byteCount += entry.command().length;
      }
    }
    return byteCount;
  }
}
