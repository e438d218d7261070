package dev.coppice.raft;

import static dev.coppice.raft.SafetyChecker.require;
import static dev.coppice.raft.Scheduler.MICROSECOND;
import static dev.coppice.raft.Scheduler.SECOND;

import dev.coppice.raft.probe.ProbeState;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.HardState;
import dev.coppice.raft.state.LogPosition;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The host of one node: an event loop, a drifting clock, a disk and a checked state machine. */
final class SimulatedMember implements RaftHost {
  /** A read must observe every entry that was applied anywhere before it started. */
  private record PendingRead(long readId, long minIndex) {}

  private static final int MAX_SPOOL_ENTRY_COUNT = 20;

  /** The default deviation of a clock's rate, which keeps the timeouts near their values. */
  private static final double MAX_CLOCK_DRIFT = 0.03;

  final long memberId;
  final SimulatedDisk disk;
  RaftNode node;
  boolean canSendToLearners = true;

  /** Runs inside the host callbacks, to exercise reentrant calls. */
  Runnable callbackHook = () -> {};

  long snapshotCount;

  /** The disk has lost durable state, and the member has not recovered since. */
  boolean hasLostState;

  /** The other members' hosts know that this member's disk is gone. */
  boolean isErased;

  /** The commit position survives a crash, as it does if the machine is not rebooted. */
  boolean keepsCommitPosition;

  /** The same for the intact index. Such a member also appends run fences. */
  boolean keepsIntactIndex;

  private LogPosition commitPosition = LogPosition.NONE;
  private long intactIndex;

  /** Puts back the disk and the memory of the machine that the member has left. */
  private @Nullable Runnable otherMachine;

  private final SimulatedGroup group;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final double defaultClockRate;
  private double clockRate;
  private long clockOffsetNanos;
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private final List<Consumer<RaftNode>> deferredInputs = new ArrayList<>();
  private long stateMachineIndex;
  private @Nullable ProbeState probeState;
  private long readyTerm;
  private long tickDeadlineNanos;
  private boolean isRunning;
  private boolean isPaused;
  private boolean isRemoved;
  private boolean isFlushScheduled;
  private boolean isFetchingSnapshot;

  /** The entries that this member has applied, by index. */
  private final NavigableMap<Long, Entry> spool = new TreeMap<>();

  /** The source of the last snapshot, until it lacks the entries that follow. */
  private @Nullable SimulatedMember spoolSource;

  SimulatedMember(long memberId, PersistentState state, SimulatedGroup group) {
    this.memberId = memberId;
    this.group = group;
    scheduler = group.scheduler;
    random = group.random;
    defaultClockRate = 1 + MAX_CLOCK_DRIFT * random.nextInt(-1, 2);
    clockRate = defaultClockRate;
    clockOffsetNanos = random.nextLong(-1000 * SECOND, 1000 * SECOND);
    disk =
        new SimulatedDisk(
            state, scheduler, random, sequence -> submit(node -> node.onDurable(sequence)));
    restart();
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean isRemoved() {
    return isRemoved;
  }

  /** Returns the state as of the last flush. A paused member has one too, like its query loops. */
  @Nullable ProbeState getProbeState() {
    return probeState;
  }

  boolean hasPendingReads() {
    return !pendingReads.isEmpty();
  }

  /** Runs an input on the event loop. Inputs that are close in time share one flush. */
  void submit(Consumer<RaftNode> input) {
    if (!isRunning) {
      return;
    }
    if (isPaused) {
      deferredInputs.add(input);
      return;
    }
    input.accept(node);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.schedule(random.nextLong(50 * MICROSECOND), this::flush);
    }
  }

  void crash() {
    if (isRunning) {
      isRunning = false;
      probeState = null;
      isPaused = false;
      deferredInputs.clear();
      pendingReads.clear();
      commitPosition = keepsCommitPosition ? node.getCommitPosition() : LogPosition.NONE;
      intactIndex = keepsIntactIndex ? node.getIntactIndex() : 0;
      disk.crash();
      group.addCounts(node.getCounters());
    }
  }

