package dev.coppice.index.segment;

import java.util.Arrays;

/**
 * A set of deleted rows. Copies share pages until they are written, so a snapshot after each
 * deletion costs one page, not the whole bitmap.
 */
public final class DeletionBitmap {
  private static final int PAGE_WORD_COUNT = 64;
  private static final int PAGE_SHIFT = 12;
  private static final long[] EMPTY_PAGE = new long[PAGE_WORD_COUNT];
  private static final long[][] NO_PAGES = new long[0][];
  private static final boolean[] NO_FLAGS = new boolean[0];

  private long[][] pages = NO_PAGES;

  /** Which pages no copy refers to. Empty while the page table itself may be shared. */
  private boolean[] isPageOwned = NO_FLAGS;

  private int count;

  /** Returns the bitmap whose row {@code i} is bit {@code i % 64} of {@code words[i / 64]}. */
  public static DeletionBitmap fromWords(long[] words) {
    var bitmap = new DeletionBitmap();
    for (int index = 0; index < words.length; index++) {
      bitmap.addWord(index, words[index]);
    }
    return bitmap;
  }

  /** Returns the inverse of {@link #fromWords}, without trailing zero words. */
  public long[] toWords() {
    int wordCount = pages.length * PAGE_WORD_COUNT;
    while (wordCount > 0 && getWord(wordCount - 1) == 0) {
      wordCount--;
    }
    long[] words = new long[wordCount];
    Arrays.setAll(words, this::getWord);
    return words;
  }

  /** Returns an independent copy in constant time. */
  public DeletionBitmap copy() {
    var copy = new DeletionBitmap();
    copy.pages = pages;
    copy.count = count;
    isPageOwned = NO_FLAGS;
    return copy;
  }

  /** Returns the number of deleted rows. */
  public int getCount() {
    return count;
  }

  /** Returns whether a row is deleted. */
  public boolean contains(int row) {
    return getBit(row) != 0;
  }

  /** Returns 1 if a row is deleted and otherwise 0, for loops without branches. */
  public int getBit(int row) {
    return (int) (getWord(row >>> 6) >>> row) & 1;
  }

  /** Returns the bits of rows {@code 64 * index} and up. */
  public long getWord(int index) {
    int page = index >>> (PAGE_SHIFT - 6);
    return page < pages.length ? pages[page][index & (PAGE_WORD_COUNT - 1)] : 0;
  }

  /** Marks a row deleted. */
  public void add(int row) {
    addWord(row >>> 6, 1L << row);
  }

  /** Marks the rows of the set bits of one word deleted. */
  public void addWord(int index, long bits) {
    long added = bits & ~getWord(index);
    if (added == 0) {
      return;
    }
    int page = index >>> (PAGE_SHIFT - 6);
    if (page >= isPageOwned.length) {
      int oldPageCount = pages.length;
      pages = Arrays.copyOf(pages, Math.max(oldPageCount, page + 1));
      Arrays.fill(pages, oldPageCount, pages.length, EMPTY_PAGE);
      isPageOwned = Arrays.copyOf(isPageOwned, pages.length);
    }
    if (!isPageOwned[page]) {
      pages[page] = pages[page].clone();
      isPageOwned[page] = true;
    }
    pages[page][index & (PAGE_WORD_COUNT - 1)] |= added;
    count += Long.bitCount(added);
  }
}
