package dev.coppice.index.segment;

/**
 * The rows of a source that belong to a store at one moment: those below {@code rowCount} that are
 * not in {@code deletions}. Nothing modifies the bitmap of a view.
 */
public record RowView(RowSource source, int rowCount, DeletionBitmap deletions) {
  /** Returns the number of rows that are not deleted. */
  public int getLiveRowCount() {
    return rowCount - deletions.getCount();
  }

  /** Returns the number of 64-bit words that cover the rows. */
  public int getWordCount() {
    return Math.ceilDiv(rowCount, Long.SIZE);
  }

  /** Returns one bit for each live row from {@code 64 * index}. */
  public long getLiveWord(int index) {
    return ~deletions.getWord(index) & getRowBits(index);
  }

  /** Returns one bit for each row from {@code 64 * index}, deleted or not. */
  public long getRowBits(int index) {
    int remaining = rowCount - index * Long.SIZE;
    return remaining >= Long.SIZE ? -1 : (1L << remaining) - 1;
  }

  /** Returns the first live row at or after {@code start}, or {@code rowCount}. */
  public int findLiveRow(int start) {
    int row = start;
    while (row < rowCount) {
      long liveBits = ~deletions.getWord(row / Long.SIZE) >>> row;
      if (liveBits != 0) {
        return Math.min(rowCount, row + Long.numberOfTrailingZeros(liveBits));
      }
      row = (row / Long.SIZE + 1) * Long.SIZE;
    }
    return rowCount;
  }
}
