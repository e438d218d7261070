package dev.coppice.index.search;

import dev.coppice.index.part.scoring.ScoreBound;
import dev.coppice.index.segment.RowView;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;
import java.util.List;

/** The live rows whose codes did not exclude them for one query, with their scores. */
final class DeferredRows {
  /** Beyond this the rows should be re-ranked early, which bounds the memory of a query. */
  private static final int MAX_ROW_COUNT = 1 << 15;

  /** Rows of one part, which follow those of the previous run. */
  private static final class Run {
    final ScoreBound bound = new ScoreBound();
    int viewIndex;
    int end;
  }

  private Run[] runs = new Run[0];
  private int runCount;
  private int[] rows = IntArrays.EMPTY_ARRAY;
  private short[] scores = ShortArrays.EMPTY_ARRAY;
  private int rowCount;

  void clear() {
    runCount = 0;
    rowCount = 0;
  }

  boolean isFull() {
    return rowCount >= MAX_ROW_COUNT;
  }

  /** Copies the first {@code count} rows and scores, and their bound. */
  void addRows(int viewIndex, ScoreBound bound, int[] newRows, short[] newScores, int count) {
    if (count == 0) {
      return;
    }
    if (runCount == runs.length) {
      runs = Arrays.copyOf(runs, runCount + 1);
      runs[runCount] = new Run();
    }
    rows = IntArrays.grow(rows, rowCount + count);
    scores = ShortArrays.grow(scores, rowCount + count);
    System.arraycopy(newRows, 0, rows, rowCount, count);
    System.arraycopy(newScores, 0, scores, rowCount, count);
    rowCount += count;
    Run run = runs[runCount++];
    run.bound.copyFrom(bound);
    run.viewIndex = viewIndex;
    run.end = rowCount;
  }

  /** Re-ranks every row that may still be within the radius, and removes all rows. */
  void rerankRows(QueryScan scan, List<RowView> views, Reranker reranker) {
    int start = 0;
    int count = 0;
    for (int index = 0; index < runCount; index++) {
      Run run = runs[index];
      count = moveToFront(start, run.end, run.bound.getThreshold(scan.getSquaredRadius()), count);
      start = run.end;
      // Short runs of one view wait for memory together.
      if (count >= Shortlist.BATCH_SIZE
          || index + 1 == runCount
          || runs[index + 1].viewIndex != run.viewIndex) {
        reranker.rerankRows(scan, views.get(run.viewIndex).source(), run.viewIndex, rows, count);
        count = 0;
      }
    }
    clear();
  }

  private int moveToFront(int from, int to, int threshold, int frontCount) {
    int count = frontCount;
    for (int index = from; index < to; index++) {
      rows[count] = rows[index];
      count += (scores[index] - threshold - 1) >>> 31;
    }
    return count;
  }
}
