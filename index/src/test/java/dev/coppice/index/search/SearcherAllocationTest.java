package dev.coppice.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.Snapshot;
import dev.coppice.index.StoreFixtures;
import dev.coppice.index.VectorFamily;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A vector that C2 fails to keep in a register is allocated, so this also detects a kernel that is
 * not intrinsified. It runs in its own JVM, where compilation blocks and is therefore repeatable.
 */
class SearcherAllocationTest {
  private static final int DIMENSION = 64;
  private static final int K = 20;

  /** A blocking compilation interns its method's strings on this thread, in any search. */
  private static final int MAX_COMPILER_BYTES = 1024;

  private static final int MAX_ROUND_COUNT = 8;

  @Test
  void compiledSearchAllocatesOnlyItsResult() {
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
    StoreFixtures.insertRows(store, sheets, 6000, 300);
    Snapshot snapshot = store.acquireSnapshot();
    List<ScanQuery> queries =
        IntStream.range(0, Searcher.MAX_QUERY_COUNT)
            .mapToObj(index -> new ScanQuery((index % 2 == 0 ? blobs : sheets).get(), K))
            .toList();
    var searcher = new Searcher();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long excessBytes = Long.MAX_VALUE;
    for (int round = 0; round < MAX_ROUND_COUNT && excessBytes > 0; round++) {
      long bytesBefore = threads.getCurrentThreadAllocatedBytes();
      ScanResult result = searcher.search(snapshot, queries);
      long bytesAfter = threads.getCurrentThreadAllocatedBytes();
      ScanResult copy = copyResult(result);
      long resultBytes = threads.getCurrentThreadAllocatedBytes() - bytesAfter;
      excessBytes = bytesAfter - bytesBefore - resultBytes;
      // The first search grows the buffers. In a later one, the warm-up has missed a branch.
      assertThat(round == 0 ? 0 : excessBytes).isLessThan(MAX_COMPILER_BYTES);
      assertThat(copy.neighbors()).allMatch(neighbors -> neighbors.ids().length == K);
    }
    assertThat(excessBytes).isZero();
  }

  private static ScanResult copyResult(ScanResult result) {
    var copies = new Neighbors[result.neighbors().size()];
    for (int index = 0; index < copies.length; index++) {
      Neighbors neighbors = result.neighbors().get(index);
      copies[index] =
          new Neighbors(
              neighbors.ids().clone(),
              neighbors.squaredDistances().clone(),
              neighbors.squaredRadius(),
              List.of());
    }
    return new ScanResult(Arrays.asList(copies), result.scannedRowCount());
  }
}
