package dev.coppice.server.replica.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.raft.RaftMessage;
import dev.coppice.raft.state.Entry;
import dev.coppice.server.message.CellWriteMessage.CellWrite;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.HandoffMessage.HandoffInquiry;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.WriteRestriction;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.server.storage.WriteAheadLog;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LogBackpressureTest {
  private static final byte[] REMOVAL = {0};
  private static final byte[] INSERTION = {1};
  private static final RaftMessage APPEND =
      createAppend(List.of(new Entry(1, 1, new byte[1], null)));

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDisk disk = new InMemoryDisk();
  private final WriteAheadLog wal =
      WriteAheadLog.open(disk, scheduler, scheduler, 1 << 20, _ -> {});
  private boolean isDiskFull;
  private final FakeReplicaState replica = new FakeReplicaState();
  private final LogBackpressure backpressure = new LogBackpressure(wal, 1000, () -> isDiskFull);

  @Test
  void fullDiskRefusesWritesAndBoundsTheBacklogUntilSpaceReturns() {
    disk.setCapacityBytes(0);
    wal.append(new byte[100]);
    scheduler.advanceMillis(100);
    assertThat(backpressure.shouldRefuse(new QuorumProbe(1), replica)).isTrue();
    assertThat(backpressure.shouldRefuse(new HandoffInquiry(1, 1), replica)).isFalse();
    assertThat(backpressure.shouldDrop(new RaftMessage.TimeoutNow(1), replica)).isTrue();
    assertThat(backpressure.shouldDrop(APPEND, replica)).isFalse();

    wal.append(new byte[1000]);
    assertThat(backpressure.shouldDrop(APPEND, replica)).isTrue();
    assertThat(backpressure.shouldDrop(createAppend(List.of()), replica)).isFalse();

    disk.setCapacityBytes(Long.MAX_VALUE);
    scheduler.advanceMillis(2000);
    assertThat(wal.getDurableSequence()).isEqualTo(2);
    assertThat(backpressure.shouldRefuse(new QuorumProbe(1), replica)).isFalse();
    assertThat(backpressure.shouldDrop(APPEND, replica)).isFalse();
  }

  @Test
  void fullBufferStopsEntriesButNotProbes() {
    var write = new CellWrite(1, List.of(), PointChanges.createMutable(), 0);
    assertThat(backpressure.shouldRefuse(write, replica)).isFalse();
    replica.isBufferFull = true;
    assertThat(backpressure.shouldRefuse(write, replica)).isTrue();
    assertThat(backpressure.shouldRefuse(new QuorumProbe(1), replica)).isFalse();
    assertThat(backpressure.shouldDrop(APPEND, replica)).isTrue();
    assertThat(backpressure.shouldDrop(createAppend(List.of()), replica)).isFalse();
  }

  @Test
  void fullBufferAcceptsEntriesWithoutACommand() {
    replica.isBufferFull = true;
    assertThat(shouldDropCommand(new byte[0])).isFalse();
    assertThat(shouldDropCommand(REMOVAL)).isTrue();

    replica.matchesLog = false;
    assertThat(shouldDropCommand(new byte[0])).isTrue();
  }

  @Test
  void activeVoterSpendsItsReserveOnProposedInsertions() {
    isDiskFull = true;
    replica.nodeRestriction = WriteRestriction.INSERTIONS;
    assertThat(shouldDropCommand(INSERTION)).isFalse();

    replica.canAppendInsertions = false;
    assertThat(shouldDropCommand(INSERTION)).isTrue();
    assertThat(shouldDropCommand(REMOVAL)).isFalse();
  }

  @Test
  void deletesStopBeforeTheSpaceForElections() {
    var removal = new CellWrite(1, List.of(), PointChanges.createMutable(), 0);
    isDiskFull = true;
    replica.nodeRestriction = WriteRestriction.INSERTIONS;
    assertThat(backpressure.shouldRefuse(removal, replica)).isFalse();

    replica.canStartDeletes = false;
    assertThat(backpressure.shouldRefuse(removal, replica)).isTrue();
    assertThat(shouldDropCommand(REMOVAL)).isFalse();

    replica.canAppendDeletes = false;
    assertThat(shouldDropCommand(REMOVAL)).isTrue();
    assertThat(shouldDropCommand(new byte[0])).isFalse();
  }

  @Test
  void demotedVoterKeepsItsReserve() {
    isDiskFull = true;
    replica.isActiveVoter = false;
    replica.nodeRestriction = WriteRestriction.UPSERTS;
    assertThat(shouldDropCommand(INSERTION)).isTrue();
    assertThat(shouldDropCommand(REMOVAL)).isFalse();

    replica.nodeRestriction = WriteRestriction.INSERTIONS;
    assertThat(shouldDropCommand(REMOVAL)).isTrue();
  }

  private boolean shouldDropCommand(byte[] command) {
    return backpressure.shouldDrop(createAppend(List.of(new Entry(1, 1, command, null))), replica);
  }

  private static RaftMessage createAppend(List<Entry> entries) {
    return new RaftMessage.AppendRequest(1, 1, 0, 0, entries, 0, 0, 0, false, null);
  }

  private static final class FakeReplicaState implements LogBackpressure.ReplicaState {
    boolean isBufferFull;
    WriteRestriction nodeRestriction = WriteRestriction.NONE;
    boolean canAppendInsertions = true;
    boolean canStartDeletes = true;
    boolean canAppendDeletes = true;
    boolean isActiveVoter = true;
    boolean matchesLog = true;

    @Override
    public boolean isBufferFull() {
      return isBufferFull;
    }

    @Override
    public boolean isTruncationUrgent() {
      return false;
    }

    @Override
    public WriteRestriction getNodeRestriction() {
      return nodeRestriction;
    }

    @Override
    public boolean canAppendInsertions() {
      return canAppendInsertions;
    }

    @Override
    public boolean canStartDeletes() {
      return canStartDeletes;
    }

    @Override
    public boolean canAppendDeletes() {
      return canAppendDeletes;
    }

    @Override
    public boolean isGroupRestricted(WriteRestriction restriction) {
      return false;
    }

    @Override
    public boolean isActiveVoter() {
      return isActiveVoter;
    }

    @Override
    public boolean hasInsertions(byte[] command) {
      return Arrays.equals(command, INSERTION);
    }

    @Override
    public boolean matchesLog(RaftMessage.AppendRequest append) {
      return matchesLog;
    }
  }
}
