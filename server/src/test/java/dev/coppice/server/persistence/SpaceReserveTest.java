package dev.coppice.server.persistence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.server.replica.ManualScheduler;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.InMemoryDisk;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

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
    store.truncateLog(Long.MAX_VALUE, _ -> {});
    assertThat(store.isDiskFull()).isFalse();
    assertThat(disk.getSize("reserve")).isEqualTo(2 * WAL_FILE_BYTES);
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

  private void assertLogIsWritable(NodeStore store) {
    store.removeReplica(1, 1);
    scheduler.advanceMillis(100);
    assertThat(store.getWal().getDurableSequence()).isEqualTo(store.getWal().getLastSequence());
  }

  private void fillDisk() {
    disk.setCapacityBytes(disk.list().stream().mapToLong(disk::getSize).sum());
  }

  private NodeStore openStore() {
    NodeTuning defaults = NodeTuning.createDefault();
    var tuning = new NodeTuning(defaults.raft(), defaults.store(), WAL_FILE_BYTES, 0, 1, 1, 1);
    var store = new NodeStore(disk, scheduler, scheduler, tuning);
    scheduler.advanceMillis(1);
    return store;
  }
}
