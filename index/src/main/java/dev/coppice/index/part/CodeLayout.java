package dev.coppice.index.part;

import dev.coppice.index.kernel.HeapCodeKernel;
import dev.coppice.index.kernel.ShortCodeKernel;

/**
 * Assigns the features of a stage to the bit fields of 16-bit words. Word 0 holds a row's squared
 * norm and quantization error. Then come {@code wideWordCount} words of two fields (8 + 8 bits),
 * {@code mediumWordCount} of three (6 + 5 + 5) and {@code narrowWordCount} of four (4 bits each).
 * Fields are filled from the low bits; the last ones may stay empty.
 *
 * @param features the feature in each field, by descending variance
 */
public record CodeLayout(
    int[] features, int wideWordCount, int mediumWordCount, int narrowWordCount) {
  /** The width of the norm field, in the low bits of word 0. */
  public static final int NORM_BITS = 9;

  public static final int MAX_NORM_CODE = (1 << NORM_BITS) - 1;
  public static final int MAX_ERROR_CODE = (1 << (Short.SIZE - NORM_BITS)) - 1;

  public static final int SHORT_FIELD_COUNT = 3 * ShortCodeKernel.FEATURE_WORD_COUNT;

  private static final int[] WIDE_FIELD_BITS = {8, 8};
  private static final int[] MEDIUM_FIELD_BITS = {6, 5, 5};
  private static final int[] NARROW_FIELD_BITS = {4, 4, 4, 4};

  /** Returns the layout that {@link ShortCodeKernel} scores, for up to 12 features. */
  static CodeLayout createShort(int[] features) {
    return new CodeLayout(features, 0, ShortCodeKernel.FEATURE_WORD_COUNT, 0);
  }

  public boolean isShort() {
    return mediumWordCount == ShortCodeKernel.FEATURE_WORD_COUNT
        && wideWordCount + narrowWordCount == 0;
  }

  /** Returns {@code codes} of this layout, which must have no narrow words, for their kernel. */
  public HeapCodeKernel.Stage createHeapStage(short[] codes) {
    return new HeapCodeKernel.Stage(
        codes,
        wideWordCount,
        mediumWordCount,
        NORM_BITS,
        WIDE_FIELD_BITS[0],
        MEDIUM_FIELD_BITS[0],
        MEDIUM_FIELD_BITS[0] + MEDIUM_FIELD_BITS[1]);
  }

  /** Returns the number of words per row. */
  public int getWordCount() {
    return 1 + wideWordCount + mediumWordCount + narrowWordCount;
  }

  /** Returns the field widths of a word other than word 0. The caller must not modify them. */
  public int[] getFieldBits(int word) {
    if (word <= wideWordCount) {
      return WIDE_FIELD_BITS;
    }
    return word <= wideWordCount + mediumWordCount ? MEDIUM_FIELD_BITS : NARROW_FIELD_BITS;
  }
}
