package dev.coppice.index.search;

import dev.coppice.geometry.CenterCodes;
import dev.coppice.index.RowMask;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.SegmentStorage;
import dev.coppice.index.Snapshot;
import dev.coppice.index.column.WorkMeter;
import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.kernel.KernelWarmUp;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.WriteBuffer;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;

/**
 * Scans snapshots for exact nearest neighbors. One instance per thread. Its buffers grow to fit the
 * largest scan so far; after that a search allocates only its result, unless k changes or several
 * queries have hundreds of neighbors each.
 */
public final class Searcher {
  /** The most queries of one {@link #search}. */
  public static final int MAX_QUERY_COUNT = 64;

  private static final int SEED_PART_COUNT = 2;
  private static final int NO_LEADER = -1;

  private final WorkMeter unlimitedMeter = WorkMeter.createUnlimited();
  private final QueryScan[] scansByQuery = new QueryScan[MAX_QUERY_COUNT];

  /** The scans that are not complete yet. */
  private final QueryScan[] scans = new QueryScan[MAX_QUERY_COUNT];

  private final boolean[] startsWithBuffers = new boolean[MAX_QUERY_COUNT];
  private final QueryScan[] partScans = new QueryScan[MAX_QUERY_COUNT];
  private final ByteCodes.Scratch scratch = new ByteCodes.Scratch();
  private final CenterCodes.Scratch centerScratch = new CenterCodes.Scratch();
  private Reranker reranker = new Reranker(0);
  private ByteCodeScanner byteCodeScanner = new ByteCodeScanner(reranker, scratch);
  private PartPass partPass = new PartPass(0, reranker, byteCodeScanner);
  private BallExcluder ballExcluder = new BallExcluder(0, scratch);
  private int dimension;

  /** Creates a searcher for snapshots of any dimension. */
  public Searcher() {
    Arrays.setAll(scansByQuery, _ -> new QueryScan());
  }

  /**
   * Gets the kernels compiled, which takes a few seconds of CPU time. Until then a scan is a
   * thousand times slower, so call this before serving queries, from any thread. It writes one
   * temporary file to the storage of {@code catalog}.
   */
  public static void warmUp(int dimension, SegmentCatalog catalog) {
    SegmentStorage storage = catalog.getStorage();
    long fileId;
    try (Arena arena = Arena.ofConfined()) {
      fileId = storage.write(arena.allocate(KernelWarmUp.getMappingBytes(dimension)));
    }
    try {
      new KernelWarmUp(dimension, storage.map(fileId)).run();
    } finally {
      storage.delete(fileId);
    }
  }

  /**
   * Returns the nearest rows to each query by {@link dev.coppice.geometry.Distance}, with one row
   * per id: the nearest.
   *
   * @throws CorruptSegmentException if any bytes that the search has read fail their checksum
   */
  public ScanResult search(Snapshot snapshot, List<ScanQuery> queries) {
    return search(snapshot, queries, unlimitedMeter);
  }

  /** Does the same, and charges the filters to {@code meter}, which may interrupt the search. */
  public ScanResult search(Snapshot snapshot, List<ScanQuery> queries, WorkMeter meter) {
    checkQueries(snapshot.getDimension(), queries);
    if (dimension != snapshot.getDimension()) {
      allocateBuffers(snapshot.getDimension());
    }
    List<RowView> views = snapshot.getViews();
    reranker.setViews(views);
    int queryCount = queries.size();
    try {
      for (int index = 0; index < queryCount; index++) {
        scansByQuery[index].start(queries.get(index), views, meter);
        scans[index] = scansByQuery[index];
      }
      long scannedCount = runScans(views, queryCount);
      var neighbors = new Neighbors[queryCount];
      for (int index = 0; index < queryCount; index++) {
        neighbors[index] =
            reranker.createNeighbors(scansByQuery[index], queries.get(index).payloadSelection());
      }
      return new ScanResult(Arrays.asList(neighbors), scannedCount);
    } finally {
      // An idle searcher must not keep deleted files mapped.
      reranker.setViews(List.of());
      for (int index = 0; index < queryCount; index++) {
        scansByQuery[index].getMask().clear();
      }
      // No budget covers an idle searcher, so it keeps the large buffers of only one query.
      for (int index = 1; index < queryCount; index++) {
        scansByQuery[index].releaseLargeBuffers();
      }
    }
  }

