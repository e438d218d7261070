package dev.coppice.index.filter;

import dev.coppice.index.column.Chunks;
import dev.coppice.index.column.WorkMeter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** The arrays that the matchers of one query share, and that the next query reuses. */
public final class FilterBuffers {
  private static final int MAX_RETAINED_COUNT = 4;

  final int[] highWords = new int[Chunks.SIZE];
  final int[] lowWords = new int[Chunks.SIZE];
  final int[] rows = new int[Chunks.SIZE];
  final short[] rowLeaves = new short[Chunks.SIZE];

  /** The words whose codes are loaded together. */
  final int[] batchWords = new int[16];

  /** Keeps the compiler from removing the loads of a prefetch. */
  int prefetchSum;

  WorkMeter meter = WorkMeter.createUnlimited();

  private final IntArrayList listedRows = new IntArrayList();

  /** A stack, whose first {@link #usedCount} bitmaps are in use. */
  private final List<long[]> temporaryBitmaps = new ArrayList<>();

  private int usedCount;
  private final List<long[]> queryBitmaps = new ArrayList<>();
  private int queryBitmapCount;

  /** Ends the use of all bitmaps, and charges further work to {@code newMeter}. */
  public void reset(WorkMeter newMeter) {
    meter = newMeter;
    usedCount = 0;
    queryBitmapCount = 0;
    while (temporaryBitmaps.size() > MAX_RETAINED_COUNT) {
      temporaryBitmaps.removeLast();
    }
    while (queryBitmaps.size() > MAX_RETAINED_COUNT) {
      queryBitmaps.removeLast();
    }
  }

  IntArrayList clearListedRows() {
    listedRows.clear();
    return listedRows;
  }

  /** Returns a bitmap with any contents, which is valid until {@link #popBitmap}. */
  long[] pushBitmap(int wordCount) {
    return getBitmap(temporaryBitmaps, usedCount++, wordCount);
  }

  void popBitmap() {
    usedCount--;
  }

  /** Returns a bitmap with any contents, which is valid until {@link #reset}. */
  long[] acquireBitmap(int wordCount) {
    return getBitmap(queryBitmaps, queryBitmapCount++, wordCount);
  }

  private static long[] getBitmap(List<long[]> bitmaps, int index, int wordCount) {
    if (index == bitmaps.size()) {
      bitmaps.add(LongArrays.EMPTY_ARRAY);
    }
    if (bitmaps.get(index).length < wordCount) {
      bitmaps.set(index, new long[wordCount]);
    }
    return bitmaps.get(index);
  }
}
