package dev.coppice.payload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A list of values of one field. Its <em>entries</em> are keywords or {@link SortKey}s. A location
 * takes two: latitude, then longitude.
 */
public final class FieldValues {
  private final List<String> keywords = new ArrayList<>();
  private long[] keys = new long[4];
  private int keyCount;
  private boolean isArray;
  private boolean isSorted;

  public boolean isEmpty() {
    return getEntryCount() == 0;
  }

  /** Returns whether the payload had an array in this field, of any length. */
  public boolean isArray() {
    return isArray;
  }

  void markArray() {
    isArray = true;
  }

  public int getEntryCount() {
    return keyCount + keywords.size();
  }

  /** Returns the entries of a keyword field. */
  public List<String> getKeywords() {
    return keywords;
  }

  /** Returns the number of entries, unless they are keywords. */
  public int getKeyCount() {
    return keyCount;
  }

  public long getKey(int index) {
    return keys[index];
  }

  /** Returns a float or a coordinate. */
  public double getDouble(int index) {
    return SortKey.toDouble(keys[index]);
  }

  /** Returns about the heap that {@link #addAll} of these values takes. */
  public long estimateBytes() {
    long byteCount = 2L * Long.BYTES * keyCount;
    for (String keyword : keywords) {
      byteCount += 56 + keyword.length();
    }
    return byteCount;
  }

  public void addAll(FieldValues other) {
    keywords.addAll(other.keywords);
    for (int index = 0; index < other.keyCount; index++) {
      addKey(other.keys[index]);
    }
  }

  void addKey(long key) {
    if (keyCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * keyCount);
    }
    keys[keyCount++] = key;
  }

  /** Makes conditions search the entries instead of testing each. They must not be locations. */
  void sortEntries() {
    Arrays.sort(keys, 0, keyCount);
    keywords.sort(null);
    isSorted = true;
  }

  boolean isSorted() {
    return isSorted;
  }

  /** Returns whether the {@linkplain #sortEntries sorted} keys have one in the closed range. */
  boolean hasKeyInRange(long minKey, long maxKey) {
    int position = Arrays.binarySearch(keys, 0, keyCount, minKey);
    int index = position < 0 ? -position - 1 : position;
    return index < keyCount && keys[index] <= maxKey;
  }

  void clear() {
    isSorted = false;
    isArray = false;
    keyCount = 0;
    keywords.clear();
  }
}
