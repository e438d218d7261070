package dev.coppice.index.column;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.payload.FieldValues;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The values of one field in a write buffer. Each payload is parsed when a filter first needs it,
 * so writes pay nothing. Thread-safe without a lock, which a thread of low priority could hold
 * while an event loop waits.
 */
public final class BufferColumn {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int BLOCK_BYTES = 1024;
  private static final int WORD_NANOS = 30;
  private static final int ENTRY_NANOS = 10;

  /**
   * The first {@code rowCount} of the 64 rows of one word. Immutable.
   *
   * @param summaries by row; see {@link BufferCondition}
   * @param arrayRows a bit for each row that has an array, and so no summary
   * @param omittedRows a bit for each row whose values had no memory
   * @param starts the index in {@code values} of the first entry of each row, and the end
   */
  private record Block(
      int rowCount,
      long[] summaries,
      long arrayRows,
      long omittedRows,
      int[] starts,
      FieldValues values) {
    static final Block EMPTY =
        new Block(0, new long[Long.SIZE], 0, 0, new int[Long.SIZE + 1], new FieldValues());
  }

  private final Field field;
  private final IntFunction<byte[]> readPayload;
  private final LongPredicate tryAcquireBytes;

  /** By word. Threads that race for a block build equal ones, so a lost update only costs time. */
  private volatile @Nullable Block[] blocks = new Block[0];

  /** Values for which {@code tryAcquireBytes} grants no heap are parsed for each test. */
  public BufferColumn(Field field, IntFunction<byte[]> readPayload, LongPredicate tryAcquireBytes) {
    this.field = field;
    this.readPayload = readPayload;
    this.tryAcquireBytes = tryAcquireBytes;
  }

  /** Returns those {@code candidates} from row {@code 64 * word} that match. They must exist. */
  public long findMatches(BufferCondition condition, int word, long candidates, WorkMeter meter) {
    if (candidates == 0) {
      return 0;
    }
    Block block = getBlock(word, Long.SIZE - Long.numberOfLeadingZeros(candidates), meter);
    long omittedRows = block == null ? candidates : candidates & block.omittedRows;
    long matches =
        block == null ? 0 : testStoredRows(condition, block, candidates & ~omittedRows, meter);
    return omittedRows == 0 ? matches : matches | testPayloads(condition, word, omittedRows, meter);
  }

  private static long testStoredRows(
      BufferCondition condition, Block block, long candidates, WorkMeter meter) {
    long matches = 0;
    long entryCount = 0;
    long bits = candidates & (compareSummaries(condition, block.summaries) | block.arrayRows);
    for (; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      int start = block.starts[index];
      int end = block.starts[index + 1];
      matches |= condition.predicate().matches(block.values, start, end) ? 1L << index : 0;
      entryCount += end - start;
    }
    meter.charge(WORD_NANOS + ENTRY_NANOS * entryCount);
    return matches;
  }

  private long testPayloads(BufferCondition condition, int word, long candidates, WorkMeter meter) {
    var reader = new FieldReader(List.of(field));
    long matches = 0;
    for (long bits = candidates; bits != 0; bits &= bits - 1) {
      int index = Long.numberOfTrailingZeros(bits);
      FieldValues values = parseRow(reader, word * Long.SIZE + index, meter);
      matches |= condition.predicate().matches(values, 0, values.getEntryCount()) ? 1L << index : 0;
    }
    return matches;
  }

  private static long compareSummaries(BufferCondition condition, long[] summaries) {
    // After the shift, one signed comparison tests both ends.
    long shift = Long.MIN_VALUE - condition.minSummary();
    long limit = condition.maxSummary() + shift;
    long bits = 0;
    for (int index = 0; index < Long.SIZE; index += LONGS.length()) {
      LongVector shifted = LongVector.fromArray(LONGS, summaries, index).add(shift);
      bits |= shifted.compare(VectorOperators.LE, limit).toLong() << index;
    }
    return bits;
  }

  /** Returns a block of at least {@code rowCount} rows, or null if there is no memory for one. */
  private @Nullable Block getBlock(int word, int rowCount, WorkMeter meter) {
    @Nullable Block[] known = blocks;
    Block block = word < known.length ? known[word] : null;
    if (block != null && block.rowCount >= rowCount) {
      return block;
    }
    if (block == null && !tryAcquireBytes.test(BLOCK_BYTES)) {
      return null;
    }
    known = word < known.length ? known : Arrays.copyOf(known, 2 * word + 1);
    Block old = block == null ? Block.EMPTY : block;
    // Stored first, so that an interruption does not lead to a second charge.
    known[word] = old;
    blocks = known;
    Block extended = extendBlock(old, word, rowCount, meter);
    known[word] = extended;
    return extended;
  }

  private Block extendBlock(Block old, int word, int rowCount, WorkMeter meter) {
    long payloadBytes = 0;
    for (int index = old.rowCount; index < rowCount; index++) {
      payloadBytes += readPayload.apply(word * Long.SIZE + index).length;
    }
    meter.chargeParsing(rowCount - old.rowCount, payloadBytes);
    var reader = new FieldReader(List.of(field));
    long[] summaries = old.summaries.clone();
    int[] starts = old.starts.clone();
    long arrayRows = old.arrayRows;
    long omittedRows = old.omittedRows;
    var values = new FieldValues();
    values.addAll(old.values);
    for (int index = old.rowCount; index < rowCount; index++) {
      reader.read(readPayload.apply(word * Long.SIZE + index));
      FieldValues parsed = reader.getValues(0);
      if (!tryAcquireBytes.test(parsed.estimateBytes())) {
        omittedRows |= 1L << index;
      } else {
        values.addAll(parsed);
        if (parsed.isArray()) {
          arrayRows |= 1L << index;
        } else if (!parsed.isEmpty()) {
          summaries[index] =
              parsed.getKeyCount() > 0
                  ? parsed.getKey(0)
                  : parsed.getKeywords().getFirst().hashCode();
        }
      }
      starts[index + 1] = values.getEntryCount();
    }
    return new Block(rowCount, summaries, arrayRows, omittedRows, starts, values);
  }

  private FieldValues parseRow(FieldReader reader, int row, WorkMeter meter) {
    byte[] payload = readPayload.apply(row);
    meter.chargeParsing(1, payload.length);
    reader.read(payload);
    return reader.getValues(0);
  }
}
