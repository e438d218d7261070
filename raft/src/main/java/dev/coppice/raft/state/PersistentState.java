package dev.coppice.raft.state;

import dev.coppice.raft.RaftHost;
import dev.coppice.raft.RaftNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Everything that a member needs to restart, apart from the state machine at {@code snapshot}.
 *
 * @param entries consecutive entries, starting at {@code snapshot.index() + 1}
 */
public record PersistentState(HardState hardState, SnapshotMetadata snapshot, List<Entry> entries) {
  public static final long BOOTSTRAP_TERM = 1;
  static final long BOOTSTRAP_INDEX = 1;

  private static final SnapshotMetadata EMPTY_SNAPSHOT =
      new SnapshotMetadata(0, 0, Configuration.EMPTY);

  /** Returns the state of a new member, or of one that has lost its state. */
  public static PersistentState createEmpty() {
    return new PersistentState(new HardState(0, 0, 0, false, true), EMPTY_SNAPSHOT, List.of());
  }

  /** Returns the state of an initial voter that has received nothing. It counts as an old disk. */
  public static PersistentState createUnused() {
    return new PersistentState(new HardState(0, 0, 0, false, false), EMPTY_SNAPSHOT, List.of());
  }

  /**
   * Returns the state of an initial voter of a new group: one committed configuration entry. Every
   * voter starts from it, with the same {@code configuration}; the other members start from {@link
   * #createEmpty}. The host must store this state as a checkpoint before the first record of {@link
   * RaftHost#persist}, and calls {@link RaftNode#trustDisk} if the voter has never run before.
   */
  public static PersistentState createBootstrap(Configuration configuration) {
    if (configuration.voters().length == 0 || configuration.version() < 1) {
      throw new IllegalArgumentException(
          "configuration=%s must have a voter and a positive version".formatted(configuration));
    }
    return new PersistentState(
        new HardState(BOOTSTRAP_TERM, 0, BOOTSTRAP_INDEX, false, false),
        EMPTY_SNAPSHOT,
        List.of(new Entry(BOOTSTRAP_TERM, BOOTSTRAP_INDEX, Entry.EMPTY_COMMAND, configuration)));
  }

  /** Rebuilds a state from a checkpoint and the records that were persisted after it. */
  public static final class Replayer {
    private final SnapshotMetadata snapshot;
    private final List<Entry> entries;
    private HardState hardState;

    public Replayer(PersistentState checkpoint) {
      snapshot = checkpoint.snapshot();
      entries = new ArrayList<>(checkpoint.entries());
      hardState = checkpoint.hardState();
    }

    /** Replays the arguments of one {@link RaftHost#persist} call. Order must be preserved. */
    public void replayRecord(HardState recordHardState, List<Entry> recordEntries) {
      hardState = recordHardState;
      for (Entry entry : recordEntries) {
        long offset = entry.index() - snapshot.index() - 1;
        if (offset < 0 || offset > entries.size()) {
          throw new IllegalStateException(
              "entry index=%d is not adjacent to the log with snapshotIndex=%d and entryCount=%d"
                  .formatted(entry.index(), snapshot.index(), entries.size()));
        }
        entries.subList((int) offset, entries.size()).clear();
        entries.add(entry);
      }
    }

    public PersistentState getState() {
      return new PersistentState(hardState, snapshot, List.copyOf(entries));
    }
  }
}
