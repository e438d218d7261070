package dev.coppice.server.persistence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.StoreManifest;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.raft.state.PersistentState;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.persistence.WalRecord.ReplicaCheckpoint;
import dev.coppice.server.runtime.NodeTuning;
import dev.coppice.server.storage.CorruptLogException;
import dev.coppice.server.storage.Disk;
import dev.coppice.server.storage.InMemoryDisk;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** When a recovered checkpoint can name a segment file that does not exist. */
final class SegmentRetentionTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final InMemoryDisk disk = new InMemoryDisk();
  private final NodeStore store = openStore(disk, scheduler);

  @Test
  void noPowerLossLeavesACheckpointWithoutItsFiles() {
    var random = new Random(1);
    var crashedDisks = new ArrayList<InMemoryDisk>();
    disk.setOperationListener(
        () -> {
          crashedDisks.add(disk.copy());
          crashedDisks.getLast().crash(random);
        });
    long[] fileIds = {0, writeFile(), writeFile(), writeFile()};
    for (int step = 0; step < 300; step++) {
      int groupId = random.nextInt(1, fileIds.length);
      switch (random.nextInt(5)) {
        case 0 -> {
          store.getSegments().delete(fileIds[groupId]);
          fileIds[groupId] = writeFile();
        }
        case 1 -> writeCheckpoint(groupId, fileIds[groupId]);
        case 2 -> store.truncateLog(0, 0, id -> writeCheckpoint(id, fileIds[(int) id]));
        default -> scheduler.runTasks(random.nextInt(4));
      }
    }
    assertThat(store.getSegments().listFileIds()).hasSizeLessThan(20);
    assertThat(crashedDisks).hasSizeGreaterThan(100).noneMatch(SegmentRetentionTest::lacksFile);
  }

  /** The scrubber can hold the last reference to a file that a merge has replaced. */
  @Test
  void workerThreadThatDropsTheLastReferenceLeavesTheDecisionToTheOwnerThread() {
    long fileId = writeFile();
    store.getSegments().delete(fileId);
    scheduler.advanceMillis(1);
    assertThat(store.getSegments().contains(fileId)).isTrue();

    deleteUnusedFiles();
    assertThat(store.getSegments().contains(fileId)).isFalse();
  }

  @Test
  void lossOfSyncedLogBytesCanUncoverACheckpointWhoseFileIsDeleted() {
    long replacedFileId = writeFile();
    writeCheckpoint(1, replacedFileId);
    scheduler.advanceMillis(1);
    String logName = disk.list().stream().filter(name -> name.endsWith(".log")).findAny().get();
    byte[] logPrefix = disk.read(logName);
    store.getSegments().delete(replacedFileId);
    writeCheckpoint(1, writeFile());
    deleteUnusedFiles();
    scheduler.advanceMillis(100); // The synced sequence follows the log.
    assertThat(lacksFile(disk.copy())).isFalse();

    try (Disk.Writer writer = disk.create(logName)) {
      writer.append(List.of(MemorySegment.ofArray(logPrefix)));
    }
    assertThatThrownBy(() -> lacksFile(disk.copy())).isInstanceOf(CorruptLogException.class);
    disk.list().stream().filter(name -> name.startsWith("synced-")).forEach(disk::delete);
    assertThat(lacksFile(disk.copy())).isTrue();
  }

  @Test
  void releaseOfAMissingFileDeletesNoNewFile() {
    long missingFileId = writeFile();
    writeCheckpoint(1, missingFileId);
    scheduler.advanceMillis(1);
    InMemoryDisk damagedDisk = disk.copy();
    damagedDisk.delete("segment-" + missingFileId + ".seg");

    NodeStore recovered = openStore(damagedDisk, scheduler);
    recovered.releaseFile(missingFileId);
    recovered.removeReplica(1, 1);
    long newFileId = recovered.getSegments().write(MemorySegment.ofArray(new byte[8]));
    scheduler.advanceMillis(1);
    assertThat(recovered.getSegments().listFileIds()).containsExactly(newFileId);
  }

  /** An export, or another cell after a split, can use a file that no checkpoint names. */
  @Test
  void sharedFileOutlivesItsCheckpointsUntilItsLastUserReleasesIt() {
    long fileId = writeFile();
    writeCheckpoint(1, fileId);
    writeCheckpoint(2, fileId);
    store.getSegments().delete(fileId);
    store.releaseFile(fileId);
    store.removeReplica(1, 1);
    store.retainFile(fileId);

    writeCheckpoint(2, writeFile());
    deleteUnusedFiles();
    assertThat(store.getSegments().contains(fileId)).isTrue();

    store.getSegments().delete(fileId);
    deleteUnusedFiles();
    assertThat(store.getSegments().contains(fileId)).isFalse();
  }

  private void deleteUnusedFiles() {
    store.truncateLog(Long.MAX_VALUE, 0, _ -> {});
    scheduler.advanceMillis(1);
  }

  private long writeFile() {
    return store.getSegments().write(MemorySegment.ofArray(new byte[8]));
  }

  private void writeCheckpoint(long groupId, long fileId) {
    var manifest =
        new StoreManifest(
            List.of(new StoreManifest.SegmentEntry(fileId, 0, new long[0])),
            new long[0],
            new long[0],
            new float[0],
            List.of());
    store.checkpointReplica(
        new ReplicaCheckpoint(
            groupId,
            1,
            PersistentState.createEmpty(),
            new MachineImage(new byte[0], List.of(manifest))));
  }

  private static boolean lacksFile(InMemoryDisk crashedDisk) {
    NodeStore recovered = openStore(crashedDisk, new ManualScheduler());
    return !recovered.takeStoredReplicas().stream()
        .flatMapToLong(checkpoint -> Arrays.stream(checkpoint.image().getFileIds()))
        .allMatch(recovered.getSegments()::contains);
  }

  private static NodeStore openStore(Disk disk, ManualScheduler scheduler) {
    NodeTuning defaults = NodeTuning.createDefault();
    var tuning =
        new NodeTuning(defaults.raft(), defaults.store(), 1024, 0, defaults.chunkBytes(), 1, 1);
    return new NodeStore(disk, scheduler, scheduler, tuning);
  }
}
