package dev.coppice.index.search;

import dev.coppice.index.RowMask;
import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.part.SortKeys;
import dev.coppice.index.segment.RowSource;
import dev.coppice.index.segment.WriteBuffer;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Scans rows through their {@link ByteCodes}. The query's mask must have selected those rows. */
final class ByteCodeScanner {
  private final ByteCodes.Scratch scratch;
  private final Reranker reranker;
  private int[] rows = IntArrays.EMPTY_ARRAY;

  ByteCodeScanner(Reranker reranker, ByteCodes.Scratch scratch) {
    this.reranker = reranker;
    this.scratch = scratch;
  }

  /** Scans {@code [from, to)}, where {@code from} is a multiple of the buffer's largest group. */
  void scanBuffer(QueryScan scan, WriteBuffer buffer, int viewIndex, int from, int to) {
    int row = from;
    while (to - row >= ByteCodes.BLOCK_SIZE) {
      ByteCodes codes = buffer.getCodes(row, to);
      scanRows(scan, buffer, viewIndex, row, codes);
      row += codes.getRowCount();
    }
    reranker.rerankRange(scan, buffer, viewIndex, row, to);
  }

  /** Re-ranks the candidates, the nearest first, so that their radius excludes most others. */
  void scanRows(QueryScan scan, RowSource source, int viewIndex, int firstRow, ByteCodes codes) {
    int end = codes.findCandidates(scan.getQuery(), scan.getSquaredRadius(), scratch);
    long[] candidates = scratch.getCandidates();
    end = retainMasked(scan.getMask(), firstRow, candidates, end);
    rows = IntArrays.grow(rows, end);
    int start = 0;
    for (long limit = scan.getRank() + 2L; start < end; limit *= 2) {
      int split = end - start < limit + limit / 4 ? end : (int) (start + limit);
      SortKeys.partitionAt(candidates, start, end, split);
      for (int index = start; index < split; index++) {
        rows[index - start] = firstRow + (int) candidates[index];
      }
      reranker.rerankRows(scan, source, viewIndex, rows, split - start);
      start = split;
      end = retainNear(candidates, start, end, codes.getMaxScore(scan.getSquaredRadius()));
    }
  }

  private static int retainMasked(RowMask mask, int firstRow, long[] candidates, int count) {
    int end = 0;
    for (int index = 0; index < count; index++) {
      candidates[end] = candidates[index];
      end += mask.getBit(firstRow + (int) candidates[index]);
    }
    return end;
  }

  private static int retainNear(long[] candidates, int from, int to, int maxScore) {
    int end = from;
    for (int index = from; index < to; index++) {
      candidates[end] = candidates[index];
      end += ((int) (candidates[index] >>> Integer.SIZE) - maxScore - 1) >>> 31;
    }
    return end;
  }
}
