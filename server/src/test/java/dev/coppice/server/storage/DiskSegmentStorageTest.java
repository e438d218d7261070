package dev.coppice.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.CorruptSegmentException;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class DiskSegmentStorageTest {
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
