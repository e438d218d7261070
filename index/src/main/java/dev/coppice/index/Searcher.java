package dev.coppice.index;

import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import java.util.Arrays;
import java.util.List;

/**
 * Scans snapshots for exact nearest neighbors. One instance per thread. Its buffers grow to fit the
 * largest scan so far; after that a search allocates nothing.
 */
public final class Searcher {
  /** The largest {@code queryCount} of one {@link #search}. */
  public static final int MAX_QUERY_COUNT = 32;

  /** How many queries share a pass. The scores of more would evict the codes from the L2 cache. */
  private static final int PASS_QUERY_COUNT = 8;

  private static final int SEED_PART_COUNT = 3;

  /** Rows without codes are scanned in ranges of this many components, which stay in the cache. */
  private static final int RANGE_COMPONENT_COUNT = 1 << 16;

  private final PartQueue[] queues = new PartQueue[PASS_QUERY_COUNT];
  private final PartScanner[] scanners = new PartScanner[PASS_QUERY_COUNT];
  private Reranker reranker = new Reranker(0);
  private int dimension;

  /** Creates a searcher for snapshots of any dimension. */
  public Searcher() {
    Arrays.setAll(queues, _ -> new PartQueue());
  }

  /**
   * Gets the scan compiled, which takes a few seconds of CPU time. Until then it is thousands of
   * times slower, so call this before serving queries, from any thread. It writes one temporary
   * segment to {@code catalog}, because compiled code is specific to the kind of mapping.
   */
  public static void warmUp(int dimension, SegmentCatalog catalog) {
    new WarmUp(dimension).run(catalog);
  }

  /**
   * Leaves each of the first {@code queryCount} collectors as if every row of the snapshot had been
   * offered to it with its {@link dev.coppice.geometry.Distance} to the query of the same index.
   * Components of queries must be finite.
   *
   * @return the number of rows whose codes or vectors were read, summed over the queries
   */
  public long search(
      Snapshot snapshot, float[][] queries, NeighborCollector[] collectors, int queryCount) {
    checkQueries(snapshot.getDimension(), queries, queryCount);
    if (dimension != snapshot.getDimension()) {
      allocateBuffers(snapshot.getDimension());
    }
    List<RowView> views = snapshot.getViews();
    long scannedCount = 0;
    for (int first = 0; first < queryCount; first += PASS_QUERY_COUNT) {
      int count = Math.min(PASS_QUERY_COUNT, queryCount - first);
      for (int index = 0; index < count; index++) {
        queues[index].addParts(views, queries[first + index]);
        scanners[index].startQuery(queries[first + index], collectors[first + index]);
      }
      scannedCount += scanParts(views, collectors, first, count, /* isSeeding= */ true);
      scannedCount += scanParts(views, collectors, first, count, /* isSeeding= */ false);
      scannedCount += scanRowsWithoutCodes(views, queries, collectors, first, count);
      for (int index = 0; index < count; index++) {
        scanners[index].finishQuery();
      }
    }
    return scannedCount;
  }

  private static void checkQueries(int dimension, float[][] queries, int queryCount) {
    if (queryCount < 0 || queryCount > MAX_QUERY_COUNT) {
      throw new IllegalArgumentException(
          "queryCount=%d must be between 0 and %d".formatted(queryCount, MAX_QUERY_COUNT));
    }
    for (int index = 0; index < queryCount; index++) {
      if (queries[index].length != dimension) {
        throw new IllegalArgumentException(
            "queries[%d] has dimension=%d, expected %d"
                .formatted(index, queries[index].length, dimension));
      }
    }
  }

  private void allocateBuffers(int newDimension) {
    dimension = newDimension;
    reranker = new Reranker(dimension);
    Arrays.setAll(scanners, _ -> new PartScanner(dimension, reranker));
  }

  /**
   * Each query in turn takes its parts nearest first, and the other queries scan them while they
   * are cached. While seeding, a query takes only a few parts and joins only those near it, so that
   * no query reaches its distant parts with a large radius.
   */
  private long scanParts(
      List<RowView> views,
      NeighborCollector[] collectors,
      int first,
      int count,
      boolean isSeeding) {
    long scannedCount = 0;
    for (int leader = 0; leader < count; leader++) {
      for (int taken = 0; !isSeeding || taken < SEED_PART_COUNT; taken++) {
        int part = queues[leader].findNearestPart(collectors[first + leader].getSquaredRadius());
        if (part == PartQueue.NO_PART) {
          break;
        }
        for (int index = 0; index < count; index++) {
          if ((!isSeeding || index == leader || queues[index].isNear(part))
              && queues[index].takePart(part, collectors[first + index].getSquaredRadius())) {
            scannedCount += scanPart(scanners[index], views, part);
          }
        }
      }
    }
    return scannedCount;
  }

  private static int scanPart(PartScanner scanner, List<RowView> views, int part) {
    int remaining = part;
    for (int index = 0; ; index++) {
      RowView view = views.get(index);
      if (view.source() instanceof Segment segment) {
        if (remaining < segment.getPartCount()) {
          return scanner.scanPart(view, segment.getPart(remaining));
        }
        remaining -= segment.getPartCount();
      }
    }
  }

  private long scanRowsWithoutCodes(
      List<RowView> views,
      float[][] queries,
      NeighborCollector[] collectors,
      int first,
      int count) {
    int rangeRowCount = RANGE_COMPONENT_COUNT / dimension;
    long scannedCount = 0;
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      RowView view = views.get(viewIndex);
      if (view.source() instanceof Segment segment && segment.getPartCount() > 0) {
        continue;
      }
      for (int from = 0; from < view.rowCount(); from += rangeRowCount) {
        int to = Math.min(view.rowCount(), from + rangeRowCount);
        for (int index = first; index < first + count; index++) {
          reranker.rerankRange(view, from, to, queries[index], collectors[index]);
        }
      }
      scannedCount += (long) view.rowCount() * count;
    }
    return scannedCount;
  }
}
