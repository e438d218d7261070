package dev.coppice.index;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;

import dev.coppice.index.kernel.ScoreKernels;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.PartQuery;
import dev.coppice.index.part.ScoreBound;
import dev.coppice.index.segment.DeletionBitmap;
import dev.coppice.index.segment.RowView;
import dev.coppice.index.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans parts for one query. Scores are kept after a part is scanned. Only the rows that are likely
 * to shrink the radius are re-ranked at once; the others wait for {@link #finishQuery}, when the
 * radius is smallest and most of them no longer qualify.
 */
final class PartScanner {
  /** Deferred rows are re-ranked early once their scores fill this many blocks (256 KiB). */
  private static final int MAX_DEFERRED_BLOCK_COUNT = 4096;

  private static final int MIN_SELECTION_COUNT = 8;

  /** The scores of the blocks {@code blocks[from..to)}, which all belong to one part. */
  private static final class DeferredPart {
    final ScoreBound bound = new ScoreBound();
    @Nullable RowView view;
    int firstRow;
    int from;
    int to;
  }

  private final PartQuery partQuery;
  private final Reranker reranker;
  private final ScoreBound boxBound = new ScoreBound();
  private short[] boxScores = ShortArrays.EMPTY_ARRAY;
  private short[] scores = ShortArrays.EMPTY_ARRAY;
  private int[] blocks = IntArrays.EMPTY_ARRAY;
  private int[] candidates = IntArrays.EMPTY_ARRAY;
  private DeferredPart[] deferredParts = new DeferredPart[0];
  private int deferredPartCount;
  private int deferredBlockCount;

  private float[] query = new float[0];
  private NeighborCollector collector = new NeighborCollector(1);

  /** How many of the nearest blocks to score before the radius is read again. */
  private int blockLimit;

  PartScanner(int dimension, Reranker reranker) {
    partQuery = new PartQuery(dimension);
    this.reranker = reranker;
  }

  void startQuery(float[] newQuery, NeighborCollector newCollector) {
    query = newQuery;
    collector = newCollector;
    blockLimit = Math.max(MIN_SELECTION_COUNT, collector.getCapacity() / 4);
    deferredPartCount = 0;
    deferredBlockCount = 0;
  }

  /** Scans one part of a segment, and returns the number of rows that it scored. */
  int scanPart(RowView view, Segment.Part part) {
    PartModel model = part.model();
    if (!partQuery.project(model, query)) {
      reranker.rerankRange(
          view, part.firstRow(), part.firstRow() + model.rowCount(), query, collector);
      return model.rowCount();
    }
    if (partQuery.isPartExcluded(model, collector.getSquaredRadius())) {
      return 0;
    }
    DeferredPart deferred = addDeferredPart(view, part);
    partQuery.computeWeights(model, deferred.bound);
    if (model.boxGrid().axisCount() == 0) {
      for (int block = 0; block < model.getBlockCount(); block++) {
        blocks[deferred.from + block] = block;
      }
      scanBlocks(part, deferred, model.getBlockCount());
    } else {
      scanNearestBlocks(part, deferred);
    }
    deferredBlockCount = deferred.to;
    return Math.min(model.rowCount(), (deferred.to - deferred.from) * BLOCK_SIZE);
  }

  /** Re-ranks every deferred row that may still be within the radius. */
  void finishQuery() {
    for (int index = 0; index < deferredPartCount; index++) {
      DeferredPart deferred = deferredParts[index];
      int threshold = deferred.bound.getThreshold(collector.getSquaredRadius());
      rerankScores(deferred, deferred.from * BLOCK_SIZE, deferred.to * BLOCK_SIZE, threshold);
      deferred.view = null;
    }
    deferredPartCount = 0;
    deferredBlockCount = 0;
  }

  private DeferredPart addDeferredPart(RowView view, Segment.Part part) {
    int blockCount = part.model().getBlockCount();
    if (deferredBlockCount + blockCount > MAX_DEFERRED_BLOCK_COUNT) {
      finishQuery();
    }
    blocks = IntArrays.grow(blocks, deferredBlockCount + blockCount);
    scores = ShortArrays.grow(scores, blocks.length * BLOCK_SIZE);
    candidates = IntArrays.grow(candidates, blockCount * BLOCK_SIZE);
    boxScores = ShortArrays.grow(boxScores, blockCount + BLOCK_SIZE);
    if (deferredPartCount == deferredParts.length) {
      deferredParts = Arrays.copyOf(deferredParts, deferredPartCount + 1);
      deferredParts[deferredPartCount] = new DeferredPart();
    }
    DeferredPart deferred = deferredParts[deferredPartCount++];
    deferred.view = view;
    deferred.firstRow = part.firstRow();
    deferred.from = deferredBlockCount;
    deferred.to = deferredBlockCount;
    return deferred;
  }

  /** Scans the blocks whose boxes meet the ball, nearest first, in rounds of growing size. */
  private void scanNearestBlocks(Segment.Part part, DeferredPart deferred) {
    partQuery.scoreBoxes(part.model(), part.boxes(), boxScores, boxBound);
    int end = ScoreKernels.getBlockCount(part.model().getBlockCount()) * BLOCK_SIZE;
    while (true) {
      int threshold = boxBound.getThreshold(collector.getSquaredRadius());
      int limited = ScoreKernels.limitThreshold(boxScores, 0, end, threshold, blockLimit);
      int count = ScoreKernels.takeScores(boxScores, 0, end, limited, blocks, deferred.to);
      scanBlocks(part, deferred, count);
      if (limited == threshold) {
        return;
      }
      blockLimit *= 4;
    }
  }

  /** Scores the next {@code count} elements of {@code blocks} and re-ranks the best rows. */
  private void scanBlocks(Segment.Part part, DeferredPart deferred, int count) {
    partQuery.scoreBlocks(
        part.model(), part.codes(), blocks, deferred.to, deferred.to + count, scores);
    int from = deferred.to * BLOCK_SIZE;
    deferred.to += count;
    int to = deferred.to * BLOCK_SIZE;
    for (int limit = Math.max(MIN_SELECTION_COUNT, collector.getCapacity()); ; limit *= 2) {
      int threshold = deferred.bound.getLikelyThreshold(collector.getSquaredRadius());
      int limited = ScoreKernels.limitThreshold(scores, from, to, threshold, limit);
      rerankScores(deferred, from, to, limited);
      if (limited == threshold) {
        return;
      }
    }
  }

  private void rerankScores(DeferredPart deferred, int from, int to, int threshold) {
    int count = ScoreKernels.takeScores(scores, from, to, threshold, candidates, 0);
    RowView view = Objects.requireNonNull(deferred.view);
    DeletionBitmap deletions = view.deletions();
    int liveCount = 0;
    for (int index = 0; index < count; index++) {
      int position = candidates[index];
      int row =
          deferred.firstRow + blocks[position / BLOCK_SIZE] * BLOCK_SIZE + position % BLOCK_SIZE;
      candidates[liveCount] = row;
      liveCount += deletions.contains(row) ? 0 : 1;
    }
    reranker.rerankRows((Segment) view.source(), candidates, liveCount, query, collector);
  }
}
