package dev.coppice.server.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.storage.DiskSegmentStorage;
import dev.coppice.server.storage.FileDisk;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemorySegmentStorageTest {
  /**
   * A second class would make the JVM discard the compiled scan kernels at a node's first cache.
   */
  @ParameterizedTest
  @ValueSource(ints = {1000, 5_000_001})
  void mapsSegmentsOfTheSameClassAsFiles(int byteCount, @TempDir Path directory) {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(1).nextBytes(bytes);
    var memory = new MemorySegmentStorage();
    var files = new DiskSegmentStorage(new FileDisk(directory));
    long memoryId = memory.write(MemorySegment.ofArray(bytes));
    long fileId = files.write(MemorySegment.ofArray(bytes));

    MemorySegment cached = memory.map(memoryId);
    MemorySegment mapped = files.map(fileId);

    assertThat(cached.mismatch(mapped)).isEqualTo(-1);
    assertThat(cached).hasSameClassAs(mapped);
    assertThat(cached.scope()).hasSameClassAs(mapped.scope());
    assertThat(mapped.isReadOnly()).isTrue();
    memory.delete(memoryId);
    files.delete(fileId);
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(10);
    while ((cached.scope().isAlive() || mapped.scope().isAlive())
        && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
    }
    assertThat(cached.scope().isAlive()).isFalse();
    assertThat(mapped.scope().isAlive()).isFalse();
  }
}
