package dev.coppice.index.kernel;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.ULE;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Scores 6-bit codes by table lookups, 64 rows per instruction. A score is an unsigned byte, and
 * sums saturate.
 *
 * <p>A stage of a block has 12 features in nine lines of 64 bytes, with one byte per row in each.
 * Of three lines {@code a}, {@code b} and {@code c}, the low six bits of each byte are the levels
 * of three features. Those of {@link #unpackFourth} are the levels of a fourth.
 *
 * <p>Several queries score a part together. Each has a slot, with a table per feature. One array,
 * the workspace, holds the tables and then the scores, because the main loop has no registers for a
 * second one.
 */
public final class LookupKernels {
  /**
   * Whether the processor looks up 64 bytes in one instruction. Otherwise other codes are faster.
   */
  public static final boolean IS_SUPPORTED =
      ByteVector.SPECIES_PREFERRED.length() == Long.SIZE && hasProcessorFlag("avx512vbmi");

  /** The number of rows in a block, and of levels of a feature. */
  public static final int BLOCK_SIZE = 64;

  public static final int STAGE_FEATURE_COUNT = 12;

  /** The number of int32 words in a line. */
  public static final int LINE_WORD_COUNT = BLOCK_SIZE / Integer.BYTES;

  /** The number of int32 words in one stage of a block. */
  public static final int BLOCK_WORD_COUNT = STAGE_FEATURE_COUNT / 4 * 3 * LINE_WORD_COUNT;

  /** The tables of so many queries fit in the L1 cache, and a set of them is an int. */
  public static final int SLOT_COUNT = Integer.SIZE;

  /** The tables of a slot start at this multiple of it. Zeros follow them. */
  private static final int SLOT_BYTES = 1024;

  private static final int ZEROS_OFFSET = STAGE_FEATURE_COUNT * BLOCK_SIZE;

  /** The start of the scores in the workspace. */
  public static final int SCORES_OFFSET = SLOT_COUNT * SLOT_BYTES;

  /** The score at which sums saturate. No threshold selects it. */
  public static final int MAX_SCORE = 255;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_512;

  /**
   * After adding this to a float32 below 256, the second byte of its bits is its integer part. The
   * fraction keeps a rounding error from making that part negative.
   */
  private static final float FIXED_POINT_BIAS = 0x1p15f + 0x1p-7f;

  private static final int MAX_ENTRY_BITS = Float.floatToRawIntBits(FIXED_POINT_BIAS + MAX_SCORE);

  /** Widens the interval of a level by more than the rounding of a feature, in steps. */
  private static final float EDGE_MARGIN = 0x1p-10f;

  // By byte of a word and then by word of a table: the interval of that level, in steps.
  private static final float[] LOWER_EDGES = new float[BLOCK_SIZE];
  private static final float[] NEGATED_UPPER_EDGES = new float[BLOCK_SIZE];

  static {
    for (int level = 0; level < BLOCK_SIZE; level++) {
      int index = level % Integer.BYTES * LINE_WORD_COUNT + level / Integer.BYTES;
      LOWER_EDGES[index] = (float) level - EDGE_MARGIN;
      NEGATED_UPPER_EDGES[index] = -((float) level + 1 + EDGE_MARGIN);
    }
    LOWER_EDGES[0] = Float.NEGATIVE_INFINITY;
    NEGATED_UPPER_EDGES[BLOCK_SIZE - 1] = Float.NEGATIVE_INFINITY;
  }

  private LookupKernels() {}

  private static boolean hasProcessorFlag(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines
          .filter(line -> line.startsWith("flags"))
          .limit(1)
          .anyMatch(line -> (line + " ").contains(" " + flag + " "));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /** Returns the levels of the fourth feature of four rows, in the low six bits of each byte. */
  public static int unpackFourth(int first, int second, int third) {
    return first >>> 6 ^ second >>> 4 ^ third >>> 2;
  }

  /**
   * Writes the tables of a slot for the stage that starts at {@code firstFeature}. The entry of a
   * level is the squared distance to its interval, less the squared distance to the range of the
   * feature, times {@code factor^2}. It is rounded down, and limited to {@link #MAX_SCORE}.
   *
   * @param offsets by feature: the query's value less the origin of the levels
   * @param gaps by feature: the query's distance from the range; at most 128 / factor
   */
  public static void estimateTables(
      float[] steps,
      float[] offsets,
      float[] gaps,
      int firstFeature,
      float factor,
      byte[] workspace,
      int slot) {
    var lower0 = FloatVector.fromArray(FLOATS, LOWER_EDGES, 0);
    var upper0 = FloatVector.fromArray(FLOATS, NEGATED_UPPER_EDGES, 0);
    var lower1 = FloatVector.fromArray(FLOATS, LOWER_EDGES, LINE_WORD_COUNT);
    var upper1 = FloatVector.fromArray(FLOATS, NEGATED_UPPER_EDGES, LINE_WORD_COUNT);
    var lower2 = FloatVector.fromArray(FLOATS, LOWER_EDGES, 2 * LINE_WORD_COUNT);
    var upper2 = FloatVector.fromArray(FLOATS, NEGATED_UPPER_EDGES, 2 * LINE_WORD_COUNT);
    var lower3 = FloatVector.fromArray(FLOATS, LOWER_EDGES, 3 * LINE_WORD_COUNT);
    var upper3 = FloatVector.fromArray(FLOATS, NEGATED_UPPER_EDGES, 3 * LINE_WORD_COUNT);
    var maxBits = IntVector.broadcast(INTS, MAX_ENTRY_BITS);
    for (int index = 0; (index ^ STAGE_FEATURE_COUNT) != 0; index++) {
      var step = FloatVector.broadcast(FLOATS, steps[firstFeature + index]).mul(factor);
      var offset = FloatVector.broadcast(FLOATS, offsets[firstFeature + index]).mul(factor);
      var negatedOffset = offset.neg();
      FloatVector gap = FloatVector.broadcast(FLOATS, gaps[firstFeature + index]).mul(factor);
      FloatVector bias = gap.fma(gap.neg(), FloatVector.broadcast(FLOATS, FIXED_POINT_BIAS));
      // The bits of a float compare with those of a non-negative one as their values do.
      IntVector minGapBits = gap.reinterpretAsInts();
      gap =
          lower0
              .fma(step, negatedOffset)
              .reinterpretAsInts()
              .max(upper0.fma(step, offset).reinterpretAsInts())
              .max(minGapBits)
              .reinterpretAsFloats();
      IntVector bits0 = gap.fma(gap, bias).reinterpretAsInts().min(maxBits);
      gap =
          lower1
              .fma(step, negatedOffset)
              .reinterpretAsInts()
              .max(upper1.fma(step, offset).reinterpretAsInts())
              .max(minGapBits)
              .reinterpretAsFloats();
      IntVector bits1 = gap.fma(gap, bias).reinterpretAsInts().min(maxBits);
      gap =
          lower2
              .fma(step, negatedOffset)
              .reinterpretAsInts()
              .max(upper2.fma(step, offset).reinterpretAsInts())
              .max(minGapBits)
              .reinterpretAsFloats();
      IntVector bits2 = gap.fma(gap, bias).reinterpretAsInts().min(maxBits);
      gap =
          lower3
              .fma(step, negatedOffset)
              .reinterpretAsInts()
              .max(upper3.fma(step, offset).reinterpretAsInts())
              .max(minGapBits)
              .reinterpretAsFloats();
      IntVector bits3 = gap.fma(gap, bias).reinterpretAsInts().min(maxBits);
      bits0
          .lanewise(LSHR, 8)
          .and(0xFF)
          .or(bits1.and(0xFF00))
          .or(bits2.lanewise(LSHL, 8).and(0xFF_0000))
          .or(bits3.lanewise(LSHL, 16).and(0xFF00_0000))
          .reinterpretAsBytes()
          .intoArray(workspace, slot * SLOT_BYTES + index * BLOCK_SIZE);
    }
  }

  /**
   * Writes the lowest first-stage score that a row of each block can have to {@code scores}, and
   * pads them to whole vectors with meaningless values.
   *
   * @param boxes for each feature, the lowest level of each block and then the highest; followed by
   *     {@link #BLOCK_SIZE} bytes of padding
   * @param nearestLevels by feature: the level with the lowest entry
   */
  public static void scoreBoxes(
      byte[] boxes,
      int blockCount,
      byte[] nearestLevels,
      byte[] workspace,
      int slot,
      byte[] scores) {
    for (int block = 0; block < blockCount; block += BLOCK_SIZE) {
      ByteVector sums = ByteVector.zero(BYTES);
      for (int index = 0; (index ^ STAGE_FEATURE_COUNT) != 0; index++) {
        int offset = 2 * index * blockCount + block;
        sums =
            ByteVector.fromArray(BYTES, boxes, offset)
                .max(nearestLevels[index])
                .min(ByteVector.fromArray(BYTES, boxes, offset + blockCount))
                .selectFrom(
                    ByteVector.fromArray(BYTES, workspace, slot * SLOT_BYTES + index * BLOCK_SIZE))
                .lanewise(SUADD, sums);
      }
      sums.intoArray(scores, block);
    }
  }

  /**
   * Writes a bit for each of {@code 64 * vectorCount} scores from {@code offset} on, which is set
   * if the score is at most the threshold.
   */
  public static void findNearScores(
      byte[] scores, int offset, int vectorCount, int threshold, long[] masks) {
    var limits = ByteVector.broadcast(BYTES, (byte) threshold);
    for (int index = 0; (index ^ vectorCount) != 0; index++) {
      masks[index] =
          ByteVector.fromArray(BYTES, scores, offset + index * BLOCK_SIZE)
              .compare(ULE, limits)
              .toLong();
    }
  }

  /**
   * Returns the lowest threshold that selects {@code count} of {@code 64 * vectorCount} scores from
   * {@code offset} on, or {@link #MAX_SCORE} if there is none.
   */
  public static int findNearThreshold(byte[] scores, int offset, int vectorCount, int count) {
    int threshold = 0;
    for (int bit = (MAX_SCORE + 1) / 2; bit != 0; bit >>= 1) {
      var limits = ByteVector.broadcast(BYTES, (byte) (threshold + bit - 1));
      int selectedCount = 0;
      for (int index = 0; (index ^ vectorCount) != 0; index++) {
        selectedCount +=
            ByteVector.fromArray(BYTES, scores, offset + index * BLOCK_SIZE)
                .compare(ULE, limits)
                .trueCount();
      }
      threshold += bit & (selectedCount - count) >> 31;
    }
    return threshold;
  }

  /** Adds {@code slot} to the sets of those blocks from {@code firstBlock} that have a bit. */
  public static void combineSlots(int[] slotsByBlock, int firstBlock, long blockBits, int slot) {
    var slots = IntVector.broadcast(INTS, 1 << slot);
    for (int lane = 0; (lane ^ BLOCK_SIZE) != 0; lane += LINE_WORD_COUNT) {
      IntVector.fromArray(INTS, slotsByBlock, firstBlock + lane)
          .lanewise(OR, slots, VectorMask.fromLong(INTS, blockBits >>> lane))
          .intoArray(slotsByBlock, firstBlock + lane);
    }
  }

  /**
   * Reads {@code blocks[from..to)} of a stage into the cache, and returns a meaningless value. Java
   * has no prefetch instruction, but so short a loop keeps many cache misses in flight. An array is
   * rarely aligned, so each load covers two lines.
   */
  public static int loadBlocks(int[] codes, long[] blocks, int from, int to) {
    IntVector sum = IntVector.zero(INTS);
    for (int position = from; (position ^ to) != 0; position++) {
      int offset = (int) (blocks[position] >>> Integer.SIZE) * BLOCK_WORD_COUNT;
      sum =
          IntVector.fromArray(INTS, codes, offset + 8 * LINE_WORD_COUNT)
              .or(IntVector.fromArray(INTS, codes, offset))
              .or(IntVector.fromArray(INTS, codes, offset + 2 * LINE_WORD_COUNT))
              .or(IntVector.fromArray(INTS, codes, offset + 4 * LINE_WORD_COUNT))
              .or(IntVector.fromArray(INTS, codes, offset + 6 * LINE_WORD_COUNT))
              .or(sum);
    }
    return IntVector.zero(INTS).or(sum).lane(0);
  }

  /**
   * Scores one stage of {@code blocks[from..to)} for each of their slots. It removes the slots for
   * which all scores of a block are saturated, and writes the other scores to the workspace, by
   * block and then by slot.
   *
   * @param blocks the index of a block in each high half, and its non-empty set of slots in the low
   * @param previousOffset the start of the scores of the previous stage, which are added; negative
   *     in the first stage, and otherwise at least {@code startOffset}
   * @return the end of the written scores, which start at {@code startOffset}
   */
  public static int scoreBlocks(
      int[] codes,
      long[] blocks,
      int from,
      int to,
      byte[] workspace,
      int previousOffset,
      int startOffset) {
    int readOffset = Math.max(previousOffset, ZEROS_OFFSET);
    int readStep = BLOCK_SIZE & ~(previousOffset >> 31);
    int writeOffset = startOffset;
    // No calls except intrinsics: C2 stops inlining in so large a method. The highest index comes
    // first, so that its range check covers the others.
    for (int position = from; (position ^ to) != 0; position++) {
      long block = blocks[position];
      int offset = (int) (block >>> Integer.SIZE) * BLOCK_WORD_COUNT;
      IntVector third = IntVector.fromArray(INTS, codes, offset + 8 * LINE_WORD_COUNT);
      IntVector first = IntVector.fromArray(INTS, codes, offset + 6 * LINE_WORD_COUNT);
      IntVector second = IntVector.fromArray(INTS, codes, offset + 7 * LINE_WORD_COUNT);
      ByteVector levels8 = first.reinterpretAsBytes();
      ByteVector levels9 = second.reinterpretAsBytes();
      ByteVector levels10 = third.reinterpretAsBytes();
      ByteVector levels11 =
          first
              .lanewise(LSHR, 6)
              .lanewise(XOR, second.lanewise(LSHR, 4))
              .lanewise(XOR, third.lanewise(LSHR, 2))
              .reinterpretAsBytes();
      first = IntVector.fromArray(INTS, codes, offset);
      second = IntVector.fromArray(INTS, codes, offset + LINE_WORD_COUNT);
      third = IntVector.fromArray(INTS, codes, offset + 2 * LINE_WORD_COUNT);
      ByteVector levels0 = first.reinterpretAsBytes();
      ByteVector levels1 = second.reinterpretAsBytes();
      ByteVector levels2 = third.reinterpretAsBytes();
      ByteVector levels3 =
          first
              .lanewise(LSHR, 6)
              .lanewise(XOR, second.lanewise(LSHR, 4))
              .lanewise(XOR, third.lanewise(LSHR, 2))
              .reinterpretAsBytes();
      first = IntVector.fromArray(INTS, codes, offset + 3 * LINE_WORD_COUNT);
      second = IntVector.fromArray(INTS, codes, offset + 4 * LINE_WORD_COUNT);
      third = IntVector.fromArray(INTS, codes, offset + 5 * LINE_WORD_COUNT);
      ByteVector levels4 = first.reinterpretAsBytes();
      ByteVector levels5 = second.reinterpretAsBytes();
      ByteVector levels6 = third.reinterpretAsBytes();
      ByteVector levels7 =
          first
              .lanewise(LSHR, 6)
              .lanewise(XOR, second.lanewise(LSHR, 4))
              .lanewise(XOR, third.lanewise(LSHR, 2))
              .reinterpretAsBytes();
      int slots = (int) block;
      do {
        int table = Integer.numberOfTrailingZeros(slots) * SLOT_BYTES;
        ByteVector odd = levels11.selectFrom(ByteVector.fromArray(BYTES, workspace, table + 704));
        ByteVector even = levels0.selectFrom(ByteVector.fromArray(BYTES, workspace, table));
        odd =
            levels1
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 64))
                .lanewise(SUADD, odd);
        even =
            levels2
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 128))
                .lanewise(SUADD, even);
        odd =
            levels3
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 192))
                .lanewise(SUADD, odd);
        even =
            levels4
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 256))
                .lanewise(SUADD, even);
        odd =
            levels5
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 320))
                .lanewise(SUADD, odd);
        even =
            levels6
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 384))
                .lanewise(SUADD, even);
        odd =
            levels7
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 448))
                .lanewise(SUADD, odd);
        even =
            levels8
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 512))
                .lanewise(SUADD, even);
        odd =
            levels9
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 576))
                .lanewise(SUADD, odd);
        even =
            levels10
                .selectFrom(ByteVector.fromArray(BYTES, workspace, table + 640))
                .lanewise(SUADD, even);
        ByteVector sums =
            ByteVector.fromArray(BYTES, workspace, readOffset)
                .lanewise(SUADD, odd)
                .lanewise(SUADD, even);
        readOffset += readStep;
        sums.intoArray(workspace, writeOffset);
        int isDropped =
            Long.numberOfTrailingZeros(sums.compare(NE, (byte) MAX_SCORE).toLong()) >> 6;
        writeOffset += (isDropped - 1) & BLOCK_SIZE;
        block ^= slots & -slots & -isDropped & 0xFFFF_FFFFL;
        slots &= slots - 1;
      } while (slots != 0);
      blocks[position] = block;
    }
    return writeOffset;
  }
}
