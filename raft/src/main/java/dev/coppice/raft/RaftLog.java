package dev.coppice.raft;

import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;

/** The in-memory log: the entries after {@code compactedIndex}, and their configurations. */
final class RaftLog {
  /** An entry with the total size of all entries up to and including it. */
  private record Slot(Entry entry, long endOffsetBytes) {}

  private record IndexedConfiguration(long index, Configuration configuration) {}

  final RunFences fences = new RunFences();

  private final List<Slot> slots = new ArrayList<>();

  /** Ordered by index. The first element is the one in effect at {@code compactedIndex}. */
  private final List<IndexedConfiguration> configurations = new ArrayList<>();

  private long compactedIndex;
  private long compactedTerm;
  private long compactedOffsetBytes;

  RaftLog(SnapshotMetadata snapshot, List<Entry> entries) {
    reset(snapshot);
    entries.forEach(this::append);
  }

  long getCompactedIndex() {
    return compactedIndex;
  }

  long getLastIndex() {
    return compactedIndex + slots.size();
  }

  long getLastTerm() {
    return getTerm(getLastIndex());
  }

  long getTerm(long index) {
    return index == compactedIndex ? compactedTerm : getEntry(index).term();
  }

  /** Returns whether the log is known to hold an entry with this index and term. */
  boolean matches(long index, long term) {
    return index >= compactedIndex && index <= getLastIndex() && getTerm(index) == term;
  }

  Entry getEntry(long index) {
    return slots.get(toOffset(index)).entry();
  }

  /** Returns the first entries of the closed range that fit in {@code maxBytes}, at least one. */
  List<Entry> getEntries(long firstIndex, long lastIndex, long maxBytes) {
    List<Entry> entries = new ArrayList<>();
    for (long index = firstIndex; index <= lastIndex; index++) {
      if (index > firstIndex && getSizeBytes(firstIndex - 1, index) > maxBytes) {
        break;
      }
      entries.add(getEntry(index));
    }
    return entries;
  }

  /** Returns the size of the retained entries in {@code (afterIndex, lastIndex]}. */
  long getSizeBytes(long afterIndex, long lastIndex) {
    return getEndOffsetBytes(lastIndex) - getEndOffsetBytes(afterIndex);
  }

  /**
   * Returns the highest index up to {@code maxIndex} whose term is at most {@code maxTerm}. The
   * search stops at {@code compactedIndex}.
   */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, getLastIndex());
    while (index > compactedIndex && getTerm(index) > maxTerm) {
      index--;
    }
    return index;
  }

  /** Returns the latest configuration, which is in effect whether or not it is committed. */
  Configuration getConfiguration() {
    return configurations.getLast().configuration();
  }

  Configuration getConfigurationAt(long index) {
    for (int i = configurations.size() - 1; i > 0; i--) {
      if (configurations.get(i).index() <= index) {
        return configurations.get(i).configuration();
      }
    }
    return configurations.getFirst().configuration();
  }

  SnapshotMetadata getSnapshotAt(long index) {
    Configuration configuration = getConfigurationAt(index);
    return new SnapshotMetadata(
        index, getTerm(index), configuration, fences.getFencesAt(index, configuration));
  }

  /** Returns the index of the latest configuration, or of the snapshot that holds it. */
  long getConfigurationIndex() {
    return configurations.getLast().index();
  }

  void append(Entry entry) {
    if (entry.index() != getLastIndex() + 1 || entry.term() < getLastTerm()) {
      throw new IllegalStateException(
          "entry with index=%d and term=%d cannot follow lastIndex=%d with lastTerm=%d"
              .formatted(entry.index(), entry.term(), getLastIndex(), getLastTerm()));
    }
    slots.add(new Slot(entry, getEndOffsetBytes(getLastIndex()) + entry.getSizeBytes()));
    fences.append(entry);
    if (entry.configuration() != null) {
      configurations.add(new IndexedConfiguration(entry.index(), entry.configuration()));
    }
  }

  /** Removes the entries from {@code firstIndex} on. */
  void truncate(long firstIndex) {
    slots.subList(toOffset(firstIndex), slots.size()).clear();
    configurations.removeIf(configuration -> configuration.index() >= firstIndex);
    fences.truncate(firstIndex);
  }

  /**
   * Removes the entries up to {@code requiredAfterIndex}, and then as many more as leave at most
   * {@code maxRetainedBytes} of applied entries. Entries after {@code appliedIndex} always stay.
   */
  void compact(long appliedIndex, long requiredAfterIndex, long maxRetainedBytes) {
    long index = Math.clamp(requiredAfterIndex, compactedIndex, appliedIndex);
    if (getSizeBytes(index, appliedIndex) > maxRetainedBytes) {
      // Removing a prefix shifts all slots, so a full log is trimmed in large steps.
      while (getSizeBytes(index, appliedIndex) > maxRetainedBytes - maxRetainedBytes / 8) {
        index++;
      }
    }
    if (index == compactedIndex) {
      return;
    }
    compactedTerm = getTerm(index);
    compactedOffsetBytes = getEndOffsetBytes(index);
    slots.subList(0, toOffset(index) + 1).clear();
    fences.compact(compactedIndex, index, getConfigurationAt(index));
    compactedIndex = index;
    while (configurations.size() > 1 && configurations.get(1).index() <= index) {
      configurations.removeFirst();
    }
  }

  /** Replaces the whole log with {@code snapshot}. */
  void reset(SnapshotMetadata snapshot) {
    slots.clear();
    configurations.clear();
    configurations.add(new IndexedConfiguration(snapshot.index(), snapshot.configuration()));
    fences.reset(snapshot);
    compactedIndex = snapshot.index();
    compactedTerm = snapshot.term();
  }

  private long getEndOffsetBytes(long index) {
    return index <= compactedIndex
        ? compactedOffsetBytes
        : slots.get(toOffset(index)).endOffsetBytes();
  }

  private int toOffset(long index) {
    return Math.toIntExact(index - compactedIndex - 1);
  }
}
