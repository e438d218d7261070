package dev.coppice.server.replica.snapshot;

import dev.coppice.protocol.rpc.Request;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.SnapshotMessage.SpoolRenewal;
import dev.coppice.server.message.SnapshotMessage.SpoolReply;
import dev.coppice.server.message.SnapshotMessage.SpoolRequest;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk what a replica applies while another copies its snapshot. The leader's heap holds
 * only some of those entries, and without them the copy would be outdated each time that it ends.
 */
public final class LogSpools {
  /** The heap that all spools take: their open parts, and the parts that are being written. */
  static final class Memory {
    private final long limitBytes;
    private long openBytes;
    private long writingBytes;

    Memory(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    void addOpenBytes(long byteCount) {
      openBytes += byteCount;
    }

    void startWrite(long byteCount) {
      openBytes -= byteCount;
      writingBytes += byteCount;
    }

    void endWrite(long byteCount) {
      writingBytes -= byteCount;
    }

    /** Tiny parts would cost a sync each, and free little. */
    boolean shouldWriteEarly(long partBytes) {
      return 4 * openBytes > limitBytes && 1024 * partBytes > limitBytes;
    }

    boolean isExhausted() {
      return openBytes + writingBytes > limitBytes;
    }
  }

  private final ReplicaSet replicas;
  private final Memory memory;
  private final Map<Replica, LogSpool> spoolsByReplica = new LinkedHashMap<>();

  public LogSpools(ReplicaSet replicas) {
    this.replicas = replicas;
    memory = new Memory(replicas.context.tuning().writeMemoryBytes() / 2);
    replicas.context.getMemory().addGauge(() -> memory.openBytes + memory.writingBytes);
  }

  /** Call it in the turn that offers the present state of {@code replica} to a node. */
  void startSpool(Replica replica, long receiverNodeId) {
    SnapshotMetadata snapshot = replica.getSnapshotMetadata();
    LogSpool spool = findSpool(replica);
    if (spool == null || spool.getLastIndex() != snapshot.index()) {
      if (spool != null) {
        spool.close();
      }
      spool = new LogSpool(replicas, memory, new LogPosition(snapshot.term(), snapshot.index()));
      spoolsByReplica.put(replica, spool);
    }
    spool.addReceiver(receiverNodeId, snapshot.index());
  }

  /** Call it for each entry that {@code replica} applies. */
  public void recordEntry(Replica replica, Entry entry) {
    LogSpool spool = findSpool(replica);
    if (spool != null) {
      spool.addEntry(entry);
    }
  }

  public void renewSpool(SpoolRenewal renewal) {
    LogSpool spool = findSpool(replicas.find(renewal.groupId()));
    if (spool != null) {
      spool.renewReceiver(renewal.nodeId());
    }
  }

  /** A halted replica, which also applies uncommitted entries, is not serving. */
  public void readSpool(SpoolRequest message, Request request) {
    Replica replica = replicas.getServing(message.groupId());
    LogSpool spool = findSpool(replica);
    if (replica == null || spool == null) {
      request.reply(replicas.createRedirect(message.groupId()));
      return;
    }
    spool.addReceiver(message.nodeId(), message.previous().index());
    spool.readEntries(
        message.previous(),
        entries ->
            request.reply(
                new SpoolReply(
                    replica.getTerm(),
                    entries,
                    entries.isEmpty() || entries.getLast().index() == spool.getLastIndex())));
  }

  public void tick() {
    spoolsByReplica.values().removeIf(LogSpool::isClosed);
    spoolsByReplica.values().forEach(LogSpool::expireParts);
  }

  /** Deletes all spools. Their receivers may need another snapshot. */
  public void closeAll() {
    spoolsByReplica.values().forEach(LogSpool::close);
  }

  private @Nullable LogSpool findSpool(@Nullable Replica replica) {
    LogSpool spool = spoolsByReplica.isEmpty() ? null : spoolsByReplica.get(replica);
    return spool == null || spool.isClosed() ? null : spool;
  }
}
