package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.INTS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.SplittableRandom;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A range of a mapped file in chunks of equal size, with a checksum of each on the heap.
 *
 * <p>Each little-endian 32-bit word is added to the salt of its index in the chunk. The checksum is
 * the sum, modulo 2^64, of each pair of such words and of the product of its halves. The products
 * are the NH hash, under which a change of a chunk passes for at most one in 2^32 choices of the
 * salts. Adding the pair itself detects every change within one word. Each chunk is compared on its
 * own, so damage to one cannot cancel damage to another.
 *
 * <p>Instances are immutable. The kernels read the fields directly.
 */
public final class CheckedChunks {
  static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
  static final long LOW_WORD_MASK = 0xFFFF_FFFFL;
  private static final int VECTOR_BYTES = INTS.vectorByteSize();
  private static final int CACHE_LINE_BYTES = 64;

  /** The loaded lines of so many chunks stay in the L1 cache until they are hashed. */
  private static final int LOADED_CHUNK_COUNT = 48;

  /**
   * By index in a chunk. The largest chunk is a block of 8-bit codes of 4,096 dimensions. With the
   * seed 0, some salts would be twice others, and flips of adjacent bits in their words cancel.
   */
  static final int[] WORD_SALTS =
      new SplittableRandom(0x243F_6A88_85A3_08D3L).ints(36_000).toArray();

  final MemorySegment data;
  final int chunkBytes;
  final long[] checksums;

  /**
   * Computes the checksums of {@code data}, which must be known to be intact.
   *
   * @param chunkBytes a multiple of 4
   */
  public CheckedChunks(MemorySegment data, int chunkBytes) {
    this.data = data;
    this.chunkBytes = chunkBytes;
    checksums = new long[chunkBytes == 0 ? 0 : (int) (data.byteSize() / chunkBytes)];
    for (int chunk = 0; chunk < checksums.length; chunk++) {
      checksums[chunk] = computeChecksum(chunk);
    }
  }

  /** Returns whether a chunk still matches its checksum. */
  public boolean isIntact(int chunk) {
    return computeChecksum(chunk) == checksums[chunk];
  }

  /**
   * Copies the words of a chunk to {@code target}, and returns whether they match its checksum. The
   * size of the chunks must be a multiple of 256.
   */
  public boolean copyChunk(int chunk, int[] target) {
    long checksum = checksums[chunk];
    long offset = (long) chunk * chunkBytes;
    LongVector sums = LongVector.zero(LONGS);
    long step = 0;
    do {
      IntVector words = IntVector.fromMemorySegment(INTS, data, offset + step, LITTLE_ENDIAN);
      words.intoArray(target, (int) (step >>> 2));
      LongVector pairs =
          words.add(IntVector.fromArray(INTS, WORD_SALTS, (int) (step >>> 2))).reinterpretAsLongs();
      sums = pairs.and(LOW_WORD_MASK).mul(pairs.lanewise(LSHR, Integer.SIZE)).add(pairs).add(sums);
      step += VECTOR_BYTES;
    } while ((step ^ chunkBytes) != 0);
    return sums.reduceLanes(ADD) == checksum;
  }

