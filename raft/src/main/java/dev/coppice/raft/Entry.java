package dev.coppice.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log entry.
 *
 * @param command the host's command; empty in a leader's first entry and in a configuration entry
 * @param configuration takes effect on a member as soon as the entry is in its log
 * @param fences all have the index of this entry
 */
public record Entry(
    long term,
    long index,
    byte[] command,
    @Nullable Configuration configuration,
    @Added List<RunFence> fences) {
  static final byte[] EMPTY_COMMAND = new byte[0];

  private static final int OVERHEAD_BYTES = 64;

  public Entry(long term, long index, byte[] command, @Nullable Configuration configuration) {
    this(term, index, command, configuration, List.of());
  }

  /** Returns the size that counts against the byte limits of {@link RaftOptions}. */
  long getSizeBytes() {
    return (long) OVERHEAD_BYTES + command.length;
  }
}
