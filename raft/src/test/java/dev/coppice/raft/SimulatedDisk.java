package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MICROSECOND;

import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** A group-commit WAL of which a crash keeps a random prefix of the unsynced records. */
final class SimulatedDisk {
  /** Added to the duration of each sync. */
  long delayNanos;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final LongConsumer durabilityListener;
  private final ArrayDeque<Runnable> unsyncedWrites = new ArrayDeque<>();
  private final PersistentState initialState;
  private final List<Runnable> durableWrites = new ArrayList<>();
  private PersistentState.Replayer durableState;
  private long lastSequence;
  private long crashCount;
  private boolean isSyncing;

  SimulatedDisk(
      PersistentState state,
      Scheduler scheduler,
      RandomGenerator random,
      LongConsumer durabilityListener) {
    this.scheduler = scheduler;
    this.random = random;
    this.durabilityListener = durabilityListener;
    initialState = state;
    durableState = new PersistentState.Replayer(state);
  }

  PersistentState getDurableState() {
    return durableState.getState();
  }

  long appendRecord(HardState hardState, List<Entry> entries) {
    return append(() -> durableState.replayRecord(hardState, entries));
  }

  long appendCheckpoint(PersistentState state) {
    return append(() -> durableState = new PersistentState.Replayer(state));
  }

  void crash() {
    completeWrites(random.nextBoolean() ? 0 : random.nextInt(unsyncedWrites.size() + 1));
    unsyncedWrites.clear();
    isSyncing = false;
    crashCount++;
  }

  int getDurableWriteCount() {
    return durableWrites.size();
  }

  /** Returns a crashed disk to its state after the first {@code writeCount} durable writes. */
  void rollBack(int writeCount) {
    durableWrites.subList(writeCount, durableWrites.size()).clear();
    durableState = new PersistentState.Replayer(initialState);
    durableWrites.forEach(Runnable::run);
  }

  /** Returns an action that puts the present contents of a crashed disk back. */
  Runnable saveContents() {
    List<Runnable> savedWrites = List.copyOf(durableWrites);
    return () -> {
      durableWrites.clear();
      durableWrites.addAll(savedWrites);
      rollBack(savedWrites.size());
    };
  }

  /** Gives a crashed disk the checkpoint that a release before 0.6.0 would have stored. */
  void removeFences() {
    PersistentState state = getDurableState();
    SnapshotMetadata snapshot = state.snapshot();
    var unfenced =
        new PersistentState(
            state.hardState(),
            new SnapshotMetadata(snapshot.index(), snapshot.term(), snapshot.configuration()),
            state.entries());
    durableWrites.add(() -> durableState = new PersistentState.Replayer(unfenced));
    durableWrites.getLast().run();
  }

  /** Empties a crashed disk. */
  void erase() {
    durableWrites.add(
        () -> durableState = new PersistentState.Replayer(PersistentState.createEmpty()));
    durableWrites.getLast().run();
  }

  private long append(Runnable write) {
    unsyncedWrites.add(write);
    lastSequence++;
    startSync();
    return lastSequence;
  }

  private void startSync() {
    if (isSyncing || unsyncedWrites.isEmpty()) {
      return;
    }
    isSyncing = true;
    int writeCount = unsyncedWrites.size();
    long sequence = lastSequence;
    long expectedCrashCount = crashCount;
    scheduler.schedule(
        delayNanos + random.nextLong(300 * MICROSECOND, 700 * MICROSECOND),
        () -> {
          if (crashCount == expectedCrashCount) {
            completeWrites(writeCount);
            isSyncing = false;
            startSync();
            durabilityListener.accept(sequence);
          }
        });
  }

  private void completeWrites(int writeCount) {
    for (int i = 0; i < writeCount; i++) {
      durableWrites.add(unsyncedWrites.removeFirst());
      durableWrites.getLast().run();
    }
  }
}
