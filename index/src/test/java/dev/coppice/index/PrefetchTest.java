package dev.coppice.index;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class PrefetchTest {
  private final SegmentStorage files = new InMemorySegmentStorage();
  private int randomMappingCount;
  private boolean isMappingRefused;

  private final SegmentStorage storage =
      new SegmentStorage() {
        @Override
        public long write(MemorySegment contents) {
          return files.write(contents);
        }

        @Override
        public MemorySegment map(long fileId) {
          return files.map(fileId);
        }

        @Override
        public MemorySegment mapWithoutReadAhead(long fileId) {
          randomMappingCount++;
          if (isMappingRefused) {
            throw new UncheckedIOException(new IOException("Map failed"));
          }
          return files.map(fileId);
        }

        @Override
        public void delete(long fileId) {
          files.delete(fileId);
        }
      };

  @Test
  void segmentOfLookupsIsMappedOnceWithoutReadAhead() {
    prefetchTwice(/* isSearchable= */ false);
    assertThat(randomMappingCount).isEqualTo(1);
  }

  @Test
  void scannedSegmentKeepsItsReadAhead() {
    prefetchTwice(/* isSearchable= */ true);
    assertThat(randomMappingCount).isZero();
  }

  @Test
  void failedMappingIsIgnoredAndNotRepeated() {
    isMappingRefused = true;
    prefetchTwice(/* isSearchable= */ false);
    assertThat(randomMappingCount).isEqualTo(1);
  }

  private void prefetchTwice(boolean isSearchable) {
    var store = new PointStore(2, isSearchable, new SegmentCatalog(storage));
    store.insert(7, 1, new float[] {1, 2}, 0, Row.NO_PAYLOAD);
    MaintenanceTask flush = requireNonNull(store.startFinalFlush());
    flush.run();
    store.finishMaintenance(flush);
    Snapshot snapshot = store.acquireSnapshot();
    snapshot.prefetchRows(new long[] {7});
    snapshot.prefetchRows(new long[] {7, 8});
    snapshot.release();
    store.close();
  }
}
