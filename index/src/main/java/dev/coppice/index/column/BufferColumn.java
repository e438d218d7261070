package dev.coppice.index.column;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.payload.FieldValues;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.IntFunction;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The values of one field in a write buffer. Each payload is parsed when a filter first needs it,
 * so writes pay nothing. Thread-safe.
 */
public final class BufferColumn {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  private final FieldReader reader;
  private final IntFunction<byte[]> readPayload;
  private final FieldValues values = new FieldValues();

  /** The index of the first entry of each parsed row, and the end of the last. */
  private final IntArrayList starts = IntArrayList.of(0);

  /** By row, in whole words; see {@link BufferCondition}. */
  private long[] summaries = LongArrays.EMPTY_ARRAY;

  /** A bit for each row that has an array, and so no summary. */
  private long[] arrayWords = LongArrays.EMPTY_ARRAY;

  public BufferColumn(Field field, IntFunction<byte[]> readPayload) {
    reader = new FieldReader(List.of(field));
    this.readPayload = readPayload;
  }

  /**
   * Clears the bits in {@code words[from..to)} of the rows that fail. All those rows must exist.
   */
  public synchronized void retainMatches(
      BufferCondition condition, long[] words, int from, int to) {
    for (int word = from; word < to; word++) {
      if (words[word] == 0) {
        continue;
      }
      parseRows((word + 1) * Long.SIZE - Long.numberOfLeadingZeros(words[word]));
      long bits = words[word] & (compareSummaries(condition, word * Long.SIZE) | arrayWords[word]);
      long matches = 0;
      for (; bits != 0; bits &= bits - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        matches |= matchesParsedRow(condition, row) ? 1L << row : 0;
      }
      words[word] = matches;
    }
  }

  public synchronized boolean matchesRow(BufferCondition condition, int row) {
    parseRows(row + 1);
    return matchesParsedRow(condition, row);
  }

  private boolean matchesParsedRow(BufferCondition condition, int row) {
    return condition.predicate().matches(values, starts.getInt(row), starts.getInt(row + 1));
  }

  private long compareSummaries(BufferCondition condition, int firstRow) {
    // After the shift, one signed comparison tests both ends.
    long shift = Long.MIN_VALUE - condition.minSummary();
    long limit = condition.maxSummary() + shift;
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += LONGS.length()) {
      LongVector shifted = LongVector.fromArray(LONGS, summaries, firstRow + index).add(shift);
      bits |= shifted.compare(VectorOperators.LE, limit).toLong() << index;
    }
    return bits;
  }

  private void parseRows(int endRow) {
    for (int row = starts.size() - 1; row < endRow; row++) {
      reader.read(readPayload.apply(row));
      FieldValues parsed = reader.getValues(0);
      summaries = LongArrays.grow(summaries, (row | (Long.SIZE - 1)) + 1);
      arrayWords = LongArrays.grow(arrayWords, row / Long.SIZE + 1);
      if (parsed.isArray()) {
        arrayWords[row / Long.SIZE] |= 1L << row;
      } else if (!parsed.isEmpty()) {
        summaries[row] =
            parsed.getKeyCount() > 0
                ? parsed.getKey(0)
                : parsed.getKeywords().getFirst().hashCode();
      }
      values.addAll(parsed);
      starts.add(values.getEntryCount());
    }
  }
}
