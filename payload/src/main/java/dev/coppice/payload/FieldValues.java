package dev.coppice.payload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The values of one field in one payload. A {@link FieldReader} reuses the instance. */
public final class FieldValues {
  private final List<String> keywords = new ArrayList<>();
  private long[] keys = new long[4];
  private int keyCount;

  FieldValues() {}

  public boolean isEmpty() {
    return keyCount == 0 && keywords.isEmpty();
  }

  /** Returns the values of a keyword field. */
  public List<String> getKeywords() {
    return keywords;
  }

  /** Returns the number of {@link SortKey}s. A location has two: latitude, then longitude. */
  public int getKeyCount() {
    return keyCount;
  }

  public long getKey(int index) {
    return keys[index];
  }

  void addKey(long key) {
    if (keyCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * keyCount);
    }
    keys[keyCount++] = key;
  }

  void clear() {
    keyCount = 0;
    keywords.clear();
  }
}
