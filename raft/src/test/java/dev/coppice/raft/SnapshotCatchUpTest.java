package dev.coppice.raft;

import static dev.coppice.raft.Scheduler.MILLISECOND;
import static dev.coppice.raft.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A returning member under writes of 100 kB/s. Each snapshot fetch takes one second. */
final class SnapshotCatchUpTest {
  private static final int ENTRY_BYTES = 1000;
  private static final long MAX_SNAPSHOT_COUNT = 3;
  private static final long WRITE_INTERVAL_NANOS = 10 * MILLISECOND;

  @Test
  void memberCatchesUpIfTheWritesDuringAFetchFitTheRetainedLog() {
    SimulatedGroup group = restartMemberUnderLoad(/* maxSnapshotRetainedBytes= */ 200_000);

    assertThat(countUnappliedEntries(group)).isLessThan(10);
    assertThat(group.getMember(3).snapshotCount).isBetween(1L, MAX_SNAPSHOT_COUNT);
  }

  @Test
  void memberCatchesUpAlthoughTheWritesDuringAFetchExceedTheRetainedLog() {
    SimulatedGroup group = restartMemberUnderLoad(/* maxSnapshotRetainedBytes= */ 50_000);
    assertThat(countUnappliedEntries(group)).isLessThan(10);
    assertThat(group.getMember(3).snapshotCount).isBetween(1L, MAX_SNAPSHOT_COUNT);
  }

  private static SimulatedGroup restartMemberUnderLoad(long maxSnapshotRetainedBytes) {
    RaftOptions options =
        RaftOptions.createDefault()
            .withByteLimits(10_000, 40_000, 10_000, maxSnapshotRetainedBytes);
    SimulatedGroup group = SimulatedGroup.createIdle(1, options, 3, 0);
    group.snapshotDurationNanos = SECOND;
    group.getMember(3).crash();
    submitWrites(group, 5 * SECOND);
    group.getMember(3).restart();
    submitWrites(group, 30 * SECOND);
    return group;
  }

  private static void submitWrites(SimulatedGroup group, long durationNanos) {
    for (long delayNanos = 0; delayNanos < durationNanos; delayNanos += WRITE_INTERVAL_NANOS) {
      group.scheduler.schedule(delayNanos, () -> group.submitWrite(1, ENTRY_BYTES));
    }
    group.scheduler.runFor(durationNanos);
  }

  private static long countUnappliedEntries(SimulatedGroup group) {
    return group.getNode(1).getLastIndex() - group.getNode(3).getAppliedIndex();
  }
}