  void restart() {
    if (!isRunning && !isRemoved) {
      PersistentState state = disk.getDurableState();
      stateMachineIndex = state.snapshot().index();
      spool.clear();
      tickDeadlineNanos = Long.MAX_VALUE;
      node = new RaftNode(memberId, state, group.options, this, random);
      if (!state.hardState().isEmpty()) {
        node.restoreCommitPosition(commitPosition);
        node.restoreIntactIndex(intactIndex);
      }
      isRunning = true;
      submit(_ -> {});
    }
  }

  /** Crashes, and returns the disk to its state after {@code writeCount} durable writes. */
  void rollBack(int writeCount) {
    crash();
    disk.rollBack(writeCount);
    intactIndex = 0;
    hasLostState = true;
    isRemoved = false;
  }

  /** From now on, a crash is no reboot. */
  void keepIntactIndex() {
    keepsIntactIndex = true;
  }

  void reboot() {
    crash();
    intactIndex = 0;
  }

  /** Crashes, and goes on with a copy of the disk on a new machine. */
  void moveToCopy() {
    crash();
    otherMachine = saveMachine();
    intactIndex = 0;
  }

  /** Crashes, and returns to the machine that it has last left, if there is one. */
  void returnToOtherMachine() {
    crash();
    if (otherMachine != null) {
      Runnable restoreMachine = otherMachine;
      otherMachine = saveMachine();
      restoreMachine.run();
      hasLostState = true;
      isRemoved = false;
    }
  }

  private Runnable saveMachine() {
    Runnable restoreContents = disk.saveContents();
    long savedIndex = intactIndex;
    return () -> {
      restoreContents.run();
      intactIndex = savedIndex;
    };
  }

  void eraseDisk() {
    crash();
    disk.erase();
    intactIndex = 0;
    hasLostState = true;
    isRemoved = false;
  }

  void pause() {
    isPaused = isRunning;
  }

  void resume() {
    isPaused = false;
    List<Consumer<RaftNode>> inputs = List.copyOf(deferredInputs);
    deferredInputs.clear();
    inputs.forEach(this::submit);
  }

  void startRead() {
    submit(
        node ->
            pendingReads.add(new PendingRead(node.requestRead(), group.checker.getAppliedIndex())));
  }

  void cancelReads() {
    submit(
        node -> {
          node.cancelReads();
          pendingReads.clear();
        });
  }

  void writeCheckpoint() {
    submit(node -> disk.appendCheckpoint(node.getPersistentState()));
  }

  /** Changes the rate of the clock without a step. */
  void setClockRate(double newRate) {
    long nowNanos = nanoTime();
    clockRate = newRate;
    clockOffsetNanos += nowNanos - nanoTime();
    tickDeadlineNanos = Long.MAX_VALUE;
    submit(_ -> runTimers());
  }

  void resetClockRate() {
    setClockRate(defaultClockRate);
  }

  @Override
  public long nanoTime() {
    return clockOffsetNanos + (long) (scheduler.getNowNanos() * clockRate);
  }

  @Override
  public void send(long toMemberId, RaftMessage message, boolean isDeferrable) {
    group.send(memberId, toMemberId, message, isDeferrable);
  }

  @Override
  public boolean canSendEntries(long toMemberId, boolean isVoter) {
    return isVoter || canSendToLearners;
  }

  @Override
  public long persist(HardState hardState, List<Entry> entries, boolean isDeferrable) {
    return disk.appendRecord(hardState, entries);
  }

  @Override
  public boolean isErased(long otherId) {
    return group.getMember(otherId).isErased;
  }

  @Override
  public void apply(Entry entry) {
    require(entry.index() == ++stateMachineIndex, "memberId=%d skipped to %s", memberId, entry);
    group.checker.checkApplied(memberId, entry);
    spool.put(entry.index(), entry);
    callbackHook.run();
  }

  @Override
  public void onReadReady(long readId) {
    while (!pendingReads.isEmpty() && pendingReads.getFirst().readId() <= readId) {
      PendingRead read = pendingReads.removeFirst();
      require(
          stateMachineIndex >= read.minIndex(),
          "memberId=%d served %s at index=%d",
          memberId,
          read,
          stateMachineIndex);
    }
    callbackHook.run();
  }

