package dev.coppice.server.replica;

import dev.coppice.protocol.cluster.Ids;
import dev.coppice.raft.Entry;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.NodeMessage.RaftBatch;
import dev.coppice.server.message.NodeMessage.RaftPacket;
import dev.coppice.server.persistence.NodeStore;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/** Sends the Raft messages of one turn as one message per node, whatever their groups. */
final class RaftOutbox {
  /** Keeps a batch of large appends well below the frame limit. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final NodeContext context;
  private final NodeStore store;
  private final Long2ObjectMap<List<RaftPacket>> packetsByNodeId =
      new Long2ObjectLinkedOpenHashMap<>();

  RaftOutbox(NodeContext context, NodeStore store) {
    this.context = context;
    this.store = store;
  }

  void add(RaftPacket packet) {
    if (packetsByNodeId.isEmpty()) {
      context.scheduler().defer(this::sendAll);
    }
    packetsByNodeId
        .computeIfAbsent(Ids.getNodeId(packet.toMemberId()), (long _) -> new ArrayList<>())
        .add(packet);
  }

  private void sendAll() {
    for (var entry : packetsByNodeId.long2ObjectEntrySet()) {
      List<RaftPacket> packets = entry.getValue();
      int start = 0;
      long byteCount = 0;
      for (int end = 1; end <= packets.size(); end++) {
        byteCount += getPayloadBytes(packets.get(end - 1).message());
        if (end == packets.size() || byteCount >= MAX_BATCH_BYTES) {
          context.sendToNode(
              entry.getLongKey(), new RaftBatch(store.getPosition(), packets.subList(start, end)));
          start = end;
          byteCount = 0;
        }
      }
    }
    packetsByNodeId.clear();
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
