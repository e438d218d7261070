package dev.coppice.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.raft.Entry;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.NodeMessage.CellWrite;
import dev.coppice.server.message.NodeMessage.HandoffInquiry;
import dev.coppice.server.message.NodeMessage.QuorumProbe;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.server.storage.WriteAheadLog;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LogBackpressureTest {
  private static final RaftMessage APPEND =
      createAppend(List.of(new Entry(1, 1, new byte[1], null)));

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDisk disk = new InMemoryDisk();
  private final WriteAheadLog wal =
      WriteAheadLog.open(disk, scheduler, scheduler, 1 << 20, _ -> {});
  private boolean isDiskFull;
  private boolean hasReserveSpace = true;
  private final LogBackpressure backpressure =
      new LogBackpressure(wal, 1000, () -> isDiskFull, () -> hasReserveSpace);

  @Test
  void fullDiskRefusesWritesAndBoundsTheBacklogUntilSpaceReturns() {
    disk.setCapacityBytes(0);
    wal.append(new byte[100]);
    scheduler.advanceMillis(100);
    assertThat(backpressure.shouldRefuse(new QuorumProbe(1), false)).isTrue();
    assertThat(backpressure.shouldRefuse(new HandoffInquiry(1, 1), false)).isFalse();
    assertThat(backpressure.shouldDrop(new RaftMessage.TimeoutNow(1), false, _ -> true)).isTrue();
    assertThat(backpressure.shouldDrop(APPEND, false, _ -> true)).isFalse();

    wal.append(new byte[1000]);
    assertThat(backpressure.shouldDrop(APPEND, false, _ -> true)).isTrue();
    assertThat(backpressure.shouldDrop(createAppend(List.of()), false, _ -> true)).isFalse();

    disk.setCapacityBytes(Long.MAX_VALUE);
    scheduler.advanceMillis(2000);
    assertThat(wal.getDurableSequence()).isEqualTo(2);
    assertThat(backpressure.shouldRefuse(new QuorumProbe(1), false)).isFalse();
    assertThat(backpressure.shouldDrop(APPEND, false, _ -> true)).isFalse();
  }

  @Test
  void fullBufferStopsEntriesButNotProbes() {
    var write = new CellWrite(1, List.of(), PointChanges.createMutable(), 0);
    assertThat(backpressure.shouldRefuse(write, false)).isFalse();
    assertThat(backpressure.shouldRefuse(write, true)).isTrue();
    assertThat(backpressure.shouldRefuse(new QuorumProbe(1), true)).isFalse();
    assertThat(backpressure.shouldDrop(APPEND, true, _ -> true)).isTrue();
    assertThat(backpressure.shouldDrop(createAppend(List.of()), true, _ -> true)).isFalse();
  }

  @Test
  void fullBufferAdmitsOnlyTheEntriesThatStartATerm() {
    var inherited = new Entry(1, 1, new byte[1], null);
    var termStart = new Entry(2, 2, new byte[0], null);
    var proposed = new Entry(2, 3, new byte[1], null);
    RaftMessage uncommitted = createSecondTermAppend(0, inherited, termStart);
    assertThat(backpressure.shouldDrop(createSecondTermAppend(0, termStart), true, _ -> true))
        .isFalse();
    assertThat(backpressure.shouldDrop(uncommitted, true, _ -> true)).isTrue();

    isDiskFull = true;
    assertThat(backpressure.shouldDrop(uncommitted, true, _ -> true)).isFalse();
    assertThat(backpressure.shouldDrop(createSecondTermAppend(1, inherited), true, _ -> true))
        .isTrue();
    assertThat(backpressure.shouldDrop(createSecondTermAppend(0, proposed), true, _ -> true))
        .isTrue();
    assertThat(backpressure.shouldDrop(uncommitted, true, _ -> false)).isTrue();

    hasReserveSpace = false;
    assertThat(backpressure.shouldDrop(uncommitted, true, _ -> true)).isTrue();
  }

  private static RaftMessage createSecondTermAppend(long commitIndex, Entry... entries) {
    return new RaftMessage.AppendRequest(
        2, 1, entries[0].index() - 1, 0, List.of(entries), commitIndex, 0, 0, false, null);
  }

  private static RaftMessage createAppend(List<Entry> entries) {
    return new RaftMessage.AppendRequest(1, 1, 0, 0, entries, 0, 0, 0, false, null);
  }
}
