package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.CheckedChunks.INT;
import static dev.coppice.index.kernel.CheckedChunks.LOW_WORD_MASK;
import static dev.coppice.index.kernel.CheckedChunks.WORD_SALTS;
import static dev.coppice.index.kernel.ScoreKernels.INTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vectors and keys of a mapped file, with one checksum of each row on the heap. It is the hash
 * of {@link CheckedChunks}, over the vector and then the key. Immutable.
 */
public final class CheckedRows {
  /** A key is an id, and 12 more bytes. */
  public static final int KEY_BYTES = 20;

  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);
  private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);

  /** An int32 at this offset lies in two cache lines. */
  private static final int LINE_END = 62;

  private static final int LINE_PAIR_BYTES = 128;

  /** The index of the first salt of a key. No vector is long enough to use it. */
  private static final int KEY_SALT_INDEX = 35_000;

  final MemorySegment vectors;
  private final MemorySegment keys;
  private final int vectorBytes;
  private final long[] checksums;

  /** Computes the checksums of rows that must be known to be intact. */
  public CheckedRows(MemorySegment vectors, MemorySegment keys, int dimension) {
    this.vectors = vectors;
    this.keys = keys;
    vectorBytes = dimension * Float.BYTES;
    checksums = new long[(int) (keys.byteSize() / KEY_BYTES)];
    for (int row = 0; row < checksums.length; row++) {
      checksums[row] =
          CheckedChunks.computeChecksum(vectors, (long) row * vectorBytes, dimension)
              + hashKey(row, keys.get(LONG, (long) row * KEY_BYTES));
    }
  }

  private long hashKey(int row, long id) {
    long offset = (long) row * KEY_BYTES;
    return hashPair(id, KEY_SALT_INDEX)
        + hashPair(keys.get(LONG, offset + Long.BYTES), KEY_SALT_INDEX + 2)
        + hashPair(keys.get(INT, offset + 2 * Long.BYTES) & LOW_WORD_MASK, KEY_SALT_INDEX + 4);
  }

  private static long hashPair(long pair, int saltIndex) {
    long low = (pair + WORD_SALTS[saltIndex]) & LOW_WORD_MASK;
    long high = ((pair >>> Integer.SIZE) + WORD_SALTS[saltIndex + 1]) & LOW_WORD_MASK;
    return low * high + (high << Integer.SIZE | low);
  }

  /**
   * Writes the float32 squared distances from {@code query} to {@code rows[from..to)}, and their
   * ids, to the start of {@code estimates} and {@code ids}. Those rows should fit in the L1 cache.
   *
   * @return whether the rows match their checksums
   */
  public boolean readRows(
      float[] query, int[] rows, int from, int to, float[] estimates, long[] ids) {
    // The sum is never negative. Using it keeps the compiler from removing the loads.
    long difference = loadRows(rows, from, to) >>> 63;
    return (difference | estimateDistances(query, rows, from, to, estimates, ids)) == 0;
  }

  /**
   * Reads the checksum, the key and the first four cache lines of each row, and returns a
   * meaningless sum. Java has no prefetch instruction, but so short a loop keeps many cache misses
   * in flight.
   */
  private long loadRows(int[] rows, int from, int to) {
    int lastWord = vectorBytes - Integer.BYTES;
    int sum =
        loadWords(
                vectors,
                vectorBytes,
                Math.min(LINE_END, lastWord),
                Math.min(LINE_END + LINE_PAIR_BYTES, lastWord),
                rows,
                from,
                to)
            + loadWords(keys, KEY_BYTES, 0, KEY_BYTES - Integer.BYTES, rows, from, to);
    for (int position = from; position < to; position++) {
      sum += (int) checksums[rows[position]];
    }
    return Integer.toUnsignedLong(sum);
  }

  /** One loop for all of a row would spill registers, and fewer rows would fit in the pipeline. */
  private static int loadWords(
      MemorySegment data,
      long rowBytes,
      long firstOffset,
      long secondOffset,
      int[] rows,
      int from,
      int to) {
    int sum = 0;
    for (int position = from; position < to; position++) {
      long offset = rows[position] * rowBytes;
      sum += data.get(INT, offset + firstOffset) + data.get(INT, offset + secondOffset);
    }
    return sum;
  }

  /** Returns 0 if all checksums match. */
  private long estimateDistances(
      float[] query, int[] rows, int from, int to, float[] estimates, long[] ids) {
    MemorySegment matrix = vectors;
    int vectorEnd = FLOATS.loopBound(query.length);
    long difference = 0;
    for (int position = from; (position ^ to) != 0; position++) {
      int row = rows[position];
      long offset = (long) row * vectorBytes;
      FloatVector squares = FloatVector.zero(FLOATS);
      LongVector hashes = LongVector.zero(LONGS);
      int index = 0;
      // Not a counted loop: C2 would split that in three, which costs more than it saves here.
      for (; (index ^ vectorEnd) != 0; index += FLOATS.length()) {
        IntVector words =
            IntVector.fromMemorySegment(
                INTS, matrix, offset + (long) index * Float.BYTES, LITTLE_ENDIAN);
        FloatVector gaps =
            words.reinterpretAsFloats().sub(FloatVector.fromArray(FLOATS, query, index));
        squares = gaps.mul(gaps).add(squares);
        LongVector pairs =
            words.add(IntVector.fromArray(INTS, WORD_SALTS, index)).reinterpretAsLongs();
        hashes =
            pairs.and(LOW_WORD_MASK).mul(pairs.lanewise(LSHR, Integer.SIZE)).add(pairs).add(hashes);
      }
      // C2 knows the class of a constant receiver. For a loop variable it needs a type profile.
      float estimate = FloatVector.zero(FLOATS).add(squares).reduceLanes(ADD);
      long hash = LongVector.zero(LONGS).add(hashes).reduceLanes(ADD);
      for (; index < query.length; index++) {
        int word = matrix.get(INT, offset + (long) index * Float.BYTES);
        float gap = Float.intBitsToFloat(word) - query[index];
        estimate += gap * gap;
        hash += CheckedChunks.hashLastWord(word, index);
      }
      long id = keys.get(LONG, (long) row * KEY_BYTES);
      estimates[position - from] = estimate;
      ids[position - from] = id;
      difference |= (hash + hashKey(row, id)) ^ checksums[row];
    }
    return difference;
  }
}
