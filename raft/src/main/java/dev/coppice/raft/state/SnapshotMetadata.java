package dev.coppice.raft.state;

import java.util.List;

/**
 * Identifies the state machine that results from applying the log up to {@code index}.
 *
 * @param fences the last one of each member, ordered by index
 */
public record SnapshotMetadata(
    long index, long term, Configuration configuration, @Added List<RunFence> fences) {
  public SnapshotMetadata(long index, long term, Configuration configuration) {
    this(index, term, configuration, List.of());
  }
}
