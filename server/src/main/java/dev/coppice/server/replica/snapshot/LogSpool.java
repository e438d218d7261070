package dev.coppice.server.replica.snapshot;

import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.server.replica.ReplicaSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The entries that one replica has applied since it offered a snapshot, until they are read. */
final class LogSpool {
  /** A node that has all entries up to {@code index}. */
  private record Receiver(long index, long lastUseNanos) {}

  private final ReplicaSet replicas;
  private final LogSpools.Memory memory;
  private final Long2ObjectMap<Receiver> receiversByNodeId = new Long2ObjectOpenHashMap<>();

  /** The last part takes the new entries, and is not written yet. */
  private final Deque<SpoolPart> parts = new ArrayDeque<>();

  private long sealedBytes;
  private boolean isClosed;

  LogSpool(ReplicaSet replicas, LogSpools.Memory memory, LogPosition previous) {
    this.replicas = replicas;
    this.memory = memory;
    startPart(previous);
  }

  boolean isClosed() {
    return isClosed;
  }

  long getLastIndex() {
    return parts.getLast().getLast().index();
  }

  void addReceiver(long nodeId, long index) {
    receiversByNodeId.put(nodeId, new Receiver(index, replicas.context.nanoTime()));
  }

  void renewReceiver(long nodeId) {
    Receiver receiver = receiversByNodeId.get(nodeId);
    if (receiver != null) {
      addReceiver(nodeId, receiver.index());
    }
  }

  /**
   * Closes the spool instead if the disk is too slow, if a snapshot has left a gap, or if the entry
   * has an attachment, which only a snapshot can carry once it is applied.
   */
  void addEntry(Entry entry) {
    if (entry.index() != getLastIndex() + 1 || entry.attachmentId() != 0 || memory.isExhausted()) {
      close();
      return;
    }
    long entryBytes = SpoolPart.getSizeBytes(entry);
    long openBytes = parts.getLast().getByteCount();
    if (openBytes > 0
        && (openBytes + entryBytes > replicas.context.tuning().raft().maxAppendBytes()
            || memory.shouldWriteEarly(openBytes))) {
      sealPart();
    }
    parts.getLast().addEntry(entry);
    memory.addOpenBytes(entryBytes);
  }

  /**
   * Passes some entries that follow {@code previous} to {@code onEntries}, or none if it cannot.
   */
  void readEntries(LogPosition previous, Consumer<List<Entry>> onEntries) {
    for (SpoolPart part : parts) {
      if (part.previous.index() <= previous.index() && previous.index() < part.getLast().index()) {
        part.readEntries(entries -> onEntries.accept(selectEntries(part, entries, previous)));
        return;
      }
    }
    onEntries.accept(List.of());
  }

  /** Deletes what all receivers have read, and closes the spool if none is left. */
  void expireParts() {
    long minUseNanos = replicas.context.nanoTime() - SnapshotServer.IDLE_TIMEOUT_NANOS;
    receiversByNodeId.values().removeIf(receiver -> receiver.lastUseNanos() < minUseNanos);
    if (receiversByNodeId.isEmpty()) {
      close();
      return;
    }
    long readIndex =
        receiversByNodeId.values().stream().mapToLong(Receiver::index).min().orElseThrow();
    while (parts.size() > 1 && parts.getFirst().getLast().index() <= readIndex) {
      sealedBytes -= parts.getFirst().getByteCount();
      parts.removeFirst().deleteFile();
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      memory.addOpenBytes(-parts.getLast().getByteCount());
      parts.forEach(SpoolPart::deleteFile);
    }
  }

  /** A different term shows that the two replicas have diverged. */
  private static List<Entry> selectEntries(
      SpoolPart part, List<Entry> entries, LogPosition previous) {
    int offset = (int) (previous.index() - part.previous.index());
    if (entries.isEmpty()) {
      return entries;
    }
    long term = offset == 0 ? part.previous.term() : entries.get(offset - 1).term();
    return term == previous.term() ? entries.subList(offset, entries.size()) : List.of();
  }

  /** A spool takes at most a third of the free space, and none of a full disk's reserve. */
  private void sealPart() {
    SpoolPart part = parts.getLast();
    startPart(part.getLast());
    sealedBytes += part.getByteCount();
    memory.startWrite(part.getByteCount());
    part.writeFile(
        replicas.store.isDiskFull() ? Long.MAX_VALUE : 2 * sealedBytes,
        isWritten -> {
          memory.endWrite(part.getByteCount());
          if (!isWritten) {
            close();
          }
        });
  }

  private void startPart(LogPosition previous) {
    parts.add(new SpoolPart(replicas.store.getSegments(), replicas.context.workers(), previous));
  }
}
