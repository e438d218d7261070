package dev.coppice.index.search;

import static dev.coppice.index.kernel.LookupKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.LookupKernels.MAX_SCORE;
import static dev.coppice.index.kernel.LookupKernels.SLOT_COUNT;

import dev.coppice.index.kernel.ScoreKernels;
import dev.coppice.index.kernel.SelectionKernels;
import dev.coppice.index.part.LookupCodes;
import dev.coppice.index.part.scoring.LookupQuery;
import dev.coppice.index.part.scoring.LookupScorer;
import dev.coppice.index.part.scoring.PartQuery;
import dev.coppice.index.part.scoring.ScoreBound;
import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.RowView;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;

/**
 * Scans the {@link LookupCodes} of one part for queries without a filter or a cursor. A query that
 * has no good radius first gets one from its nearest blocks. Then all queries score their blocks
 * together. As in {@link PartScanner}, the candidates that are unlikely to shrink a radius wait in
 * {@link DeferredRows}.
 */
final class LookupScanner {
  /** A first radius comes from this many rows for each neighbor, or more. */
  private static final int SEED_ROWS_PER_NEIGHBOR = 12;

  /** It also comes from one in this many blocks, since in a large part a poor radius costs more. */
  private static final int BLOCKS_PER_SEED_BLOCK = 16;

  /** A few likely rows shrink the radius too little to pay for a separate wait for memory. */
  private static final int NEIGHBORS_PER_LIKELY_ROW = 3;

  private final PartQuery partQuery;
  private final Reranker reranker;
  private final LookupScorer scorer = new LookupScorer();
  private final ScoreBound bound = new ScoreBound();
  private final QueryScan[] scansBySlot = new QueryScan[SLOT_COUNT];

  /** By slot: a bit for each row of the part that its seeding has re-ranked. */
  private final long[][] seededRowsBySlot = new long[SLOT_COUNT][];

  private int seededSlots;

  // The candidates of one slot.
  private int[] rows = IntArrays.EMPTY_ARRAY;
  private short[] scores = ShortArrays.EMPTY_ARRAY;

  private short[] scratch = ShortArrays.EMPTY_ARRAY;
  private int[] likelyRows = IntArrays.EMPTY_ARRAY;

  LookupScanner(int dimension, Reranker reranker) {
    partQuery = new PartQuery(dimension);
    this.reranker = reranker;
    Arrays.fill(seededRowsBySlot, LongArrays.EMPTY_ARRAY);
  }

  /** Returns whether this scanner can serve a query in a view. */
  static boolean canScan(QueryScan scan, int viewIndex) {
    return !scan.getMask().isFiltered(viewIndex) && scan.getAfter().squaredDistance() < 0;
  }

  /** Scans a part for {@code scans[0..count)}, and returns the rows scored in all. */
  long scanPart(
      QueryScan[] scans, int count, RowView view, int viewIndex, Part part, LookupCodes codes) {
    long scannedCount = 0;
    int slotCount = 0;
    for (int index = 0; index < count; index++) {
      QueryScan scan = scans[index];
      partQuery.project(part.model(), scan.getQuery());
      if (!partQuery.isPartExcluded(part.model(), scan.getSquaredRadius())) {
        scorer.getQuery(slotCount).start(partQuery, part.model(), codes);
        scansBySlot[slotCount++] = scan;
      }
      if (slotCount == SLOT_COUNT || (slotCount > 0 && index == count - 1)) {
        scannedCount += scanSlots(slotCount, view, viewIndex, part, codes);
        slotCount = 0;
      }
    }
    return scannedCount;
  }

