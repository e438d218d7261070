package dev.coppice.payload;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of strings in two arrays. As objects of their own, the 100,000 keywords of one
 * filter would lengthen a pause of the collector by tens of milliseconds.
 */
final class PackedStrings extends AbstractList<String> implements RandomAccess {
  /** A shorter list is faster as it is. */
  private static final int MIN_PACKED_COUNT = 1024;

  private final String text;

  /** The offset of each string in {@link #text}, and the end of the last. */
  private final int[] offsets;

  private PackedStrings(List<?> strings) {
    offsets = new int[strings.size() + 1];
    var builder = new StringBuilder();
    for (int index = 0; index < strings.size(); index++) {
      offsets[index + 1] = builder.append((String) strings.get(index)).length();
    }
    text = builder.toString();
  }

  /** Returns an equal list, which is packed if {@code values} are many strings. */
  @SuppressWarnings("unchecked") // All elements are strings.
  static <T extends @Nullable Object> List<T> packIfLarge(List<T> values) {
    boolean isPacked =
        values.size() >= MIN_PACKED_COUNT && values.stream().allMatch(String.class::isInstance);
    return isPacked ? (List<T>) new PackedStrings(values) : values;
  }

  /** Returns about the heap that {@code strings} take. */
  static long estimateBytes(List<String> strings) {
    return strings instanceof PackedStrings packed
        ? 2L * packed.text.length() + (long) Integer.BYTES * packed.offsets.length
        : strings.stream().mapToLong(string -> 48L + string.length()).sum();
  }

  @Override
  public String get(int index) {
    return text.substring(offsets[index], offsets[index + 1]);
  }

  @Override
  public int size() {
    return offsets.length - 1;
  }
}
