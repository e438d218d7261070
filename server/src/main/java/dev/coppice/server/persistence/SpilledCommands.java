package dev.coppice.server.persistence;

import dev.coppice.raft.state.Entry;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps replayed commands outside the heap, since a node with a larger heap may have written the
 * WAL. An entry then has a placeholder, which must be restored before Raft receives the entry.
 */
public final class SpilledCommands implements AutoCloseable {
  /** A smaller command takes no more heap than its placeholder does. */
  private static final int MIN_SPILLED_BYTES = 256;

  private IdentityHashMap<byte[], MemorySegment> commandsByPlaceholder = new IdentityHashMap<>();
  private @Nullable Arena arena;

  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  Entry spillCommand(Entry entry) {
    if (entry.command().length < MIN_SPILLED_BYTES) {
      return entry;
    }
    if (arena == null) {
      arena = Arena.ofShared();
    }
    byte[] placeholder = new byte[1];
    commandsByPlaceholder.put(
        placeholder, arena.allocateFrom(ValueLayout.JAVA_BYTE, entry.command()));
    return replaceCommand(entry, placeholder);
  }

  public boolean isSpilled(Entry entry) {
    return commandsByPlaceholder.containsKey(entry.command());
  }

  /** Returns {@code entry} with its command. */
  public Entry restoreCommand(Entry entry) {
    MemorySegment command = commandsByPlaceholder.get(entry.command());
    return command == null ? entry : replaceCommand(entry, command.toArray(ValueLayout.JAVA_BYTE));
  }

  private static Entry replaceCommand(Entry entry, byte[] command) {
    return new Entry(
        entry.term(),
        entry.index(),
        command,
        entry.configuration(),
        entry.fences(),
        entry.attachmentId());
  }

  /** Call it once all replicas have started. */
  @Override
  public void close() {
    commandsByPlaceholder = new IdentityHashMap<>();
    if (arena != null) {
      arena.close();
      arena = null;
    }
  }
}
