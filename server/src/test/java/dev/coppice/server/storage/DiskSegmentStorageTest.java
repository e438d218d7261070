package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.CorruptSegmentException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSegmentStorageTest {
  @Test
  void preservedFileSurvivesUnlinkAndRestart() {
    var disk = new InMemoryDisk();
    var storage = new DiskSegmentStorage(disk);
    long fileId = storage.write(MemorySegment.ofArray(new byte[8]));
    storage.preserveFiles(new long[] {fileId});
    storage.unlink(fileId);

    var reopened = new DiskSegmentStorage(disk);

    assertThat(disk.list()).containsExactly("segment-" + fileId + ".dropped");
    assertThat(reopened.listFileIds()).isEmpty();
    assertThat(reopened.write(MemorySegment.ofArray(new byte[8]))).isGreaterThan(fileId);
  }

  @Test
  void unlinksAPreservedFileThatAnotherProgramHasDeleted() {
    var disk = new InMemoryDisk();
    var storage = new DiskSegmentStorage(disk);
    long fileId = storage.write(MemorySegment.ofArray(new byte[8]));
    disk.delete("segment-" + fileId + ".seg");
    storage.preserveFiles(new long[] {fileId});
    storage.unlink(fileId);

    assertThat(storage.listFileIds()).isEmpty();
  }

  @Test
  void reportsAMissingFileAsCorrupt() {
    var disk = new InMemoryDisk();
    var storage = new DiskSegmentStorage(disk);
    long keptId = storage.write(MemorySegment.ofArray(new byte[8]));
    long deletedId = storage.write(MemorySegment.ofArray(new byte[8]));
    storage.unlink(deletedId);

    var reopened = new DiskSegmentStorage(disk);

    assertThat(reopened.map(keptId).byteSize()).isEqualTo(8);
    assertThatThrownBy(() -> reopened.map(deletedId))
        .isInstanceOf(CorruptSegmentException.class)
        .hasMessageContaining("missing");
  }

  /** A file is created, written, synced and renamed, and then the directory is synced. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false", "4, true", "5, false"})
  void onlyAFailedSyncIsNotRetriable(int failingOperation, boolean isRetriable) {
    var failingDisk = new InMemoryDisk();
    var operationCount = new AtomicInteger();
    failingDisk.setOperationListener(
        () -> {
          if (operationCount.incrementAndGet() == failingOperation) {
            throw new UncheckedIOException(new IOException("input/output error"));
          }
        });
    assertThatThrownBy(
            () -> new DiskSegmentStorage(failingDisk).write(MemorySegment.ofArray(new byte[8])))
        .isInstanceOf(isRetriable ? UncheckedIOException.class : IllegalStateException.class);
  }
}