  private long scanSlots(int slotCount, RowView view, int viewIndex, Part part, LookupCodes codes) {
    int rowCount = part.rowCount();
    ensureCapacity(rowCount);
    seededSlots = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      if (needsSeeding(scansBySlot[slot], rowCount)
          && scansBySlot[slot].getProbedParts().findProbe(viewIndex, part) == null) {
        seedRadius(slot, view, viewIndex, part, codes);
      }
    }
    long scannedCount = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      scorer.getQuery(slot).setRadius(scansBySlot[slot].getSquaredRadius());
      scorer.findBlocks(rowCount, codes, slot, Integer.MAX_VALUE);
      ProbedParts.Probe probe = scansBySlot[slot].getProbedParts().findProbe(viewIndex, part);
      for (int index = 0; probe != null && index * Long.SIZE * BLOCK_SIZE < rowCount; index++) {
        scorer.getFoundBlocks()[index] &= ~probe.scannedBlocks[index];
      }
      scannedCount += Math.min(rowCount, scorer.selectFoundBlocks(rowCount, slot) * BLOCK_SIZE);
    }
    scanSelectedBlocks(slotCount, view, viewIndex, part, codes, /* isProbe= */ false);
    return scannedCount;
  }

  /** Scans only the nearest blocks of a part for one query, and returns the rows scored. */
  int probePart(QueryScan scan, RowView view, int viewIndex, Part part, LookupCodes codes) {
    partQuery.project(part.model(), scan.getQuery());
    if (partQuery.isPartExcluded(part.model(), scan.getSquaredRadius())) {
      return 0;
    }
    int rowCount = part.rowCount();
    int blockCount = LookupCodes.getBlockCount(rowCount);
    ensureCapacity(rowCount);
    LookupQuery query = scorer.getQuery(0);
    query.start(partQuery, part.model(), codes);
    scansBySlot[0] = scan;
    seededSlots = 0;
    ProbedParts.Probe probe = scan.getProbedParts().addProbe(viewIndex, part);
    probe.scannedBlocks =
        LongArrays.grow(probe.scannedBlocks, Math.ceilDiv(blockCount, Long.SIZE), 0);
    Arrays.fill(probe.scannedBlocks, 0);
    if (needsSeeding(scan, rowCount)) {
      seedRadius(0, view, viewIndex, part, codes);
      // The rest of the scan skips only whole blocks, so those of the re-ranked rows are probed.
      for (int block = 0; block < blockCount; block++) {
        probe.scannedBlocks[block >>> 6] |= (seededRowsBySlot[0][block] == 0 ? 0L : 1L) << block;
      }
    }
    query.setRadius(scan.getSquaredRadius());
    query.describeScores(part.model(), probe.boxBound);
    probe.maxBoxScore =
        scorer.findBlocks(rowCount, codes, 0, ProbedParts.getBlockLimit(scan, part, BLOCK_SIZE));
    long[] foundBlocks = scorer.getFoundBlocks();
    for (int index = 0; index * Long.SIZE < blockCount; index++) {
      foundBlocks[index] |= probe.scannedBlocks[index];
      probe.scannedBlocks[index] = foundBlocks[index];
    }
    int scannedCount = scorer.selectFoundBlocks(rowCount, 0) * BLOCK_SIZE;
    scanSelectedBlocks(1, view, viewIndex, part, codes, /* isProbe= */ true);
    return Math.min(rowCount, scannedCount);
  }

  private void scanSelectedBlocks(
      int slotCount, RowView view, int viewIndex, Part part, LookupCodes codes, boolean isProbe) {
    scorer.scoreBlocks(part.rowCount(), codes);
    scorer.selectRows(MAX_SCORE);
    for (int slot = 0; slot < slotCount; slot++) {
      int count = findNewRows(slot, view, part);
      if (count > 0) {
        scorer.getQuery(slot).describeScores(part.model(), bound);
        // The few likely rows of each probe add up to the radius.
        int maxLikelyCount = isProbe ? 0 : scansBySlot[slot].getRank() / NEIGHBORS_PER_LIKELY_ROW;
        count = rerankLikelyRows(scansBySlot[slot], view, viewIndex, count, maxLikelyCount);
        scansBySlot[slot].getDeferredRows().addRows(viewIndex, bound, rows, scores, count);
      }
    }
  }

  private void ensureCapacity(int rowCount) {
    // The kernels read and write a little past their results.
    int capacity = rowCount + ScoreKernels.BLOCK_SIZE;
    if (rows.length < capacity) {
      rows = new int[2 * capacity];
      likelyRows = new int[rows.length];
      scores = new short[rows.length];
      scratch = new short[rows.length];
    }
  }

  private static boolean needsSeeding(QueryScan scan, int rowCount) {
    return scan.getSquaredRadius() == Double.POSITIVE_INFINITY
        ? rowCount > 2L * scan.getRank()
        : scan.hasCoarseRadius() && rowCount > 4L * SEED_ROWS_PER_NEIGHBOR * scan.getRank();
  }

  /** Re-ranks the best rows of the nearest blocks, and more until the radius is finite. */
  private void seedRadius(int slot, RowView view, int viewIndex, Part part, LookupCodes codes) {
    QueryScan scan = scansBySlot[slot];
    LookupQuery query = scorer.getQuery(slot);
    int rowCount = part.rowCount();
    int blockCount = LookupCodes.getBlockCount(rowCount);
    long[] seededRows = LongArrays.grow(seededRowsBySlot[slot], blockCount, 0);
    Arrays.fill(seededRows, 0, blockCount, 0);
    seededRowsBySlot[slot] = seededRows;
    seededSlots |= 1 << slot;
    double squaredMultiple = 1;
    int targetCount = scan.getRank() + 1;
    while (targetCount < rowCount) {
      boolean isGuess = query.guessRadius(codes, scan.getSquaredRadius(), squaredMultiple);
      int blockLimit =
          Math.max(
              blockCount / BLOCKS_PER_SEED_BLOCK,
              1 + LookupCodes.getBlockCount(SEED_ROWS_PER_NEIGHBOR * targetCount));
      scorer.selectBlocks(rowCount, codes, slot, blockLimit);
      scorer.scoreBlocks(rowCount, codes);
      int threshold = scorer.findThreshold(targetCount);
      if (threshold == MAX_SCORE && isGuess) {
        squaredMultiple *= 4;
        continue;
      }
      scorer.selectRows(threshold);
      // Where the guess is far too large, many rows tie.
      int count = Math.min(findNewRows(slot, view, part), 2 * targetCount);
      for (int index = 0; index < count; index++) {
        int row = rows[index] - part.firstRow();
        seededRows[row >>> 6] |= 1L << row;
      }
      reranker.rerankRows(scan, view.source(), viewIndex, rows, count);
      if (scan.getSquaredRadius() < Double.POSITIVE_INFINITY) {
        break;
      }
      targetCount += targetCount / 2 + 1;
    }
    if (rowCount > SEED_ROWS_PER_NEIGHBOR * scan.getRank()) {
      scan.raiseBlockLimit();
    }
  }

  /** Makes the selected live rows the candidates, unless they have been re-ranked. */
  private int findNewRows(int slot, RowView view, Part part) {
    int count = scorer.findRows(slot, rows, scores);
    DeletionBitmap deletions = view.deletions();
    boolean isSeeded = (seededSlots >>> slot & 1) != 0;
    long[] seededRows = seededRowsBySlot[slot];
    int newCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      int seededBit = isSeeded ? (int) (seededRows[row >>> 6] >>> row) & 1 : 0;
      rows[newCount] = part.firstRow() + row;
      scores[newCount] = scores[index];
      newCount += 1 - (seededBit | deletions.getBit(part.firstRow() + row));
    }
    return newCount;
  }

  /**
   * Re-ranks and removes the likely candidates, the best first, until at most {@code
   * maxLikelyCount} of them remain. Returns the number of candidates left.
   */
  private int rerankLikelyRows(
      QueryScan scan, RowView view, int viewIndex, int candidateCount, int maxLikelyCount) {
    int count = candidateCount;
    for (int limit = scan.getRank(); ; limit *= 2) {
      int blockCount = ScoreKernels.getBlockCount(count);
      Arrays.fill(scores, count, blockCount * ScoreKernels.BLOCK_SIZE, ScoreKernels.EXCLUDED);
      int threshold = bound.getLikelyThreshold(scan.getSquaredRadius());
      if (SelectionKernels.countScores(scores, blockCount, threshold) <= maxLikelyCount) {
        return count;
      }
      int limited = SelectionKernels.limitThreshold(scores, blockCount, threshold, limit, scratch);
      int likelyCount = 0;
      for (int index = 0; index < count; index++) {
        int row = rows[index];
        short score = scores[index];
        rows[index - likelyCount] = row;
        scores[index - likelyCount] = score;
        likelyRows[likelyCount] = row;
        likelyCount += (score - limited - 1) >>> 31;
      }
      count -= likelyCount;
      reranker.rerankRows(scan, view.source(), viewIndex, likelyRows, likelyCount);
    }
  }
}
