package dev.coppice.index.segment;

import dev.coppice.index.column.BufferColumn;
import dev.coppice.index.kernel.ByteCodes;
import dev.coppice.index.kernel.FloatKernels;
import dev.coppice.payload.Field;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Append-only rows on the heap, in chunks so that growth copies no vector. One thread appends and
 * looks up; any thread may read rows whose existence was published to it.
 */
public final class WriteBuffer implements RowSource {
  private static final int CHUNK_COMPONENT_COUNT = 4096;
  private static final int MAX_CHUNK_ROW_COUNT = 64;

  /** Leaves small rows room for a few columns. */
  private static final int COLUMN_BYTES_PER_ROW = 128;

  /** The most components that share byte codes. Encoding them delays one scan by about 0.1 ms. */
  private static final int GROUP_COMPONENT_COUNT = 1 << 15;

  /** {@code keys} holds an id and a version per row. */
  private static final class Chunk {
    final long[] keys;
    final float[] vectors;

    /** Null until a row of this chunk has a payload; an element is null for a row without one. */
    volatile byte @Nullable [][] payloads;

    Chunk(long[] keys, float[] vectors) {
      this.keys = keys;
      this.vectors = vectors;
    }
  }

  private final int dimension;
  private final int chunkShift;
  private final int chunkMask;
  private final int maxGroupRowCount;
  private final Long2IntOpenHashMap lastRowById = new Long2IntOpenHashMap(0);

  /** For each row, the previous row with the same id, or {@link #NO_ROW}. */
  private final IntArrayList previousRows = new IntArrayList();

  private final Map<Field, BufferColumn> columnsByField = new ConcurrentHashMap<>(0);
  private final AtomicLong columnBytes = new AtomicLong();
  private volatile Chunk[] chunks = new Chunk[4];

  /**
   * The codes of each group, by the index of its last block. Threads that race for them build equal
   * ones, so a lost update only costs time.
   */
  private volatile @Nullable ByteCodes[] groupCodes = new ByteCodes[0];

  private volatile long payloadBytes;

