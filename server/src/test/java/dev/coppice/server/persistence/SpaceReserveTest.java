package dev.coppice.server.persistence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpaceReserveTest {
  private static final int WAL_FILE_BYTES = 4096;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDisk disk = new InMemoryDisk();

  @Test
  void logGoesOnAfterTheDiskFillsAndSegmentsDoNotTakeItsSpace() {
    NodeStore store = openStore();
    fillDisk();
    assertThat(store.isDiskFull()).isFalse();

    assertLogIsWritable(store);
    assertThat(store.isDiskFull()).isTrue();
    assertThatThrownBy(() -> store.getSegments().write(MemorySegment.ofArray(new byte[8])))
        .isInstanceOf(UncheckedIOException.class);

    disk.setCapacityBytes(Long.MAX_VALUE);
    store.truncateLog(Long.MAX_VALUE, 0, _ -> {});
    assertThat(store.isDiskFull()).isFalse();
    assertThat(
            disk.list().stream()
                .filter(name -> name.startsWith("reserve"))
                .mapToLong(disk::getSize)
                .sum())
        .isEqualTo(2 * WAL_FILE_BYTES);
  }

  @Test
  void checkpointsKeepTheLogWritableOnAFullDisk() {
    NodeStore store = openStore();
    fillDisk();
    for (int recordCount = 0; recordCount < 1000; recordCount++) {
      assertLogIsWritable(store);
      store.truncateLog(Long.MAX_VALUE, 0, _ -> {});
    }
    assertThat(store.isDiskFull()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkpointsAreWrittenOnlyIfTheyFit(boolean isFreedSpaceUsable) {
    NodeStore store = openStore();
    fillDisk();
    if (!isFreedSpaceUsable) {
      disk.setCapacityBytes(0);
    }
    assertLogIsWritable(store);
    long lastSequence = store.expireLog() - 1;

    store.truncateLog(Long.MAX_VALUE, WAL_FILE_BYTES, _ -> {});
    assertThat(store.getWal().getLastSequence()).isEqualTo(lastSequence);
    store.truncateLog(Long.MAX_VALUE, 0, _ -> {});
    assertThat(store.getWal().getLastSequence()).isEqualTo(lastSequence + 1);
  }

  @Test
  void nodeRestartsRepeatedlyOnAFullDisk() {
    long nodeId = openStore().getNodeId();
    fillDisk();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      NodeStore store = openStore();
      assertThat(store.getNodeId()).isEqualTo(nodeId);
      assertThat(store.isDiskFull()).isTrue();
      assertLogIsWritable(store);
    }
  }

  /** As on ext4 after root has filled the disk, no deletion makes space available. */
  @Test
  void nodeWritesAndRestartsIfFreedSpaceIsUnusable() {
    NodeStore store = openStore();
    var random = new Random(1);
    var crashedDisks = new ArrayList<InMemoryDisk>();
    disk.setOperationListener(
        () -> {
          crashedDisks.add(disk.copy());
          crashedDisks.getLast().crash(random);
        });
    disk.setCapacityBytes(0);
    // The first batch is larger than a spare file, and the second ends beyond one.
    for (int memberId = 1; memberId <= 50; memberId++) {
      store.removeReplica(1, memberId);
      if (memberId % 25 == 0) {
        scheduler.advanceMillis(1000);
      }
    }
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      store = openStore();
      assertThat(store.isRemoved(1, 50)).isTrue();
      assertThat(store.isDiskFull()).isTrue();
      store.removeReplica(1, 50);
      scheduler.advanceMillis(1000);
      assertThat(store.getWal().getPendingBytes()).isZero();
    }

    for (InMemoryDisk crashedDisk : crashedDisks) {
      assertThat(openStore(crashedDisk, new ManualScheduler()).getNodeId())
          .isEqualTo(store.getNodeId());
    }
  }

  private void assertLogIsWritable(NodeStore store) {
    store.removeReplica(1, 1);
    scheduler.advanceMillis(100);
    assertThat(store.getWal().getDurableSequence()).isEqualTo(store.getWal().getLastSequence());
  }

  private void fillDisk() {
    disk.setCapacityBytes(disk.list().stream().mapToLong(disk::getSize).sum());
  }

  private NodeStore openStore() {
    return openStore(disk, scheduler);
  }

  private static NodeStore openStore(InMemoryDisk disk, ManualScheduler scheduler) {
    NodeTuning defaults = NodeTuning.createDefault();
    var tuning = new NodeTuning(defaults.raft(), defaults.store(), WAL_FILE_BYTES, 0, 1, 1, 1);
    var store = new NodeStore(disk, scheduler, scheduler, tuning);
    scheduler.advanceMillis(1);
    return store;
  }
}
