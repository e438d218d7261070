package dev.coppice.client;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.CollectionSpec;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sorts one run of an import's rows by cell, so that a batch concerns few cells however many there
 * are. The vectors and payloads wait in a temporary file.
 */
final class CellSorter implements AutoCloseable {
  /** The ids, offsets, sort keys and a permutation, with the unused capacity of a list. */
  static final int HEAP_BYTES_PER_ROW = 44;

  /** Each routing task needs a copy of the tree. */
  private static final int MAX_TASK_COUNT = 8;

  private static final int CHUNK_BYTES = 1 << 20;
  private static final long CELL_MASK = -1L << Integer.SIZE;

  private final CollectionSpec collection;
  private final int dimension;
  private final FileChannel file;
  private final LongArrayList ids = new LongArrayList();

  /** The start of each row in the file, and then the end of the last. */
  private final LongArrayList offsets = LongArrayList.of(0);

  CellSorter(CollectionSpec collection, Path temporaryDirectory) throws IOException {
    this.collection = collection;
    dimension = collection.dimension();
    Path path = Files.createTempFile(temporaryDirectory, "coppice-import", null);
    file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
  }

  /** Appends rows whose vectors are finite. A failed call adds none. */
  void add(PointBatch points) throws IOException {
    int rowCount = points.ids().length;
    long[] rowEnds = new long[rowCount];
    long position = getByteCount();
    ByteBuffer bytes =
        ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, points.getByteCount()))
            .order(ByteOrder.nativeOrder());
    for (int row = 0; row < rowCount; row++) {
      byte[] payload = points.getPayload(row);
      if (bytes.remaining() < getVectorBytes() + payload.length) {
        position = writeBytes(bytes, position);
      }
      bytes.asFloatBuffer().put(points.vectors(), row * dimension, dimension);
      bytes.position(bytes.position() + getVectorBytes()).put(payload);
      rowEnds[row] = position + bytes.position();
    }
    writeBytes(bytes, position);
    ids.addElements(ids.size(), points.ids());
    offsets.addElements(offsets.size(), rowEnds);
  }

  /** Returns the size of the file. */
  long getByteCount() {
    return getOffset(ids.size());
  }

  /**
   * Empties {@code bytes} into the file at {@code position}, and returns the position after them.
   */
  private long writeBytes(ByteBuffer bytes, long position) throws IOException {
    bytes.flip();
    while (bytes.hasRemaining()) {
      file.write(bytes, position + bytes.position());
    }
    long endPosition = position + bytes.limit();
    bytes.clear();
    return endPosition;
  }

  LongStream streamIds() {
    return ids.longStream();
  }

  /** Passes all rows to {@code onRows}, cell by cell. The rows of one id keep their order. */
  void emitRows(List<TreeNode> treeNodes, Consumer<PointBatch> onRows) throws IOException {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment rows = file.map(FileChannel.MapMode.READ_ONLY, 0, getOffset(ids.size()), arena);
      long[] keys = computeKeys(treeNodes, rows);
      assignRepeatedIdsToLastCell(keys);
      Arrays.sort(keys);
      for (int start = 0, end; start < keys.length; start = end) {
        long byteCount = 0;
        for (end = start; end < keys.length && byteCount < CHUNK_BYTES; end++) {
          byteCount += getOffset((int) keys[end] + 1) - getOffset((int) keys[end]);
        }
        onRows.accept(readRows(rows, Arrays.copyOfRange(keys, start, end)));
      }
    }
  }

  private PointBatch readRows(MemorySegment rows, long[] keys) {
    var points =
        new PointBatch(
            new long[keys.length], new float[keys.length * dimension], new ArrayList<>());
    for (int index = 0; index < keys.length; index++) {
      int row = (int) keys[index];
      points.ids()[index] = ids.getLong(row);
      copyRow(rows, row, points.vectors(), index * dimension);
      points.payloads().add(readPayload(rows, row));
    }
    return points;
  }

  private byte[] readPayload(MemorySegment rows, int row) {
    long offset = getOffset(row) + getVectorBytes();
    long byteCount = getOffset(row + 1) - offset;
    return byteCount == 0
        ? Payloads.NONE
        : rows.asSlice(offset, byteCount).toArray(ValueLayout.JAVA_BYTE);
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
              RoutingTree tree = RoutingTree.create(collection.getRoutingDimension(), treeNodes);
              float[] vector = new float[dimension];
              long endRow = (task + 1L) * keys.length / taskCount;
              for (int row = (int) ((long) task * keys.length / taskCount); row < endRow; row++) {
                copyRow(rows, row, vector, 0);
                byte[] payload =
                    collection.partitionKey() == null ? Payloads.NONE : readPayload(rows, row);
                long label =
                    tree.findLikelyLeaf(collection.getRoutingVector(vector, payload)).owner();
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
    return offsets.getLong(row);
  }

  private int getVectorBytes() {
    return dimension * Float.BYTES;
  }
}
