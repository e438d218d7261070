package dev.coppice.index.kernel;

import static dev.coppice.index.kernel.ScoreKernels.BLOCK_SIZE;
import static dev.coppice.index.kernel.ScoreKernels.TERM_STRIDE;
import static dev.coppice.index.kernel.ScoreKernels.WORD_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.ThreadMXBean;
import dev.coppice.geometry.CenterCodes;
import dev.coppice.geometry.EstimatorWarmUp;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Calls each kernel on small inputs until C2 has compiled it. Before that a kernel allocates every
 * vector and is a thousand times slower. The code around the kernels has no such cliff, and is left
 * to be compiled with the profile of real queries.
 *
 * <p>The inputs take every branch, since a branch that is first taken later discards the code.
 */
public final class KernelWarmUp {
  private static final int BLOCK_COUNT = 6;
  private static final int MAX_WORD_COUNT = 1 + ShortCodeKernel.FEATURE_WORD_COUNT;
  private static final int MAX_COLUMN_COUNT = 100;
  private static final int MAX_VALUE_COUNT = 35;

  /** The shifts of words with two, three and four fields. */
  private static final int[] WORD_SHIFTS = {0x80, 0xB60, 0xC840};

  private static final int ROUND_CALL_COUNT = 64;

  /** Compiled code may be discarded after a few calls, if C2 guessed wrong about a loop. */
  private static final int CLEAN_ROUND_COUNT = 32;

  /** On one core, the pause between rounds leaves the CPU to the compiler. */
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /** Ends the wait on a JVM that never compiles the kernels, such as one without C2. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(15);

  /** Keeps one kernel that still allocates from using up the time of the others. */
  private static final long KERNEL_TIMEOUT_NANOS = SECONDS.toNanos(4);

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final SplittableRandom random = new SplittableRandom(0);
  private final CheckedRows rows;
  private final ExactDistances exactDistances;

  /** By number of words: one block. */
  private final CheckedChunks[] wordBlocks = new CheckedChunks[MAX_WORD_COUNT + 1];

  private final float[] query;
  private final ByteCodes.Scratch byteScratch = new ByteCodes.Scratch();
  private final int[] byteCodeWords = new int[ByteCodes.BLOCK_WORD_COUNT];
  private final int[] centerBits;
  private final CenterCodes centerCodes;
  private final CenterCodes.Scratch centerScratch = new CenterCodes.Scratch();
  private final float[] centerBounds = new float[2 * CenterCodes.TILE_SIZE];
  private final int[] nearParts = new int[BLOCK_COUNT * MAX_COLUMN_COUNT];
  private final float[] matrix;
  private final float[] results = new float[MAX_COLUMN_COUNT];
  private final float[] products = new float[MatrixKernels.TILE_ROW_COUNT * MAX_COLUMN_COUNT];
  private final int[] terms = new int[MAX_WORD_COUNT * TERM_STRIDE];
  private final float[] partRadii = new float[PartKernels.padCount(33)];
  private final int[] supports = new int[partRadii.length];
  private final int[] blocks = new int[BLOCK_COUNT];
  private final int[] values = new int[MAX_VALUE_COUNT + RankKernels.PADDING_COUNT];
  private final int[] positions = new int[BLOCK_COUNT];
  private final long[] masks = new long[BLOCK_COUNT];
  private final short[] scores = new short[BLOCK_COUNT * BLOCK_SIZE];
  private final short[] scratch = new short[BLOCK_COUNT * BLOCK_SIZE];
  private final short[] randomScores = new short[BLOCK_COUNT * BLOCK_SIZE];

  /** C2 allocates registers by the profile, so the common shape comes last and is drawn most. */
  private final HeapCodeKernel.Stage[] heapStages = {
    new HeapCodeKernel.Stage(randomScores, 3, 0, 9, 8, 6, 11),
    new HeapCodeKernel.Stage(randomScores, 0, 4, 9, 8, 6, 11)
  };

  private long pausedNanos;

