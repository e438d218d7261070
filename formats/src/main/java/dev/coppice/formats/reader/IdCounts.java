package dev.coppice.formats.reader;

import dev.coppice.formats.input.SpoolFile;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * How the ids of a file repeat.
 *
 * @param repeatedId any id that several rows have
 * @param areRowIndexes whether each id is the index of its row
 */
record IdCounts(long distinctCount, OptionalLong repeatedId, boolean areRowIndexes) {
  /** A run takes 8 MiB of heap, and 3 billion ids make 2,862 of them. */
  private static final int RUN_LENGTH = 1 << 20;

  /**
   * Counts exactly. Ids that do not ascend are sorted in a temporary file, with 8 bytes per row.
   */
  static IdCounts countIds(LongUnaryOperator ids, long rowCount) throws IOException {
    return countIds(ids, rowCount, RUN_LENGTH);
  }

  static IdCounts countIds(LongUnaryOperator ids, long rowCount, int runLength) throws IOException {
    if (LongStream.range(1, rowCount)
        .allMatch(
            row -> Long.compareUnsigned(ids.applyAsLong(row - 1), ids.applyAsLong(row)) < 0)) {
      return new IdCounts(
          rowCount,
          OptionalLong.empty(),
          rowCount == 0 || ids.applyAsLong(rowCount - 1) == rowCount - 1);
    }
    try (var runs = new SpoolFile()) {
      for (long firstRow = 0; firstRow < rowCount; firstRow += runLength) {
        long[] run =
            LongStream.range(firstRow, Math.min(rowCount, firstRow + runLength)).map(ids).toArray();
        Arrays.parallelSort(run);
        for (long id : run) {
          runs.appendLong(id);
        }
      }
      return mergeRuns(runs.mapLongs(), rowCount, runLength);
    }
  }

  private static IdCounts mergeRuns(LongUnaryOperator runs, long rowCount, int runLength) {
    var positions = new long[Math.toIntExact(Math.ceilDiv(rowCount, runLength))];
    var nextIds = new long[positions.length];
    var queue =
        new IntHeapPriorityQueue((first, second) -> Long.compare(nextIds[first], nextIds[second]));
    for (int run = 0; run < positions.length; run++) {
      positions[run] = (long) run * runLength;
      nextIds[run] = runs.applyAsLong(positions[run]);
      queue.enqueue(run);
    }
    long distinctCount = 0;
    long previousId = 0;
    OptionalLong repeatedId = OptionalLong.empty();
    while (!queue.isEmpty()) {
      int run = queue.firstInt();
      if (distinctCount == 0 || nextIds[run] != previousId) {
        distinctCount++;
        previousId = nextIds[run];
      } else if (repeatedId.isEmpty()) {
        repeatedId = OptionalLong.of(previousId);
      }
      long position = ++positions[run];
      if (position == rowCount || position % runLength == 0) {
        queue.dequeueInt();
      } else {
        nextIds[run] = runs.applyAsLong(position);
        queue.changed();
      }
    }
    return new IdCounts(distinctCount, repeatedId, false);
  }
}
