package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The heap that a searcher holds between searches. */
class SearcherRetentionTest {
  private static final int DIMENSION = 4;
  private static final int NEIGHBOR_COUNT = 10_000;

  private final Searcher searcher = new Searcher();
  private final float[][] queries = new float[Searcher.MAX_QUERY_COUNT][DIMENSION];
  private final NeighborCollector[] collectors = new NeighborCollector[queries.length];
  private final Snapshot snapshot =
      new PointStore(DIMENSION, true, new SegmentCatalog(new InMemorySegmentStorage()))
          .acquireSnapshot();

  @Test
  void idleSearcherHoldsNoCollector() {
    measureSearchAllocation();
    var collector = new WeakReference<>(collectors[0]);
    Arrays.fill(collectors, new NeighborCollector(1));

    System.gc();

    assertThat(collector.get()).isNull();
    searcher.search(snapshot, queries, collectors, 1);
  }

  @Test
  void largeShortlistsAreNotKeptForTheNextSearch() {
    long firstBytes = measureSearchAllocation();

    assertThat(measureSearchAllocation()).isGreaterThan(firstBytes / 2);
  }

  private long measureSearchAllocation() {
    Arrays.setAll(collectors, _ -> new NeighborCollector(NEIGHBOR_COUNT));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    searcher.search(snapshot, queries, collectors, queries.length);
    return threads.getCurrentThreadAllocatedBytes() - bytesBefore;
  }
}
