package dev.coppice.index.search;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.RowMask;
import dev.coppice.index.kernel.ScoreKernels;
import dev.coppice.index.kernel.SelectionKernels;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.scoring.BlockVerifier;
import dev.coppice.index.part.scoring.PartQuery;
import dev.coppice.index.part.scoring.RowScorer;
import dev.coppice.index.part.scoring.ScoreBound;
import dev.coppice.index.segment.Part;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;

/**
 * Scans the codes of one part for one query. Only the rows that are likely to shrink the radius are
 * re-ranked at once. The other candidates wait in {@link DeferredRows} for the final radius, at
 * which most of them no longer qualify.
 */
final class PartScanner {
  private static final int MIN_SELECTION_COUNT = 8;

  /**
   * A round takes at least one in this many blocks, since in a large part a poor radius costs more.
   */
  private static final int BLOCKS_PER_FIRST_BLOCK = 16;

  /** Re-ranking this many rows costs about as much as scoring the codes of their block. */
  private static final double MAX_DIRECT_ROWS_PER_BLOCK = 2;

  private final PartQuery partQuery;
  private final RowScorer scorer;
  private final Reranker reranker;
  private final ScoreBound boxBound = new ScoreBound();
  private short[] boxScores = ShortArrays.EMPTY_ARRAY;
  private int[] blocks = IntArrays.EMPTY_ARRAY;
  private short[] scores = ShortArrays.EMPTY_ARRAY;
  private long[] masks = LongArrays.EMPTY_ARRAY;
  private short[] scratch = ShortArrays.EMPTY_ARRAY;

  // The rows that were selected last, and their scores.
  private int[] rows = IntArrays.EMPTY_ARRAY;
  private short[] rowScores = ShortArrays.EMPTY_ARRAY;

  PartScanner(int dimension, Reranker reranker, BlockVerifier blockVerifier) {
    partQuery = new PartQuery(dimension);
    scorer = new RowScorer(dimension, partQuery, blockVerifier);
    this.reranker = reranker;
  }

  /** Prepares a query for a part with codes. Returns false if no row is within its radius. */
  boolean startScan(QueryScan scan, Part part) {
    PartModel model = part.model();
    partQuery.project(model, scan.getQuery());
    if (partQuery.isPartExcluded(model, scan.getSquaredRadius())) {
      return false;
    }
    ensureCapacity(model.getBlockCount());
    scorer.startPart(model, part.heapCodes());
    return true;
  }

  /** Returns whether the started scan may be finished by {@link #finishPairedScans}. */
  boolean isPairable(PartModel model) {
    return scorer.canShareBlocks(model);
  }

  /** Finishes the started scans of this scanner and of {@code other}, which score every row. */
  void finishPairedScans(
      QueryScan scan,
      PartScanner other,
      QueryScan otherScan,
      RowView view,
      int viewIndex,
      Part part) {
    PartModel model = part.model();
    for (int block = 0; block < model.getBlockCount(); block++) {
      blocks[block] = block;
      other.blocks[block] = block;
    }
    if (!scorer.scoreAllBlocksWith(
        other.scorer, model, part.codes(), blocks, scores, other.scores)) {
      throw createDamageException(view, part);
    }
    selectScoredRows(scan, view, viewIndex, part);
    other.selectScoredRows(otherScan, view, viewIndex, part);
  }

  private void selectScoredRows(QueryScan scan, RowView view, int viewIndex, Part part) {
    int count = scorer.retainBlocks(part.model(), scan.getSquaredRadius(), blocks, scores);
    scan.getMask().selectRows(viewIndex, part.firstRow(), part.firstRow() + part.rowCount());
    selectRows(scan, view, viewIndex, part, count);
  }

  /** Scans only the nearest blocks for the started scan, and returns the rows that it scored. */
  int probePart(QueryScan scan, RowView view, int viewIndex, Part part) {
    ProbedParts.Probe probe = scan.getProbedParts().addProbe(viewIndex, part);
    probe.boxScores =
        ShortArrays.grow(probe.boxScores, part.model().getBlockCount() + BLOCK_SIZE, 0);
    partQuery.scoreBoxes(part.model(), part.boxes(), probe.boxScores, probe.boxBound);
    int threshold = probe.boxBound.getThreshold(scan.getSquaredRadius());
    int blockLimit = ProbedParts.getBlockLimit(scan, part, BLOCK_SIZE);
    probe.maxBoxScore = limitBoxThreshold(part, probe.boxScores, threshold, blockLimit);
    int count = takeBlocks(part, probe.boxScores, probe.maxBoxScore, /* isLast= */ false);
    return scanBlocks(scan, view, viewIndex, part, count);
  }

  /** Finishes the started scan, and returns the number of rows that it scored. */
  int finishScan(QueryScan scan, RowView view, int viewIndex, Part part) {
    PartModel model = part.model();
    ProbedParts.Probe probe = scan.getProbedParts().findProbe(viewIndex, part);
    short[] remainingScores = probe == null ? boxScores : probe.boxScores;
    ScoreBound bound = probe == null ? boxBound : probe.boxBound;
    if (probe == null) {
      // In a part without boxes all blocks score 0, so that one round takes them all.
      partQuery.scoreBoxes(model, part.boxes(), boxScores, boxBound);
    }
    int scannedCount = 0;
    // The blocks whose boxes meet the ball, nearest first, in rounds of growing size.
    while (true) {
      int threshold = bound.getThreshold(scan.getSquaredRadius());
      int blockLimit =
          Math.max(scan.getBlockLimit(), model.getBlockCount() / BLOCKS_PER_FIRST_BLOCK);
      int limited = limitBoxThreshold(part, remainingScores, threshold, blockLimit);
      int count = takeBlocks(part, remainingScores, limited, /* isLast= */ limited == threshold);
      scannedCount += scanBlocks(scan, view, viewIndex, part, count);
      if (limited == threshold) {
        return Math.min(model.rowCount(), scannedCount);
      }
      scan.raiseBlockLimit();
    }
  }

