package dev.coppice.index.search;

import dev.coppice.index.RowMask;
import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.part.LookupCodes;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.scoring.BlockVerifier;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import org.jspecify.annotations.Nullable;

/** Scans one part for several queries while it is cached, two at a time where that is possible. */
final class PartPass {
  /** Re-ranking so few rows costs less than preparing a query for their codes. */
  private static final int MAX_UNFILTERED_ROW_COUNT = 48;

  /** Re-ranking one row costs about as much as scoring the codes of this many. */
  static final int ROWS_PER_DIRECT_ROW = 32;

  /** Up to this many rows, all stages of byte codes cost less than preparing other codes. */
  private static final int MAX_NEAR_BYTE_CODE_ROW_COUNT = 192;

  // More rows need a ball that holds few of them, so that the first stages drop most. Its squared
  // radius must be below these fractions of the squared centroid distance and part radius together.
  private static final double MAX_DISTANCE_RATIO = 0.75;
  private static final double MAX_RADIUS_RATIO = 0.25;

  private final BlockVerifier blockVerifier = new BlockVerifier();
  private final Reranker reranker;
  private final ByteCodeScanner byteCodeScanner;
  private final int dimension;
  private final QueryScan[] lookupScans = new QueryScan[Searcher.MAX_QUERY_COUNT];
  private final PartScanner firstScanner;
  private final PartScanner secondScanner;

  /** Created on first use, since many searchers never need its 50 KiB. */
  private @Nullable LookupScanner lookupScanner;

  PartPass(int dimension, Reranker reranker, ByteCodeScanner byteCodeScanner) {
    this.byteCodeScanner = byteCodeScanner;
    this.reranker = reranker;
    this.dimension = dimension;
    firstScanner = new PartScanner(dimension, reranker, blockVerifier);
    secondScanner = new PartScanner(dimension, reranker, blockVerifier);
  }

  /**
   * Scans a part of {@code view} for {@code scans[0..count)}, and returns the rows scored in all.
   * May reorder those scans.
   */
  long scanPart(QueryScan[] scans, int count, RowView view, int viewIndex, int partIndex) {
    var segment = (Segment) view.source();
    Part part = segment.getPart(partIndex);
    int rowCount = part.rowCount();

    long scannedCount = 0;
    int remainingCount = 0;
    LookupCodes lookupCodes = part.lookupCodes();
    int lookupCount = 0;
    for (int index = 0; index < count; index++) {
      QueryScan scan = scans[index];
      RowMask mask = scan.getMask();
      ProbedParts.Probe probe = scan.getProbedParts().findProbe(viewIndex, part);
      if (probe != null && probe.coversRadius(scan.getSquaredRadius())) {
        continue;
      }
      // Only the scanner that has probed a part can skip the probed rows.
      ByteCodes byteCodes = probe == null ? chooseByteCodes(scan, part) : null;
      boolean hasCodes = !part.isSortedTie() && byteCodes == null;
      if (hasCodes && lookupCodes != null && LookupScanner.canScan(scan, viewIndex)) {
        lookupScans[lookupCount++] = scan;
        continue;
      }
      // The bounds of a part with codes exclude most of its rows before the filter must test them.
      int matchCount = mask.estimateMatchCount(viewIndex, rowCount);
      if (!hasCodes || matchCount <= MAX_UNFILTERED_ROW_COUNT) {
        matchCount = mask.selectRows(viewIndex, part.firstRow(), part.firstRow() + rowCount);
      }
      if (part.isSortedTie()) {
        reranker.offerTiedRows(scan, view, viewIndex, part);
        scannedCount += Math.min(rowCount, scan.getRank());
      } else if (byteCodes != null && matchCount * ROWS_PER_DIRECT_ROW >= rowCount) {
        byteCodeScanner.scanRows(scan, segment, viewIndex, part.firstRow(), byteCodes);
        scannedCount += rowCount;
      } else if (byteCodes != null || matchCount <= MAX_UNFILTERED_ROW_COUNT) {
        reranker.rerankRange(scan, segment, viewIndex, part.firstRow(), part.firstRow() + rowCount);
        scannedCount += matchCount;
      } else {
        scans[index] = scans[remainingCount];
        scans[remainingCount++] = scan;
      }
    }
    if (lookupCodes != null && lookupCount > 0) {
      scannedCount +=
          getLookupScanner().scanPart(lookupScans, lookupCount, view, viewIndex, part, lookupCodes);
    }
    return scannedCount
        + (remainingCount == 0 ? 0 : scanCodes(scans, remainingCount, view, viewIndex, part));
  }

  /**
   * Scans the nearest blocks of a part with boxes for a query without a filter, and adds the part
   * to its {@link ProbedParts}. Returns the rows scored.
   */
  long probePart(QueryScan scan, RowView view, int viewIndex, int partIndex) {
    Part part = ((Segment) view.source()).getPart(partIndex);
    if (scan.getMask().isFiltered(viewIndex)) {
      return 0;
    }
    LookupCodes lookupCodes = part.lookupCodes();
    if (lookupCodes != null && LookupScanner.canScan(scan, viewIndex)) {
      return getLookupScanner().probePart(scan, view, viewIndex, part, lookupCodes);
    }
    blockVerifier.startPart(part.model());
    blockVerifier.setRemainingQueryCount(1);
    return firstScanner.startScan(scan, part)
        ? firstScanner.probePart(scan, view, viewIndex, part)
        : 0;
  }

  private LookupScanner getLookupScanner() {
    if (lookupScanner == null) {
      lookupScanner = new LookupScanner(dimension, reranker);
    }
    return lookupScanner;
  }

  /** Returns the byte codes of a part, or null if it has none or they do not suit the query. */
  private static @Nullable ByteCodes chooseByteCodes(QueryScan scan, Part part) {
    if (part.byteCodes() == null || part.rowCount() <= MAX_NEAR_BYTE_CODE_ROW_COUNT) {
      return part.byteCodes();
    }
    double maxSquaredRadius =
        MAX_RADIUS_RATIO * part.model().radius() * part.model().radius()
            + MAX_DISTANCE_RATIO * scan.getParts().getTakenCentroidDistance();
    return scan.getSquaredRadius() < maxSquaredRadius ? part.byteCodes() : null;
  }

  private long scanCodes(QueryScan[] scans, int count, RowView view, int viewIndex, Part part) {
    PartModel model = part.model();
    blockVerifier.startPart(model);
    long scannedCount = 0;
    // A scan that firstScanner has started, and that waits for a second one.
    QueryScan unpaired = null;
    for (int index = 0; index < count; index++) {
      QueryScan scan = scans[index];
      PartScanner scanner = unpaired == null ? firstScanner : secondScanner;
      if (!scanner.startScan(scan, part)) {
        continue;
      }
      // A pair scores every block, although a selective filter leaves few.
      boolean isDense =
          scan.getMask().estimateMatchCount(viewIndex, model.rowCount()) > model.rowCount() / 2;
      if (!scanner.isPairable(model) || !isDense) {
        blockVerifier.setRemainingQueryCount(count - index);
        scannedCount += scanner.finishScan(scan, view, viewIndex, part);
      } else if (unpaired == null) {
        unpaired = scan;
      } else {
        firstScanner.finishPairedScans(unpaired, secondScanner, scan, view, viewIndex, part);
        scannedCount += 2L * model.rowCount();
        unpaired = null;
      }
    }
    return scannedCount
        + (unpaired == null ? 0 : firstScanner.finishScan(unpaired, view, viewIndex, part));
  }
}
