package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.CorruptSegmentException;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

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
}
