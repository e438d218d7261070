package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.runtime.ClockTick;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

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

  /** A deferred append and its deferred response must take less than the retry interval of Raft. */
  private static final long TICK_PERIOD_MILLIS = 24;

  /**
   * A first message costs a handshake. A node whose groups have a hundred new peers would otherwise
   * spend an election timeout in one turn.
   */
  private static final int MAX_FIRST_MESSAGE_COUNT_PER_TURN =
      NettyTransport.MAX_ACCEPT_COUNT_PER_TURN;

  private final Scheduler scheduler;
  private final ClockTick tick;
  private final Sender sender;
  private final AppendBudget budget;
  private final Long2ObjectMap<List<RaftPacket>> packetsByNodeId =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The nodes whose packets leave at the end of this turn. */
  private final LongLinkedOpenHashSet dueNodeIds = new LongLinkedOpenHashSet();

  /** For each node: when its connection closes unless another message is sent. */
  private final Long2LongMap closeNanosByNodeId = new Long2LongOpenHashMap();

  private boolean isTickScheduled;

  /**
   * Creates an outbox with an {@link AppendBudget} of {@code limitBytes}.
   *
   * @param getUnsentBytes maps a node id to the bytes that {@code sender} still holds for it
   */
  RaftOutbox(
      Scheduler scheduler, Sender sender, long limitBytes, LongUnaryOperator getUnsentBytes) {
    this.scheduler = scheduler;
    tick = new ClockTick(scheduler, TICK_PERIOD_MILLIS);
    this.sender = sender;
    budget =
        new AppendBudget(
            scheduler,
            limitBytes,
            nodeId -> getWaitingBytes(nodeId) + getUnsentBytes.applyAsLong(nodeId));
  }

  /** See {@link AppendBudget#canSend}. */
  boolean canSendEntries(long toMemberId, boolean isVoter) {
    return budget.canSend(Ids.getNodeId(toMemberId), isVoter);
  }

  void add(RaftPacket packet, boolean isDeferrable) {
    long nodeId = Ids.getNodeId(packet.toMemberId());
    packetsByNodeId.computeIfAbsent(nodeId, (long _) -> new ArrayList<>()).add(packet);
    budget.chargeBytes(nodeId, getPayloadBytes(packet.message()));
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
    long nowNanos = scheduler.nanoTime();
    int firstMessageCount = 0;
    var postponedNodeIds = new LongArrayList(0);
    while (!dueNodeIds.isEmpty()) {
      long nodeId = dueNodeIds.removeFirstLong();
      if (nowNanos >= closeNanosByNodeId.getOrDefault(nodeId, Long.MIN_VALUE)
          && ++firstMessageCount > MAX_FIRST_MESSAGE_COUNT_PER_TURN) {
        postponedNodeIds.add(nodeId);
        continue;
      }
      closeNanosByNodeId.put(nodeId, nowNanos + Transport.IDLE_TIMEOUT.toNanos());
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
    if (!postponedNodeIds.isEmpty()) {
      scheduler.schedule(
          0,
          () ->
              postponedNodeIds
                  .longStream()
                  .filter(packetsByNodeId::containsKey)
                  .forEach(this::markDue));
    }
  }

  private long getWaitingBytes(long nodeId) {
    return packetsByNodeId.getOrDefault(nodeId, List.of()).stream()
        .mapToLong(packet -> getPayloadBytes(packet.message()))
        .sum();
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
