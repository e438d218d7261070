package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * A vector that C2 fails to keep in a register is allocated, so this also detects a kernel that is
 * not intrinsified. It runs in its own JVM, where compilation blocks and is therefore repeatable.
 */
class SearcherAllocationTest {
  private static final int DIMENSION = 64;

  /** The first search grows the buffers. A third would mean that the warm-up missed a branch. */
  private static final int MAX_ROUND_COUNT = 2;

  @Test
  void compiledSearchAllocatesNothing() {
    var storage = new InMemorySegmentStorage();
    var catalog = new SegmentCatalog(storage);
    Searcher.warmUp(DIMENSION, catalog);
    assertThat(storage.getFileIds()).isEmpty();
    var store = new PointStore(DIMENSION, true, catalog);
    Supplier<float[]> blobs = VectorFamily.BLOBS.createSampler(DIMENSION, 1, 1);
    Supplier<float[]> sheets = VectorFamily.SHEETS.createSampler(DIMENSION, 1, 2);
    StoreFixtures.insertRows(store, blobs, 0, 3000);
    StoreFixtures.insertRows(store, sheets, 3000, 3000);
    StoreFixtures.runMaintenance(store, true);
    StoreFixtures.insertRows(store, sheets, 6000, 50);
    Snapshot snapshot = store.acquireSnapshot();
    float[][] queries = new float[Searcher.MAX_QUERY_COUNT][];
    Arrays.setAll(queries, index -> (index % 2 == 0 ? blobs : sheets).get());
    var collectors = new NeighborCollector[queries.length];
    var searcher = new Searcher();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long allocatedBytes = Long.MAX_VALUE;
    for (int round = 0; round < MAX_ROUND_COUNT && allocatedBytes > 0; round++) {
      Arrays.setAll(collectors, _ -> new NeighborCollector(20));
      long bytesBefore = threads.getCurrentThreadAllocatedBytes();
      searcher.search(snapshot, queries, collectors, queries.length);
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - bytesBefore;
    }

    assertThat(allocatedBytes).isZero();
  }
}