  /**
   * Returns false only if no row of {@code snapshot} is within the closed ball. It reads no file
   * and does a bounded amount of work, so an event loop may call it to save a {@link #search}.
   */
  public boolean mayHaveRowWithin(Snapshot snapshot, float[] query, double squaredRadius) {
    if (dimension != snapshot.getDimension()) {
      allocateBuffers(snapshot.getDimension());
    }
    return !ballExcluder.isBallEmpty(snapshot.getViews(), query, squaredRadius);
  }

  private long runScans(List<RowView> views, int queryCount) {
    long scannedCount = 0;
    for (int count = queryCount; count > 0; count = restartIncompleteScans(count)) {
      for (int index = 0; index < count; index++) {
        scans[index]
            .getParts()
            .addParts(
                views,
                scans[index].getQuery(),
                scans[index].getMask().partsPredicate,
                centerScratch);
        startsWithBuffers[index] = isNearestToBuffer(scans[index], views);
      }
      scannedCount += scanRowsWithoutCodes(views, count, /* isStart= */ true);
      for (int index = 0; index < count; index++) {
        scannedCount += probeParts(views, scans[index]);
      }
      scannedCount += scanParts(views, count, /* isSeeding= */ true);
      scannedCount += scanRowsWithoutCodes(views, count, /* isStart= */ false);
      scannedCount += scanParts(views, count, /* isSeeding= */ false);
      for (int index = 0; index < count; index++) {
        scans[index].getDeferredRows().rerankRows(scans[index], views, reranker);
        reranker.offerShortlist(scans[index]);
      }
    }
    return scannedCount;
  }

  /** Moves the incomplete scans to the front, doubles their rank and returns their number. */
  private int restartIncompleteScans(int count) {
    int incompleteCount = 0;
    for (int index = 0; index < count; index++) {
      QueryScan scan = scans[index];
      if (!scan.isComplete()) {
        scan.restartWithDoubleRank();
        scans[incompleteCount++] = scan;
      }
    }
    return incompleteCount;
  }

  private static void checkQueries(int dimension, List<ScanQuery> queries) {
    if (queries.size() > MAX_QUERY_COUNT) {
      throw new IllegalArgumentException(
          "queries.size()=%d must be at most %d".formatted(queries.size(), MAX_QUERY_COUNT));
    }
    for (int index = 0; index < queries.size(); index++) {
      if (queries.get(index).vector().length != dimension) {
        throw new IllegalArgumentException(
            "queries[%d] has dimension=%d, expected %d"
                .formatted(index, queries.get(index).vector().length, dimension));
      }
    }
  }

  private void allocateBuffers(int newDimension) {
    dimension = newDimension;

    reranker = new Reranker(dimension);
    byteCodeScanner = new ByteCodeScanner(reranker, scratch);
    partPass = new PartPass(dimension, reranker, byteCodeScanner);
    ballExcluder = new BallExcluder(dimension, scratch);
  }

  /**
   * Gives a query that came without a radius one from the nearest blocks of all parts around it, if
   * several segments have one. The segments of a region under writes overlap in that way.
   */
  private long probeParts(List<RowView> views, QueryScan scan) {
    PartQueue parts = scan.getParts();
    int partCount = scan.needsSeeding() ? parts.listOverlappingParts(views) : 0;
    if (partCount == 0) {
      return 0;
    }
    long scannedCount = 0;
    for (int position = 0; position < partCount; position++) {
      int part = parts.getListedPart(position);
      int viewIndex = parts.findViewIndex(part);
      scannedCount +=
          partPass.probePart(
              scan, views.get(viewIndex), viewIndex, part - parts.getFirstPart(viewIndex));
    }
    if (scan.getSquaredRadius() < Double.POSITIVE_INFINITY) {
      scan.endSeeding();
    }
    return scannedCount;
  }

