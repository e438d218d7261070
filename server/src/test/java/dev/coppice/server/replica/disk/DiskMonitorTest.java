package dev.coppice.server.replica.disk;

import static dev.coppice.server.replica.disk.DiskMonitor.TIMEOUT_TICK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.server.storage.WriteAheadLog;
import org.junit.jupiter.api.Test;

final class DiskMonitorTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final WriteAheadLog wal =
      WriteAheadLog.open(new InMemoryDisk(), scheduler, scheduler, 1 << 20, _ -> {});
  private boolean isBufferFull;
  private long flushCount;
  private final DiskMonitor monitor = new DiskMonitor(wal, () -> isBufferFull, () -> flushCount);

  @Test
  void busyLogIsStalledOnlyWhileItsWritesAreLate() {
    for (int tick = 0; tick < 3 * TIMEOUT_TICK_COUNT; tick++) {
      scheduler.advanceMillis(500);
      wal.append(new byte[1]);
      monitor.tick();
      assertThat(monitor.isStalled()).isFalse();
    }
    runTicks(TIMEOUT_TICK_COUNT);
    assertThat(monitor.isStalled()).isTrue();

    scheduler.advanceMillis(500);
    wal.append(new byte[1]);
    monitor.tick();
    assertThat(monitor.isStalled()).as("after one late write").isTrue();

    scheduler.advanceMillis(500);
    wal.append(new byte[1]);
    monitor.tick();
    assertThat(monitor.isStalled()).isFalse();
  }

  @Test
  void fullBufferIsAStallOnlyWhileNoFlushCompletes() {
    isBufferFull = true;
    for (int round = 0; round < 3; round++) {
      flushCount++;
      runTicks(TIMEOUT_TICK_COUNT);
      assertThat(monitor.isStalled()).isFalse();
    }
    monitor.tick();
    assertThat(monitor.isStalled()).isTrue();

    flushCount++;
    monitor.tick();
    assertThat(monitor.isStalled()).isFalse();
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      monitor.tick();
    }
  }
}
