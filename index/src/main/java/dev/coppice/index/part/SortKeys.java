package dev.coppice.index.part;

/** Packs a float and a non-negative payload into a long that sorts by the float. */
public final class SortKeys {
  private SortKeys() {}

  static long createKey(float value, int payload) {
    int bits = Float.floatToIntBits(value);
    return (long) (bits ^ ((bits >> 31) >>> 1)) << 32 | payload;
  }

  static int getPayload(long key) {
    return (int) key;
  }

  /**
   * Reorders the distinct {@code keys[from..to)} so that the smallest values precede {@code split}.
   */
  public static void partitionAt(long[] keys, int from, int to, int split) {
    int low = from;
    int high = to;
    while (low < split && split < high) {
      // A scrambled pivot index keeps sorted and periodic input from taking quadratic time.
      int pivotIndex =
          low + (int) Math.unsignedMultiplyHigh(keys[low] * 0x9E3779B97F4A7C15L, high - low);
      long pivot = keys[pivotIndex];
      keys[pivotIndex] = keys[high - 1];
      int boundary = low;
      for (int index = low; index < high - 1; index++) {
        long key = keys[index];
        keys[index] = keys[boundary];
        keys[boundary] = key;
        boundary += (int) (((key >> 1) - (pivot >> 1)) >>> 63);
      }
      keys[high - 1] = keys[boundary];
      keys[boundary] = pivot;
      if (boundary < split) {
        low = boundary + 1;
      } else {
        high = boundary;
      }
    }
  }
}
