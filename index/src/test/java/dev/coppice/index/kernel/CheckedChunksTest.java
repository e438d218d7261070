package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.TERM_STRIDE;
import static dev.coppice.index.kernel.ScoreKernels.WORD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks that each kernel detects every flipped bit, pair of flipped bits and exchange of ranges in
 * the chunks that it reads.
 */
class CheckedChunksTest {
  private static final int[] CHUNKS = {0, 1};

  private final int[] terms = new int[3 * TERM_STRIDE];

  @Test
  void shortCodeCheckDetectsDamage() {
    assertDetectsDamage(5 * WORD_BYTES, codes -> codes.areIntact(CHUNKS, 0, 2));
  }

  /** The sizes are those of a line of the id index, and of vectors with and without a remainder. */
  @ParameterizedTest
  @CsvSource({"64, 0", "64, 255", "12, 0", "76, 0", "76, 129"})
  void noTwoFlippedBitsCancel(int chunkBytes, int fillValue) {
    byte[] bytes = new byte[chunkBytes];
    Arrays.fill(bytes, (byte) fillValue);
    var chunks = new CheckedChunks(MemorySegment.ofArray(bytes), chunkBytes);
    assertDetectsBitPairs(bytes, 1, () -> chunks.isIntact(0));
  }

  @Test
  void generalKernelsDetectDamageInRepeatedBlock() {
    terms[2 * TERM_STRIDE - 1] = ScoreKernels.LAST_WORD_FLAG;
    for (int[] blocks : new int[][] {CHUNKS, {1, 1, 1, 0}}) {
      short[] blockScores = new short[blocks.length * BLOCK_SIZE];
      assertDetectsDamage(
          2 * WORD_BYTES,
          codes ->
              ScoreKernels.scoreBlocks(
                  codes, terms, (short) 0, blocks, blocks.length, blockScores));
      assertDetectsDamage(
          2 * WORD_BYTES,
          codes ->
              PairedCodeKernel.scoreBlocks(
                  codes,
                  blocks,
                  blocks.length,
                  terms,
                  (short) 0,
                  blockScores,
                  terms,
                  (short) 0,
                  blockScores));
    }
  }

  /** The bytes hold the vectors of two rows, and then their keys. */
  @Test
  void distanceKernelDetectsDamage() {
    float[] query = new float[19];
    int vectorBytes = CHUNKS.length * query.length * Float.BYTES;
    assertDetectsDamageOfBytes(
        query.length * Float.BYTES + CheckedRows.KEY_BYTES,
        data -> {
          var rows =
              new CheckedRows(
                  data.asSlice(0, vectorBytes), data.asSlice(vectorBytes), query.length);
          return () -> rows.readRows(query, CHUNKS, 0, 2, new float[2], new long[2]);
        });
  }

  private static void assertDetectsDamage(int chunkBytes, Predicate<CheckedChunks> isIntact) {
    assertDetectsDamageOfBytes(
        chunkBytes,
        data -> {
          var chunks = new CheckedChunks(data, chunkBytes);
          return () -> isIntact.test(chunks);
        });
  }

  private static void assertDetectsDamageOfBytes(
      int chunkBytes, Function<MemorySegment, BooleanSupplier> createCheck) {
    byte[] bytes = new byte[CHUNKS.length * chunkBytes];
    new SplittableRandom(1).nextBytes(bytes);
    BooleanSupplier isIntact = createCheck.apply(MemorySegment.ofArray(bytes));
    assertThat(isIntact.getAsBoolean()).isTrue();
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      flipBit(bytes, bit);
      assertThat(isIntact.getAsBoolean()).as("bit %d", bit).isFalse();
      flipBit(bytes, bit);
    }
    assertDetectsBitPairs(bytes, Integer.SIZE, isIntact);
    byte[] intact = bytes.clone();
    for (int length : new int[] {WORD_BYTES / 2, WORD_BYTES, chunkBytes}) {
      for (int first = 0; first + 2 * length <= bytes.length; first += length) {
        for (int second = first + length; second + length <= bytes.length; second += length) {
          System.arraycopy(intact, first, bytes, second, length);
          System.arraycopy(intact, second, bytes, first, length);
          assertThat(isIntact.getAsBoolean()).as("offsets %d and %d", first, second).isFalse();
          System.arraycopy(intact, 0, bytes, 0, bytes.length);
        }
      }
    }
  }

  /** Flips each pair of the bits that end a range of {@code bitStride} bits. */
  private static void assertDetectsBitPairs(byte[] bytes, int bitStride, BooleanSupplier isIntact) {
    for (int first = bitStride - 1; first < bytes.length * Byte.SIZE; first += bitStride) {
      flipBit(bytes, first);
      for (int second = first + bitStride; second < bytes.length * Byte.SIZE; second += bitStride) {
        flipBit(bytes, second);
        if (isIntact.getAsBoolean()) {
          fail("the flips of bits %d and %d cancel", first, second);
        }
        flipBit(bytes, second);
      }
      flipBit(bytes, first);
    }
  }

  private static void flipBit(byte[] bytes, int bit) {
    bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
  }
}