  @Override
  public void onSnapshotRequired(long leaderId, long minIndex) {
    if (isFetchingSnapshot || tryReadSpool()) {
      return;
    }
    SimulatedMember source =
        group.getMember(random.nextBoolean() ? leaderId : group.pickMemberId());
    if (!source.isRunning || source.stateMachineIndex < minIndex) {
      return;
    }
    isFetchingSnapshot = true;
    spoolSource = source;
    SnapshotMetadata snapshot = source.node.getPersistentState().snapshot();
    scheduler.schedule(
        group.snapshotDurationNanos,
        () -> {
          isFetchingSnapshot = false;
          submit(_ -> installSnapshot(snapshot));
        });
  }

  @Override
  public void onLeaderChange(long term, long leaderId) {
    if (leaderId != 0) {
      group.checker.checkSingleLeader(term, leaderId);
    }
    // A sole voter leads before its term is durable, but shows nothing of it until then.
    if (leaderId == memberId && node.getConfiguration().voters().length > 1) {
      group.checker.checkFirstWin(term);
    }
    callbackHook.run();
  }

  @Override
  public void onRemoved() {
    require(
        !group.checker.getCommittedConfiguration().contains(memberId),
        "memberId=%d stopped although it is a member",
        memberId);
    isRemoved = true;
    hasLostState = false;
    crash();
  }

  /** Reads until the end of the spool. Returns false if that lacks the next entry. */
  private boolean tryReadSpool() {
    SimulatedMember source = spoolSource;
    LogPosition previous = node.getLastCommittedPosition();
    if (source == null || !source.isRunning || !source.spool.containsKey(previous.index() + 1)) {
      return false;
    }
    List<Entry> entries =
        source.spool.tailMap(previous.index() + 1).values().stream()
            .limit(MAX_SPOOL_ENTRY_COUNT)
            .toList();
    long sourceTerm = source.node.getTerm();
    isFetchingSnapshot = true;
    scheduler.schedule(
        group.snapshotDurationNanos / 100,
        () -> {
          isFetchingSnapshot = false;
          submit(
              _ -> {
                if (node.appendCommittedEntries(sourceTerm, previous, entries)
                    && entries.size() == MAX_SPOOL_ENTRY_COUNT) {
                  tryReadSpool();
                }
              });
        });
    return true;
  }

  private void installSnapshot(SnapshotMetadata snapshot) {
    if (node.installSnapshot(snapshot)) {
      snapshotCount++;
      stateMachineIndex = snapshot.index();
      spool.clear();
      node.onSnapshotPersisted(disk.appendCheckpoint(node.getPersistentState()));
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (isPaused) {
      deferredInputs.add(_ -> {});
    } else if (isRunning) {
      node.flush();
      require(!node.isHalted(), "memberId=%d halted", memberId);
      hasLostState =
          hasLostState && (node.isRecovering() || disk.getDurableState().hardState().isEmpty());
      publishProbeState();
      reportWrites();
      scheduleTick();
    }
  }

  /**
   * A host acknowledges what it applies between becoming a ready leader and the end of its term.
   */
  private void reportWrites() {
    if (node.isReadyLeader()) {
      readyTerm = node.getTerm();
    }
    if (node.isLeader() && node.getTerm() == readyTerm) {
      group.checker.onReported(stateMachineIndex);
    }
  }

  private void scheduleTick() {
    long deadlineNanos = node.getNextDeadlineNanos();
    if (deadlineNanos >= tickDeadlineNanos) {
      return;
    }
    require(deadlineNanos > nanoTime(), "memberId=%d has an expired deadline", memberId);
    tickDeadlineNanos = deadlineNanos;
    scheduler.schedule(
        (long) ((deadlineNanos - nanoTime()) / clockRate) + 2,
        () -> {
          if (tickDeadlineNanos == deadlineNanos) {
            tickDeadlineNanos = Long.MAX_VALUE;
            submit(_ -> runTimers());
          }
        });
  }

  private void runTimers() {
    node.tick();
    publishProbeState();
  }

  private void publishProbeState() {
    probeState = isRunning ? node.getProbeState() : null;
  }
}
