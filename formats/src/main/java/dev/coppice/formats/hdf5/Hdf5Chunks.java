package dev.coppice.formats.hdf5;

import static io.jhdf.Constants.UNDEFINED_ADDRESS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.ning.compress.lzf.LZFException;
import com.ning.compress.lzf.util.ChunkDecoderFactory;
import dev.coppice.formats.input.TextValues;
import io.jhdf.ObjectHeader;
import io.jhdf.btree.BTreeV1;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import io.jhdf.dataset.chunked.DatasetInfo;
import io.jhdf.dataset.chunked.indexing.BTreeIndex;
import io.jhdf.dataset.chunked.indexing.FixedArrayIndex;
import io.jhdf.dataset.chunked.indexing.ImplicitChunkIndex;
import io.jhdf.dataset.chunked.indexing.SingleChunkIndex;
import io.jhdf.exceptions.HdfException;
import io.jhdf.filter.FilterManager;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessage;
import io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4;
import io.jhdf.object.message.FilterPipelineMessage;
import io.jhdf.object.message.FilterPipelineMessage.FilterInfo;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads a chunked HDF5 dataset with one or two axes through jhdf's indexes and filters. Its own
 * reader, in version 0.13, returns wrong values: it numbers chunks by the current shape instead of
 * the maximum shape, returns zeros for unwritten chunks, and ignores checksums and filter masks.
 */
final class Hdf5Chunks {
  private static final int FLETCHER32_FILTER = 3;
  private static final int LZF_FILTER = 32_000;
  private static final long FLETCHER_MODULUS = 0xFFFF;
  private static final long UNLIMITED = -1;

  private record Position(long firstRow, long firstColumn) {}

  private final ChunkedDatasetBase dataset;
  private final HdfBackingStorage storage;
  private final List<FilterInfo> filters;
  private final int elementBytes;
  private final int columnCount;
  private final int chunkRowCount;
  private final int chunkColumnCount;
  private final int chunkBytes;
  private final Map<Position, Chunk> chunks = new HashMap<>();

  /** The decoded chunks that start at {@link #decodedFirstRow}, from left to right. */
  private final byte[][] decodedChunks;

  private long decodedFirstRow = -1;

  Hdf5Chunks(ChunkedDatasetBase dataset) {
    this.dataset = dataset;
    storage = dataset.getHdfFile().getHdfBackingStorage();
    ObjectHeader header = dataset.getHeader();
    filters =
        header.hasMessageOfType(FilterPipelineMessage.class)
            ? header.getMessageOfType(FilterPipelineMessage.class).getFilters()
            : List.of();
    elementBytes = dataset.getDataType().getSize();
    int[] chunkShape = dataset.getChunkDimensions();
    boolean isMatrix = chunkShape.length == 2;
    columnCount = isMatrix ? Math.toIntExact(dataset.getDimensionsAsLong()[1]) : 1;
    chunkRowCount = chunkShape[0];
    chunkColumnCount = isMatrix ? chunkShape[1] : 1;
    chunkBytes = Math.toIntExact((long) chunkRowCount * chunkColumnCount * elementBytes);
    decodedChunks = new byte[Math.ceilDiv(columnCount, chunkColumnCount)][];
    try {
      readIndex(header.getMessageOfType(DataLayoutMessage.class));
    } catch (HdfException e) {
      if (Arrays.equals(dataset.getMaxSize(), dataset.getDimensionsAsLong())) {
        throw e;
      }
      throw createSparseIndexError(TextValues.describeRootCause(e));
    }
  }

  /** jhdf also parses the index pages that HDF5 leaves uninitialized until they have a chunk. */
  private IllegalArgumentException createSparseIndexError(String cause) {
    return new IllegalArgumentException(
        ("%s has unwritten chunks within its maxshape, or a damaged chunk index (%s); if h5py"
                + " reads it, copy it to a dataset without maxshape")
            .formatted(dataset.getPath(), cause));
  }

  /** Returns the elements of the rows, row-major and in the file's byte order. */
  ByteBuffer readRows(long firstRow, int count) {
    var rows = ByteBuffer.allocate(count * columnCount * elementBytes);
    for (long row = firstRow; row < firstRow + count; row++) {
      int rowInChunk = (int) (row % chunkRowCount);
      long firstRowOfChunk = row - rowInChunk;
      if (firstRowOfChunk != decodedFirstRow) {
        Arrays.setAll(
            decodedChunks,
            index -> decodeChunk(new Position(firstRowOfChunk, (long) index * chunkColumnCount)));
        decodedFirstRow = firstRowOfChunk;
      }
      for (int index = 0; index < decodedChunks.length; index++) {
        rows.put(
            decodedChunks[index],
            rowInChunk * chunkColumnCount * elementBytes,
            Math.min(chunkColumnCount, columnCount - index * chunkColumnCount) * elementBytes);
      }
    }
    return rows.flip();
  }