  /**
   * Prepares to warm up for one dimension.
   *
   * @param mapping at least {@link #getMappingBytes} of zeros, mapped as segments are, because
   *     compiled code is specific to the kind of mapping
   */
  public KernelWarmUp(int dimension, MemorySegment mapping) {
    rows = new CheckedRows(mapping, mapping.asSlice(0, CheckedRows.KEY_BYTES), dimension);
    Arrays.setAll(wordBlocks, wordCount -> createChunk(mapping, wordCount * WORD_BYTES));
    exactDistances = new ExactDistances(dimension);
    query = new float[dimension];
    byteScratch.ensureCapacity(BLOCK_COUNT);
    byteScratch.scaledQuery = new float[dimension + ByteCodes.STAGE_COMPONENT_COUNT];
    centerBits = new int[dimension];
    centerCodes = new CenterCodes(new float[centerBounds.length * dimension], dimension);
    matrix = new float[BLOCK_COUNT * Math.max(dimension, MAX_COLUMN_COUNT)];
    for (int index = 0; index < randomScores.length; index++) {
      randomScores[index] = (short) random.nextInt();
    }
  }

  private static CheckedChunks createChunk(MemorySegment mapping, int byteCount) {
    return new CheckedChunks(mapping.asSlice(0, byteCount), byteCount);
  }

  /** Returns the size of the mapping that the constructor needs. */
  public static int getMappingBytes(int dimension) {
    return Math.max(dimension * Float.BYTES, MAX_WORD_COUNT * WORD_BYTES);
  }

  /** Returns when all kernels are compiled. */
  public void run() {
    List<Runnable> commonCalls =
        List.of(
            this::scoreShortCodes,
            () ->
                wordBlocks[random.nextInt(1, MAX_WORD_COUNT + 1)].areIntact(blocks, 0, drawCount()),
            () ->
                ScoreKernels.scoreBlocks(
                    drawLongStage(), terms, (short) 0, blocks, drawCount(), scores),
            () ->
                PairedCodeKernel.scoreBlocks(
                    drawLongStage(),
                    blocks,
                    drawCount(),
                    terms,
                    (short) 0,
                    scores,
                    terms,
                    (short) 0,
                    scratch),
            () -> ScoreKernels.scoreBoxes(randomScores, random.nextInt(5), terms, 1, scores),
            () -> SelectionKernels.retainBlocks(scores, blocks, drawCount(), random.nextInt(2) - 1),
            () -> SelectionKernels.findMasks(randomScores, drawCount(), drawThreshold(), masks),
            () -> SelectionKernels.countScores(randomScores, drawCount(), drawThreshold()),
            () ->
                SelectionKernels.foldMinima(
                    randomScores, BLOCK_COUNT, random.nextInt(1, 3), scratch),
            () -> rows.readRows(query, blocks, 0, drawCount(), results, masks),
            () -> exactDistances.setRow(0, query, rows, 0),
            () ->
                RankKernels.findNearValue(
                    drawValues(), MAX_VALUE_COUNT - drawCount(), 1 + drawCount()),
            () -> RankKernels.findNearOrder(drawValues(), drawCount(), positions),
            () -> FloatKernels.estimateSquaredDistance(query, matrix, 0),
            () -> PartKernels.estimateRowDistances(query, matrix, 0, drawCount(), results, 0),
            () ->
                PartKernels.estimateBounds(
                    results, 0, query.length, partRadii, supports, 0, 0, results),
            () -> PartKernels.findNearest(matrix, matrix, 0, random.nextInt(300), 0),
            () -> centerCodes.tryComputeLowerBounds(query, centerScratch, centerBounds, 0),
            () ->
                ByteCodes.estimateStage(
                    byteCodeWords,
                    0,
                    0,
                    FloatKernels.HAS_FUSED_MULTIPLY_ADD ? drawCount() : 0,
                    0,
                    byteScratch),
            () -> ByteCodes.estimateScaledQuery(query, centerBits, 1, byteScratch.scaledQuery),
            () -> FloatKernels.estimateNormalized(query, query, 1, byteScratch.scaledQuery),
            () ->
                PartKernels.findNearParts(
                    matrix, random.nextInt(300), random.nextInt(2) - 1, nearParts),
            () ->
                MatrixKernels.combineTile(
                    matrix,
                    0,
                    random.nextInt(1, 12),
                    matrix,
                    FloatKernels.COLUMN_ALIGNMENT * random.nextInt(1, 4),
                    products),
            () -> MatrixKernels.findNearPairs(products, 0, matrix, matrix, 0, 0),
            () -> FloatKernels.computeDot(matrix, 0, matrix, 0, drawColumnCount()),
            () ->
                FloatKernels.combineRows(
                    matrix, drawCount(), drawColumnCount(), matrix, 0, results, 0));
    var calls = new ArrayList<>(commonCalls);
    calls.addAll(new LookupWarmUp().listCalls());
    if (HeapCodeKernel.IS_SUPPORTED) {
      calls.add(this::scoreHeapCodes);
    }
    calls.addAll(EstimatorWarmUp.listCalls());
    // Loading a class for one kernel can discard the compiled code of an earlier one.
    calls.forEach(Runnable::run);
    long deadlineNanos = readClockNanos() + TIMEOUT_NANOS;
    for (boolean hasAllocated = true; hasAllocated && deadlineNanos - readClockNanos() > 0; ) {
      hasAllocated = false;
      for (Runnable call : calls) {
        hasAllocated |=
            callUntilCompiled(
                call, Math.min(KERNEL_TIMEOUT_NANOS, deadlineNanos - readClockNanos()));
      }
    }
  }

