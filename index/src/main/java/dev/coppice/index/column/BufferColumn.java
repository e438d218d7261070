package dev.coppice.index.column;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.payload.FieldValues;
import dev.coppice.payload.ValuePredicate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The values of one field in a write buffer. Each payload is parsed when a filter first needs it,
 * so writes pay nothing. Thread-safe.
 */
public final class BufferColumn {
  private final FieldReader reader;
  private final IntFunction<byte[]> readPayload;
  private final FieldValues values = new FieldValues();

  /** The index of the first entry of each parsed row, and the end of the last. */
  private final IntArrayList starts = IntArrayList.of(0);

  public BufferColumn(Field field, IntFunction<byte[]> readPayload) {
    reader = new FieldReader(List.of(field));
    this.readPayload = readPayload;
  }

  /**
   * Clears the bits in {@code words[from..to)} of the rows that fail. All those rows must exist.
   */
  public synchronized void retainMatches(ValuePredicate test, long[] words, int from, int to) {
    for (int word = from; word < to; word++) {
      parseRows((word + 1) * Long.SIZE - Long.numberOfLeadingZeros(words[word]));
      int[] offsets = starts.elements();
      long matches = 0;
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        matches |= test.matches(values, offsets[row], offsets[row + 1]) ? 1L << row : 0;
      }
      words[word] = matches;
    }
  }

  public synchronized boolean matchesRow(ValuePredicate test, int row) {
    parseRows(row + 1);
    return test.matches(values, starts.getInt(row), starts.getInt(row + 1));
  }

  private void parseRows(int endRow) {
    for (int row = starts.size() - 1; row < endRow; row++) {
      reader.read(readPayload.apply(row));
      values.addAll(reader.getValues(0));
      starts.add(values.getEntryCount());
    }
  }
}