  /**
   * Each query in turn takes its parts nearest first, and the other queries scan them while they
   * are cached. While seeding, a query that came without a radius takes only a few parts and joins
   * only those near it, so that it does not reach its distant parts with a large radius.
   */
  private long scanParts(List<RowView> views, int count, boolean isSeeding) {
    long scannedCount = 0;
    for (int leader = 0; leader < count; leader++) {
      QueryScan scan = scans[leader];
      PartQueue parts = scan.getParts();
      if (!isSeeding) {
        parts.listParts(scan.getSquaredRadius());
        parts.sortListedParts(views);
      }
      int partLimit = !isSeeding ? Integer.MAX_VALUE : scan.needsSeeding() ? SEED_PART_COUNT : 0;
      while (parts.getTakenCount() < partLimit) {
        double squaredRadius = scan.getSquaredRadius();
        int part =
            isSeeding ? parts.findNearestPart(squaredRadius) : parts.findNextPart(squaredRadius);
        if (part == PartQueue.NO_PART) {
          break;
        }
        scannedCount += scanPart(views, part, count, isSeeding ? leader : NO_LEADER);
      }
    }
    return scannedCount;
  }

  private long scanPart(List<RowView> views, int part, int count, int seedingLeader) {
    int viewIndex = scans[0].getParts().findViewIndex(part);
    int partIndex = part - scans[0].getParts().getFirstPart(viewIndex);
    RowView view = views.get(viewIndex);
    int joinedCount = 0;
    for (int index = 0; index < count; index++) {
      QueryScan scan = scans[index];
      boolean joins =
          seedingLeader == NO_LEADER
              || index == seedingLeader
              || !scan.needsSeeding()
              || scan.getParts().getTakenCount() >= SEED_PART_COUNT
              || scan.getParts().isNear(part);
      if (joins && scan.getParts().takePart(part, scan.getSquaredRadius())) {
        partScans[joinedCount++] = scan;
      }
    }
    long scannedCount = partPass.scanPart(partScans, joinedCount, view, viewIndex, partIndex);
    for (int index = 0; index < joinedCount; index++) {
      QueryScan scan = partScans[index];
      if (scan.getDeferredRows().isFull()) {
        scan.getDeferredRows().rerankRows(scan, views, reranker);
      }
    }
    return scannedCount;
  }

  /**
   * Returns whether the last row of a write buffer is nearer than every part's centroid. Where
   * points are only just arriving, the parts would be scanned with the radius of a distant query.
   */
  private static boolean isNearestToBuffer(QueryScan scan, List<RowView> views) {
    for (int index = 0; index < views.size() && scan.needsSeeding(); index++) {
      RowView view = views.get(index);
      if (view.source() instanceof WriteBuffer buffer
          && view.rowCount() >= scan.getRank()
          && buffer.estimateSquaredDistance(scan.getQuery(), view.rowCount() - 1)
              < scan.getParts().getMinCentroidDistance()) {
        return true;
      }
    }
    return false;
  }

  /** Scans for the queries whose {@link #startsWithBuffers} equals {@code isStart}. */
  private long scanRowsWithoutCodes(List<RowView> views, int count, boolean isStart) {
    // The queries share each range while it is cached.
    int rangeRowCount = WriteBuffer.getMaxGroupRowCount(dimension);
    long scannedCount = 0;
    for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
      RowView view = views.get(viewIndex);
      int joinedCount = 0;
      for (int index = 0; index < count; index++) {
        RowMask mask = scans[index].getMask();
        if (startsWithBuffers[index] == isStart
            && mask.mayMatch(viewIndex)
            && !mask.needsParts(viewIndex)) {
          int[] rows = mask.getListedRows(viewIndex);
          if (rows == null) {
            partScans[joinedCount++] = scans[index];
          } else {
            reranker.rerankList(scans[index], view.source(), viewIndex, rows);
            scannedCount += rows.length;
          }
        }
      }
      for (int from = 0; joinedCount > 0 && from < view.rowCount(); from += rangeRowCount) {
        int to = Math.min(view.rowCount(), from + rangeRowCount);
        for (int index = 0; index < joinedCount; index++) {
          int matchCount = partScans[index].getMask().selectRows(viewIndex, from, to);
          scannedCount += matchCount;
          if (view.source() instanceof WriteBuffer buffer
              && matchCount * PartPass.ROWS_PER_DIRECT_ROW >= to - from) {
            byteCodeScanner.scanBuffer(partScans[index], buffer, viewIndex, from, to);
          } else {
            reranker.rerankRange(partScans[index], view.source(), viewIndex, from, to);
          }
        }
      }
    }
    return scannedCount;
  }
}
