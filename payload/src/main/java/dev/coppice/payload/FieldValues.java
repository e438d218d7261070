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

  void clear() {
    isArray = false;
    keyCount = 0;
    keywords.clear();
  }
}
