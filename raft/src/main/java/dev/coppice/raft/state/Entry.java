package dev.coppice.raft.state;

import dev.coppice.raft.RaftOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log entry.
 *
 * @param command the host's command; empty in a leader's first entry and in a configuration entry
 * @param configuration takes effect on a member as soon as the entry is in its log
 * @param fences all have the index of this entry
 * @param attachmentId 0, or the host's name for files that belong to the command. The host steps a
 *     request with this entry only once it has stored them.
 */
public record Entry(
    long term,
    long index,
    byte[] command,
    @Nullable Configuration configuration,
    @Added List<RunFence> fences,
    @Added long attachmentId) {
  public static final byte[] EMPTY_COMMAND = new byte[0];

  private static final int OVERHEAD_BYTES = 64;

  public Entry(long term, long index, byte[] command, @Nullable Configuration configuration) {
    this(term, index, command, configuration, List.of());
  }

  public Entry(
      long term,
      long index,
      byte[] command,
      @Nullable Configuration configuration,
      List<RunFence> fences) {
    this(term, index, command, configuration, fences, 0);
  }

  /** Returns the size that counts against the byte limits of {@link RaftOptions}. */
  public long getSizeBytes() {
    return (long) OVERHEAD_BYTES + command.length;
  }
}
