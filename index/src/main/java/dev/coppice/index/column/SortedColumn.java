package dev.coppice.index.column;

import static dev.coppice.index.column.ColumnLayout.joinWords;

import java.util.OptionalLong;

/** A column whose entries ascend by key, so that a range of keys is a range of positions. */
public final class SortedColumn extends Column {
  /** A keyword in the form in which columns find it. */
  public record Keyword(int hash, int[] text) {
    public static Keyword encode(String keyword) {
      return new Keyword(ColumnLayout.hashText(keyword), ColumnLayout.encodeText(keyword));
    }
  }

  // By leaf.
  private final long[] minKeys;
  private final long[] maxKeys;

  SortedColumn(Chunks chunks, ColumnLayout layout) {
    super(chunks, layout);
    int[] high = new int[Chunks.SIZE];
    int[] low = new int[Chunks.SIZE];
    minKeys = new long[layout.getLeafCount()];
    maxKeys = new long[minKeys.length];
    for (int leaf = 0; leaf < minKeys.length; leaf++) {
      readKeys(leaf, high, low);
      minKeys[leaf] = joinWords(high[0], low[0]);
      maxKeys[leaf] = joinWords(high[Chunks.SIZE - 1], low[Chunks.SIZE - 1]);
    }
  }

  /** Returns the position of the entry of each row from {@code 64 * word}, or a negative code. */
  public int[] readCodes(int word, int[] target) {
    return chunks.read(layout.getCodeChunk(word), target);
  }

  /**
   * Returns the position of the first entry whose key is at least {@code minKey} in the high word,
   * and that of the first one above {@code maxKey} in the low word.
   */
  public long findPositions(long minKey, long maxKey, int[] highWords, int[] lowWords) {
    int startLeaf = findLeaf(minKey);
    int start = Math.min(getEntryCount(), startLeaf * Chunks.SIZE);
    boolean isRead = startLeaf < minKeys.length && minKeys[startLeaf] < minKey;
    if (isRead) {
      readKeys(startLeaf, highWords, lowWords);
      start += findIndex(minKey, highWords, lowWords);
    }
    int endLeaf = maxKey == Long.MAX_VALUE ? maxKeys.length : findLeaf(maxKey + 1);
    int end = Math.min(getEntryCount(), endLeaf * Chunks.SIZE);
    if (endLeaf < minKeys.length && minKeys[endLeaf] <= maxKey) {
      if (!isRead || endLeaf != startLeaf) {
        readKeys(endLeaf, highWords, lowWords);
      }
      end += findIndex(maxKey + 1, highWords, lowWords);
    }
    return joinWords(start, end);
  }

  /** Returns the key of the entries with {@code keyword}, if there are any. */
  public OptionalLong findKey(Keyword keyword, int[] highWords, int[] lowWords) {
    // Each round tries the next text with this hash. Offsets are below 2^31, so no sum overflows.
    for (long key = joinWords(keyword.hash(), 0); ; key++) {
      int leaf = findLeaf(key);
      if (leaf == maxKeys.length) {
        return OptionalLong.empty();
      }
      if (minKeys[leaf] >= key) {
        key = minKeys[leaf];
      } else {
        readKeys(leaf, highWords, lowWords);
        int index = findIndex(key, highWords, lowWords);
        key = joinWords(highWords[index], lowWords[index]);
      }
      if (key >> Integer.SIZE != keyword.hash()) {
        return OptionalLong.empty();
      }
      if (hasText((int) key, keyword.text(), lowWords)) {
        return OptionalLong.of(key);
      }
    }
  }

  /** Returns the first leaf that has a key of at least {@code key}, or the number of leaves. */
  private int findLeaf(long key) {
    int low = 0;
    for (int high = maxKeys.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (maxKeys[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the index of the first key of at least {@code key} in a leaf that has one. */
  private static int findIndex(long key, int[] highWords, int[] lowWords) {
    int index = 0;
    for (int step = Chunks.SIZE / 2; step > 0; step /= 2) {
      index += joinWords(highWords[index + step - 1], lowWords[index + step - 1]) < key ? step : 0;
    }
    return index;
  }

  /** The first word is the length, so the comparison never passes the end of the stored text. */
  private boolean hasText(int offset, int[] text, int[] buffer) {
    for (int index = 0; index < text.length; index++) {
      int position = offset + index;
      if (index == 0 || position % Chunks.SIZE == 0) {
        chunks.read(layout.getTextChunk() + position / Chunks.SIZE, buffer);
      }
      if (buffer[position % Chunks.SIZE] != text[index]) {
        return false;
      }
    }
    return true;
  }
}