  private int limitBoxThreshold(Part part, short[] remainingScores, int threshold, int blockLimit) {
    int boxBlockCount = ScoreKernels.getBlockCount(part.model().getBlockCount());
    return SelectionKernels.limitThreshold(
        remainingScores, boxBlockCount, threshold, blockLimit, scratch);
  }

  /**
   * Writes the blocks that {@code threshold} selects to {@code blocks}, and returns their number.
   * Unless {@code isLast}, it excludes them from later rounds.
   */
  private int takeBlocks(Part part, short[] remainingScores, int threshold, boolean isLast) {
    int boxBlockCount = ScoreKernels.getBlockCount(part.model().getBlockCount());
    int count =
        SelectionKernels.findScores(remainingScores, boxBlockCount, threshold, masks, blocks);
    for (int index = 0; !isLast && index < count; index++) {
      remainingScores[blocks[index]] = ScoreKernels.EXCLUDED;
    }
    return count;
  }

  /** Scans {@code blocks[0..blockCount)}, and returns the number of rows that it scored. */
  private int scanBlocks(QueryScan scan, RowView view, int viewIndex, Part part, int blockCount) {
    RowMask mask = scan.getMask();
    int count = mask.selectBlocks(viewIndex, part, blocks, blockCount);
    if (mask.isFiltered(viewIndex) && mask.getMatchCount() <= MAX_DIRECT_ROWS_PER_BLOCK * count) {
      int rowCount = 0;
      for (int index = 0; index < count; index++) {
        int firstRow = part.firstRow() + blocks[index] * BLOCK_SIZE;
        for (long bits = mask.getBlockBits(firstRow); bits != 0; bits &= bits - 1) {
          rows[rowCount++] = firstRow + Long.numberOfTrailingZeros(bits);
        }
      }
      reranker.rerankRows(scan, (Segment) view.source(), viewIndex, rows, rowCount);
      return rowCount;
    }
    int retainedCount =
        scorer.scoreBlocks(
            part.model(), part.codes(), scan.getSquaredRadius(), blocks, count, scores);
    if (retainedCount == RowScorer.DAMAGED) {
      throw createDamageException(view, part);
    }
    selectRows(scan, view, viewIndex, part, retainedCount);
    return count * BLOCK_SIZE;
  }

  private static CorruptSegmentException createDamageException(RowView view, Part part) {
    return new CorruptSegmentException(
        ((Segment) view.source()).getFileId(),
        "the part with firstRow=%d fails a checksum".formatted(part.firstRow()));
  }

  private void ensureCapacity(int blockCount) {
    // Boxes come in whole blocks, and the kernels write a little past their results.
    int capacity = blockCount + BLOCK_SIZE;
    if (blocks.length < capacity) {
      blocks = new int[2 * capacity];
      masks = new long[blocks.length];
      boxScores = new short[blocks.length];
      scores = new short[blocks.length * BLOCK_SIZE];
      scratch = new short[scores.length];
      rows = new int[scores.length];
      rowScores = new short[scores.length];
    }
  }

  private void selectRows(QueryScan scan, RowView view, int viewIndex, Part part, int blockCount) {
    if (blockCount > 0) {
      rerankLikelyRows(scan, view, viewIndex, part, blockCount);
      deferRows(scan, viewIndex, part, blockCount);
    }
  }

  private void rerankLikelyRows(
      QueryScan scan, RowView view, int viewIndex, Part part, int blockCount) {
    ScoreBound bound = scorer.getBound(part.model());
    long rowsPerLiveRow = scan.getMask().getRowsPerSelectedRow();
    int limit = Math.clamp(scan.getRank() * rowsPerLiveRow, MIN_SELECTION_COUNT, scores.length);
    for (; ; limit *= 2) {
      int threshold = bound.getLikelyThreshold(scan.getSquaredRadius());
      int limited = SelectionKernels.limitThreshold(scores, blockCount, threshold, limit, scratch);
      int count = takeLiveRows(scan.getMask(), part, blockCount, limited);
      reranker.rerankRows(scan, (Segment) view.source(), viewIndex, rows, count);
      if (limited == threshold) {
        return;
      }
    }
  }

  private void deferRows(QueryScan scan, int viewIndex, Part part, int blockCount) {
    ScoreBound bound = scorer.getBound(part.model());
    int threshold = bound.getThreshold(scan.getSquaredRadius());
    int count = takeLiveRows(scan.getMask(), part, blockCount, threshold);
    scan.getDeferredRows().addRows(viewIndex, bound, rows, rowScores, count);
  }

  /** Moves the live rows that {@code threshold} selects to {@code rows}; returns their number. */
  private int takeLiveRows(RowMask mask, Part part, int blockCount, int threshold) {
    int count = SelectionKernels.findScores(scores, blockCount, threshold, masks, rows);
    int liveCount = 0;
    for (int index = 0; index < count; index++) {
      int position = rows[index];
      int row =
          part.firstRow() + blocks[position / BLOCK_SIZE] * BLOCK_SIZE + position % BLOCK_SIZE;
      rows[liveCount] = row;
      rowScores[liveCount] = scores[position];
      scores[position] = ScoreKernels.EXCLUDED;
      liveCount += mask.getBit(row);
    }
    return liveCount;
  }
}