  /** Returns a copy of all data, which must be known to be intact. */
  public short[] copyShorts() {
    return data.toArray(ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN));
  }

  /** Reads the checksum of a chunk, so that a later test finds it cached. */
  public int prefetchChecksum(int chunk) {
    return (int) checksums[chunk];
  }

  /** Returns whether {@code chunks[from..to)} match their checksums, and leaves them cached. */
  public boolean areIntact(int[] chunks, int from, int to) {
    long difference = 0;
    for (int start = from; start < to; start += LOADED_CHUNK_COUNT) {
      int end = Math.min(to, start + LOADED_CHUNK_COUNT);
      // The sum is never negative. Using it keeps the compiler from removing the loads.
      difference |= loadChunks(chunks, start, end) >>> 63;
      difference |= computeChecksumDifference(chunks, start, end);
    }
    return difference == 0;
  }

  /**
   * Reads the checksum and the first five cache lines of each chunk, and returns a meaningless sum.
   * Java has no prefetch instruction, but so short a loop keeps many cache misses in flight.
   */
  private long loadChunks(int[] chunks, int from, int to) {
    MemorySegment bytes = data;
    long stride = Math.min(CACHE_LINE_BYTES, (chunkBytes - 1) / 4);
    long sum = 0;
    for (int position = from; position < to; position++) {
      long offset = (long) chunks[position] * chunkBytes;
      int value =
          (int) checksums[chunks[position]]
              + bytes.get(JAVA_BYTE, offset)
              + bytes.get(JAVA_BYTE, offset + stride)
              + bytes.get(JAVA_BYTE, offset + 2 * stride)
              + bytes.get(JAVA_BYTE, offset + 3 * stride)
              + bytes.get(JAVA_BYTE, offset + 4 * stride);
      sum += Integer.toUnsignedLong(value);
    }
    return sum;
  }

  /** Returns 0 if all checksums match. Two chunks at a time share the loop and the salts. */
  private long computeChecksumDifference(int[] chunks, int from, int to) {
    long difference = 0;
    if (chunkBytes % VECTOR_BYTES != 0) {
      for (int position = from; position < to; position++) {
        difference |= computeChecksum(chunks[position]) ^ checksums[chunks[position]];
      }
      return difference;
    }
    MemorySegment bytes = data;
    int size = chunkBytes;
    for (int position = from; position < to; position += 2) {
      int first = chunks[position];
      int second = chunks[Math.min(position + 1, to - 1)];
      long firstOffset = (long) first * size;
      long secondOffset = (long) second * size;
      LongVector firstSums = LongVector.zero(LONGS);
      LongVector secondSums = firstSums;
      long step = 0;
      // Not a counted loop: C2 would split that in three, which costs more than it saves here.
      do {
        IntVector salts = IntVector.fromArray(INTS, WORD_SALTS, (int) (step >>> 2));
        LongVector pairs =
            IntVector.fromMemorySegment(INTS, bytes, firstOffset + step, LITTLE_ENDIAN)
                .add(salts)
                .reinterpretAsLongs();
        firstSums =
            pairs
                .and(LOW_WORD_MASK)
                .mul(pairs.lanewise(LSHR, Integer.SIZE))
                .add(pairs)
                .add(firstSums);
        pairs =
            IntVector.fromMemorySegment(INTS, bytes, secondOffset + step, LITTLE_ENDIAN)
                .add(salts)
                .reinterpretAsLongs();
        secondSums =
            pairs
                .and(LOW_WORD_MASK)
                .mul(pairs.lanewise(LSHR, Integer.SIZE))
                .add(pairs)
                .add(secondSums);
        step += VECTOR_BYTES;
      } while ((step ^ size) != 0);
      difference |= firstSums.reduceLanes(ADD) ^ checksums[first];
      difference |= secondSums.reduceLanes(ADD) ^ checksums[second];
    }
    return difference;
  }

  private long computeChecksum(int chunk) {
    return computeChecksum(data, (long) chunk * chunkBytes, chunkBytes / Integer.BYTES);
  }

  static long computeChecksum(MemorySegment data, long offset, int wordCount) {
    LongVector sums = LongVector.zero(LONGS);
    int index = 0;
    for (; index <= wordCount - INTS.length(); index += INTS.length()) {
      LongVector pairs =
          IntVector.fromMemorySegment(
                  INTS, data, offset + (long) index * Integer.BYTES, LITTLE_ENDIAN)
              .add(IntVector.fromArray(INTS, WORD_SALTS, index))
              .reinterpretAsLongs();
      sums = pairs.and(LOW_WORD_MASK).mul(pairs.lanewise(LSHR, Integer.SIZE)).add(pairs).add(sums);
    }
    long sum = sums.reduceLanes(ADD);
    for (; index < wordCount; index++) {
      sum += hashLastWord(data.get(INT, offset + (long) index * Integer.BYTES), index);
    }
    return sum;
  }

  /** Hashes a word that follows the last whole vector. It is paired with zero. */
  static long hashLastWord(int word, int index) {
    return Integer.toUnsignedLong(word) * (Integer.toUnsignedLong(WORD_SALTS[index]) + 1);
  }
}