  /** Creates an empty buffer. */
  public WriteBuffer(int dimension) {
    this.dimension = dimension;
    int chunkRowCount = Math.clamp(CHUNK_COMPONENT_COUNT / dimension, 1, MAX_CHUNK_ROW_COUNT);
    chunkShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(chunkRowCount));
    chunkMask = (1 << chunkShift) - 1;
    maxGroupRowCount = getMaxGroupRowCount(dimension);
    lastRowById.defaultReturnValue(NO_ROW);
  }

  /** Appends the vector at {@code offset} of {@code vectors}, and keeps {@code payload}. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread appends.
  public void appendRow(long id, long version, float[] vectors, int offset, byte[] payload) {
    int row = getRowCount();
    int slot = row & chunkMask;
    if (slot == 0) {
      int chunkIndex = row >>> chunkShift;
      Chunk[] grown = chunkIndex < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkIndex);
      grown[chunkIndex] = new Chunk(new long[2 << chunkShift], new float[dimension << chunkShift]);
      chunks = grown;
    }
    Chunk chunk = getChunk(row);
    System.arraycopy(vectors, offset, chunk.vectors, slot * dimension, dimension);
    chunk.keys[2 * slot] = id;
    chunk.keys[2 * slot + 1] = version;
    if (payload.length > 0) {
      byte[][] payloads = chunk.payloads;
      if (payloads == null) {
        payloads = new byte[1 << chunkShift][];
        chunk.payloads = payloads;
      }
      payloads[slot] = payload;
      payloadBytes += payload.length;
    }
    previousRows.add(lastRowById.put(id, row));
  }

  /** Returns the most rows of one {@link #getCodes}, which is a power of two. */
  public static int getMaxGroupRowCount(int dimension) {
    return Math.max(ByteCodes.BLOCK_SIZE, Integer.highestOneBit(GROUP_COMPONENT_COUNT / dimension));
  }

  /**
   * Returns the codes of the group that starts at {@code firstRow}: the largest power of two of
   * rows that ends by {@code endRow}. They are built on first use, so a buffer that is not scanned
   * has none. As the buffer grows, larger groups replace smaller ones.
   *
   * @param firstRow a multiple of {@link #getMaxGroupRowCount}, or the end of the previous group
   * @param endRow at least {@link ByteCodes#BLOCK_SIZE} after {@code firstRow}
   */
  public ByteCodes getCodes(int firstRow, int endRow) {
    int count = Math.min(maxGroupRowCount, Integer.highestOneBit(endRow - firstRow));
    int lastBlock = (firstRow + count) / ByteCodes.BLOCK_SIZE - 1;
    @Nullable ByteCodes[] cache = groupCodes;
    ByteCodes codes = lastBlock < cache.length ? cache[lastBlock] : null;
    if (codes == null) {
      float[] rows = new float[count * dimension];
      for (int index = 0; index < count; index++) {
        copyVector(firstRow + index, rows, index * dimension);
      }
      codes = new ByteCodes(rows, dimension);
      cache = lastBlock < cache.length ? cache : Arrays.copyOf(cache, 2 * lastBlock + 2);
      Arrays.fill(cache, firstRow / ByteCodes.BLOCK_SIZE, lastBlock, null);
      cache[lastBlock] = codes;
      groupCodes = cache;
    }
    return codes;
  }

  /** Returns the values of a field, for any thread. */
  public BufferColumn getColumn(Field field) {
    return columnsByField.computeIfAbsent(
        field, _ -> new BufferColumn(field, this::readPayload, this::tryAcquireColumnBytes));
  }

  /**
   * The columns take at most about as much as the rows, so that the node's charge for those covers
   * them.
   */
  private boolean tryAcquireColumnBytes(long byteCount) {
    long maxUsedBytes = getByteCount() + (long) COLUMN_BYTES_PER_ROW * getRowCount() - byteCount;
    return columnBytes.getAndUpdate(bytes -> bytes <= maxUsedBytes ? bytes + byteCount : bytes)
        <= maxUsedBytes;
  }

  /** Applies {@link FloatKernels#estimateSquaredDistance} to a row. */
  public float estimateSquaredDistance(float[] query, int row) {
    return FloatKernels.estimateSquaredDistance(
        query, getChunk(row).vectors, (row & chunkMask) * dimension);
  }

  @Override
  public int getPartCount() {
    return 0;
  }

  @Override
  public int getRowCount() {
    return previousRows.size();
  }

  @Override
  public long getByteCount() {
    return getRowCount() * (2L * Long.BYTES + (long) dimension * Float.BYTES) + payloadBytes;
  }

  @Override
  public long getPayloadBytes() {
    return payloadBytes;
  }

  @Override
  public byte[] readPayload(int row) {
    byte[][] payloads = getChunk(row).payloads;
    byte[] payload = payloads == null ? null : payloads[row & chunkMask];
    return payload == null ? ByteArrays.EMPTY_ARRAY : payload;
  }

  @Override
  public long getId(int row) {
    return getChunk(row).keys[2 * (row & chunkMask)];
  }

  @Override
  public long getVersion(int row) {
    return getChunk(row).keys[2 * (row & chunkMask) + 1];
  }

  @Override
  public void copyVector(int row, float[] target, int offset) {
    System.arraycopy(
        getChunk(row).vectors, (row & chunkMask) * dimension, target, offset, dimension);
  }

  @Override
  public int findRow(long id, long maxVersion, DeletionBitmap deletions, RowChecksum rowChecksum) {
    int best = NO_ROW;
    for (int row = lastRowById.get(id); row != NO_ROW; row = previousRows.getInt(row)) {
      best = chooseRow(best, row, maxVersion, deletions);
    }
    return best;
  }

  private Chunk getChunk(int row) {
    return chunks[row >>> chunkShift];
  }
}