  /**
   * Returns this thread's CPU time and pauses. Waiting for a core does not count toward a timeout,
   * since a busy machine can least afford an uncompiled kernel.
   */
  private long readClockNanos() {
    return threads.getCurrentThreadCpuTime() + pausedNanos;
  }

  /** Returns whether the kernel was not compiled at first, but is now. */
  private boolean callUntilCompiled(Runnable call, long timeoutNanos) {
    long startNanos = readClockNanos();
    boolean hasAllocated = false;
    int cleanRoundCount = 0;
    while (cleanRoundCount < CLEAN_ROUND_COUNT && readClockNanos() - startNanos < timeoutNanos) {
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
      for (int index = 0; index < ROUND_CALL_COUNT; index++) {
        call.run();
      }
      if (threads.getCurrentThreadAllocatedBytes() == allocatedBytes) {
        cleanRoundCount++;
      } else {
        hasAllocated = true;
        cleanRoundCount = 0;
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        pausedNanos += POLL_INTERVAL_NANOS;
      }
    }
    return hasAllocated && cleanRoundCount == CLEAN_ROUND_COUNT;
  }

  private void scoreShortCodes() {
    terms[ShortCodeKernel.THRESHOLD_INDEX] = random.nextInt();
    ShortCodeKernel.scoreBlocks(
        wordBlocks[MAX_WORD_COUNT],
        terms,
        blocks,
        drawCount(),
        random.nextBoolean(),
        scores,
        positions);
  }

  private void scoreHeapCodes() {
    HeapCodeKernel.scoreBlocks(
        heapStages[Math.min(random.nextInt(4), heapStages.length - 1)],
        terms,
        (short) 0,
        (short) random.nextInt(),
        random.nextBoolean(),
        blocks,
        drawCount(),
        scores);
  }

  /** Returns a stage of random length, and writes random shifts for it to {@link #terms}. */
  private CheckedChunks drawLongStage() {
    int wordCount = random.nextInt(2, MAX_WORD_COUNT);
    for (int word = 1; word <= wordCount; word++) {
      terms[word * TERM_STRIDE - 1] = WORD_SHIFTS[random.nextInt(WORD_SHIFTS.length)];
    }
    terms[wordCount * TERM_STRIDE - 1] |= ScoreKernels.LAST_WORD_FLAG;
    return wordBlocks[wordCount];
  }

  /** Returns values of which the first few are distinct, and of which others often tie. */
  private int[] drawValues() {
    for (int index = 0; index < values.length; index++) {
      values[index] = index < BLOCK_COUNT ? 2 * index : random.nextInt(MAX_VALUE_COUNT);
    }
    return values;
  }

  private int drawCount() {
    return random.nextInt(BLOCK_COUNT + 1);
  }

  private int drawColumnCount() {
    return random.nextInt(1, MAX_COLUMN_COUNT);
  }

  private int drawThreshold() {
    return Short.MIN_VALUE + random.nextInt(8192);
  }
}
