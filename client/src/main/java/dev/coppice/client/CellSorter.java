package dev.coppice.client;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.geometry.RoutingTree;
import dev.coppice.geometry.TreeNode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sorts one run of an import's rows by cell, so that a batch concerns few cells however many there
 * are (journal/bulk-import.md). The vectors wait in a temporary file.
 */
final class CellSorter implements AutoCloseable {
  /** The ids, the sort keys and a permutation, with the unused capacity of a list. */
  static final int HEAP_BYTES_PER_ROW = 32;

  /** Each routing task needs a copy of the tree. */
  private static final int MAX_TASK_COUNT = 8;

  private static final int CHUNK_COMPONENT_COUNT = 1 << 18;
  private static final long CELL_MASK = -1L << Integer.SIZE;

  private final int dimension;
  private final FileChannel file;
  private final LongArrayList ids = new LongArrayList();

  CellSorter(int dimension, Path temporaryDirectory) throws IOException {
    this.dimension = dimension;
    Path path = Files.createTempFile(temporaryDirectory, "coppice-import", null);
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Appends rows whose vectors are finite. A failed call adds none. */
  void add(long[] newIds, float[] vectors) throws IOException {
    int chunkBytes = Math.min(CHUNK_COMPONENT_COUNT, vectors.length) * Float.BYTES;
    ByteBuffer bytes = ByteBuffer.allocate(chunkBytes).order(ByteOrder.nativeOrder());
    for (long first = 0; first < vectors.length; first += CHUNK_COMPONENT_COUNT) {
      int count = (int) Math.min(CHUNK_COMPONENT_COUNT, vectors.length - first);
      bytes.clear().limit(count * Float.BYTES).asFloatBuffer().put(vectors, (int) first, count);
      while (bytes.hasRemaining()) {
        file.write(bytes, getOffset(ids.size()) + first * Float.BYTES + bytes.position());
      }
    }
    ids.addElements(ids.size(), newIds);
  }

  LongStream streamIds() {
    return ids.longStream();
  }

  /** Passes all rows to {@code onRows}, cell by cell. The rows of one id keep their order. */
  void emitRows(List<TreeNode> treeNodes, BiConsumer<long[], float[]> onRows) throws IOException {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment rows = file.map(FileChannel.MapMode.READ_ONLY, 0, getOffset(ids.size()), arena);
      long[] keys = computeKeys(treeNodes, rows);
      assignRepeatedIdsToLastCell(keys);
      Arrays.sort(keys);
      int chunkRowCount = Math.max(1, CHUNK_COMPONENT_COUNT / dimension);
      for (int first = 0; first < keys.length; first += chunkRowCount) {
        long[] chunkIds = new long[Math.min(chunkRowCount, keys.length - first)];
        float[] vectors = new float[chunkIds.length * dimension];
        for (int index = 0; index < chunkIds.length; index++) {
          int row = (int) keys[first + index];
          chunkIds[index] = ids.getLong(row);
          copyRow(rows, row, vectors, index * dimension);
        }
        onRows.accept(chunkIds, vectors);
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /**
   * Returns, for each row, a hash of its cell's label above the row index. Cells with adjacent
   * labels often share their nodes, and concurrent importers must not all write to the same cells.
   */
  private long[] computeKeys(List<TreeNode> treeNodes, MemorySegment rows) {
    long[] keys = new long[ids.size()];
    long salt = ThreadLocalRandom.current().nextLong();
    int taskCount = Math.min(MAX_TASK_COUNT, Runtime.getRuntime().availableProcessors());
    IntStream.range(0, taskCount)
        .parallel()
        .forEach(
            task -> {
              RoutingTree tree = RoutingTree.create(dimension, treeNodes);
              float[] vector = new float[dimension];
              long endRow = (task + 1L) * keys.length / taskCount;
              for (int row = (int) ((long) task * keys.length / taskCount); row < endRow; row++) {
                copyRow(rows, row, vector, 0);
                long label = tree.findLikelyLeaf(vector).owner();
                keys[row] = (HashCommon.murmurHash3(label + salt) & CELL_MASK) | row;
              }
            });
    return keys;
  }

  private void assignRepeatedIdsToLastCell(long[] keys) {
    int[] rowsById = IntStream.range(0, keys.length).toArray();
    LongArrays.radixSortIndirect(rowsById, ids.elements(), 0, rowsById.length, true);
    for (int index = rowsById.length - 2; index >= 0; index--) {
      int row = rowsById[index];
      int laterRow = rowsById[index + 1];
      if (ids.getLong(row) == ids.getLong(laterRow)) {
        keys[row] = (keys[laterRow] & CELL_MASK) | row;
      }
    }
  }

  private void copyRow(MemorySegment rows, int row, float[] destination, int offset) {
    MemorySegment.copy(rows, JAVA_FLOAT_UNALIGNED, getOffset(row), destination, offset, dimension);
  }

  private long getOffset(int row) {
    return (long) row * dimension * Float.BYTES;
  }
}