  private void readIndex(DataLayoutMessage layout) {
    int[] chunkShape = dataset.getChunkDimensions();
    if (layout instanceof ChunkedDataLayoutMessage tree) {
      if (tree.getBTreeAddress() != UNDEFINED_ADDRESS) {
        addChunks(
            BTreeV1.createDataBTree(storage, tree.getBTreeAddress(), chunkShape.length).getChunks(),
            false);
      }
    } else if (layout instanceof ChunkedDataLayoutMessageV4 index
        && index.getAddress() != UNDEFINED_ADDRESS) {
      long address = index.getAddress();
      var info = new DatasetInfo(chunkBytes, dataset.getMaxSize(), chunkShape);
      switch (index.getIndexingType()) {
        case ChunkedDataLayoutMessageV4.SINGLE_CHUNK_INDEX ->
            addChunks(new SingleChunkIndex(index, info).getAllChunks(), false);
        case ChunkedDataLayoutMessageV4.IMPLICIT_INDEX ->
            addChunks(new ImplicitChunkIndex(address, info).getAllChunks(), false);
        case ChunkedDataLayoutMessageV4.FIXED_ARRAY_INDEX ->
            addChunks(new FixedArrayIndex(storage, address, info).getAllChunks(), false);
        case ChunkedDataLayoutMessageV4.EXTENSIBLE_ARRAY_INDEX -> readExtensibleArray(address);
        case ChunkedDataLayoutMessageV4.B_TREE_V2_INDEX ->
            addChunks(new BTreeIndex(storage, address, info).getAllChunks(), false);
        default ->
            throw new IllegalArgumentException(
                "chunk index type=%d is unknown".formatted(index.getIndexingType()));
      }
    }
  }

  /** This index lists chunks with the unlimited axis as the slowest, and must be complete. */
  private void readExtensibleArray(long address) {
    long[] shape = dataset.getDimensionsAsLong().clone();
    long[] maxShape = dataset.getMaxSize().clone();
    int[] chunkShape = dataset.getChunkDimensions().clone();
    boolean isTransposed = maxShape[0] != UNLIMITED;
    if (isTransposed) {
      shape = new long[] {shape[1], shape[0]};
      maxShape = new long[] {maxShape[1], maxShape[0]};
      chunkShape = new int[] {chunkShape[1], chunkShape[0]};
    }
    maxShape[0] = shape[0];
    long expectedCount = 1;
    for (int axis = 0; axis < shape.length; axis++) {
      expectedCount *= Math.ceilDiv(maxShape[axis], chunkShape[axis]);
    }
    Collection<Chunk> entries =
        Hdf5ExtensibleArray.readChunks(
            storage, address, new DatasetInfo(chunkBytes, maxShape, chunkShape));
    if (entries.size() != expectedCount) {
      throw new IllegalArgumentException(
          ("%s has unwritten chunks within its maxshape: %d of %d are readable; write all rows,"
                  + " and copy them to a dataset without maxshape")
              .formatted(dataset.getPath(), entries.size(), expectedCount));
    }
    addChunks(entries, isTransposed);
  }

  private void addChunks(Collection<Chunk> entries, boolean isTransposed) {
    for (Chunk chunk : entries) {
      long[] offset = Arrays.copyOf(chunk.getChunkOffset(), 2);
      if (chunk.getAddress() != UNDEFINED_ADDRESS) {
        chunks.put(new Position(offset[isTransposed ? 1 : 0], offset[isTransposed ? 0 : 1]), chunk);
      }
    }
  }

  private byte[] decodeChunk(Position position) {
    Chunk chunk = chunks.get(position);
    if (chunk == null) {
      throw createChunkError(position, "was never written; write it, or resize the dataset");
    }
    var bytes = new byte[chunk.getSize()];
    storage.readBufferFromAddress(chunk.getAddress(), bytes.length).get(bytes);
    for (int index = filters.size() - 1; index >= 0; index--) {
      FilterInfo filter = filters.get(index);
      if (chunk.getFilterMask().get(index)) {
        continue;
      }
      if (filter.getId() == FLETCHER32_FILTER) {
        if (!hasValidFletcher32(bytes)) {
          throw createChunkError(position, "is corrupt: its Fletcher32 checksum does not match");
        }
        bytes = Arrays.copyOf(bytes, bytes.length - Integer.BYTES);
      } else if (filter.getId() == LZF_FILTER) {
        bytes = decodeLzf(bytes, position);
      } else if (filter.getId() == BitshuffleDecoder.FILTER_ID) {
        bytes = BitshuffleDecoder.decodeChunk(bytes, filter.getData());
      } else {
        bytes = FilterManager.getPipeline(List.of(filter)).decode(bytes);
      }
    }
    if (bytes.length != chunkBytes) {
      throw createChunkError(
          position,
          "is corrupt: it has %d bytes instead of %d".formatted(bytes.length, chunkBytes));
    }
    return bytes;
  }

  /** jhdf's filter takes a chunk that compression did not shorten for an uncompressed one. */
  private byte[] decodeLzf(byte[] encoded, Position position) {
    var decoded = new byte[chunkBytes];
    try {
      ChunkDecoderFactory.safeInstance()
          .decodeChunk(encoded, 0, encoded.length, decoded, 0, chunkBytes);
    } catch (LZFException e) {
      throw createChunkError(position, "is corrupt: " + e.getMessage());
    }
    return decoded;
  }

  /** The sums cover big-endian 16-bit words, and follow the data in little-endian order. */
  private static boolean hasValidFletcher32(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    if (length < 0) {
      return false;
    }
    long sum = 0;
    long sumOfSums = 0;
    for (int index = 0; index < length; index += 2) {
      int word = (bytes[index] & 0xFF) << 8 | (index + 1 < length ? bytes[index + 1] & 0xFF : 0);
      sum = (sum + word) % FLETCHER_MODULUS;
      sumOfSums += sum;
    }
    ByteBuffer stored = ByteBuffer.wrap(bytes, length, Integer.BYTES).order(LITTLE_ENDIAN);
    return stored.getChar() % FLETCHER_MODULUS == sum
        && stored.getChar() % FLETCHER_MODULUS == sumOfSums % FLETCHER_MODULUS;
  }

  private IllegalArgumentException createChunkError(Position position, String cause) {
    return new IllegalArgumentException(
        "%s: the chunk at row %d, column %d %s"
            .formatted(dataset.getPath(), position.firstRow(), position.firstColumn(), cause));
  }
}
