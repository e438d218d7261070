package dev.coppice.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.coppice.index.InMemorySegmentStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.Snapshot;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The heap that a searcher holds between searches. */
class SearcherRetentionTest {
  private static final int DIMENSION = 4;
  private static final int NEIGHBOR_COUNT = 10_000;

  private final Searcher searcher = new Searcher();
  private final List<ScanQuery> queries =
      Collections.nCopies(
          Searcher.MAX_QUERY_COUNT, new ScanQuery(new float[DIMENSION], NEIGHBOR_COUNT));
  private final Snapshot snapshot =
      new PointStore(DIMENSION, true, new SegmentCatalog(new InMemorySegmentStorage()))
          .acquireSnapshot();

  @Test
  void largeCollectorsAndShortlistsAreKeptForOnlyOneQuery() {
    long firstBytes = measureSearchAllocation();

    assertThat(measureSearchAllocation()).isGreaterThan(firstBytes * 9 / 10);
  }

  private long measureSearchAllocation() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    searcher.search(snapshot, queries);
    return threads.getCurrentThreadAllocatedBytes() - bytesBefore;
  }
}
