package dev.coppice.index.segment;

import static dev.coppice.index.segment.SegmentLayout.FLOAT;
import static dev.coppice.index.segment.SegmentLayout.INT;
import static dev.coppice.index.segment.SegmentLayout.LONG;

import dev.coppice.index.kernel.CheckedChunks;
import dev.coppice.index.part.PartModel;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A mapped segment file (see {@link SegmentLayout}). Immutable; every read is bounds-checked. */
public final class Segment implements RowSource {
  /** The most rows that the format can hold. */
  public static final int MAX_ROW_COUNT = SegmentLayout.SLOT_ROW_MASK;

  private static final int LINE_BYTES = SegmentLayout.ALIGNMENT_BYTES;

  private final long fileId;
  private final MemorySegment file;
  private final int checksum;
  private final int dimension;
  private final int rowCount;
  private final int slotCount;
  private final long minId;
  private final long maxId;
  private final long hashSeed;
  private final MemorySegment vectors;
  private final SegmentLayout layout;
  private final long keysOffset;
  private final long keyBytes;
  private final MemorySegment idTable;
  private final MemorySegment filter;
  private final int filterWordCount;
  private final CheckedChunks idTableLines;
  private final CheckedChunks filterLines;
  private volatile @Nullable CheckedChunks checkedVectors;

  /** The checksums of the rows, in a format that stores none; otherwise empty. */
  private final int[] computedRowChecksums;

  private final List<Part> parts = new ArrayList<>();

  // The balls of all parts, contiguous because a query that misses the segment reads only these.
  private final float[] centroids;
  private final double[] radii;

  /** Parses a file that passed {@link #checkFile}, or that this process just wrote. */
  public Segment(long fileId, MemorySegment file) {
    this.fileId = fileId;
    this.file = file;
    checksum = file.get(INT, SegmentLayout.CHECKSUM_OFFSET);
    dimension = file.get(INT, SegmentLayout.DIMENSION_OFFSET);
    rowCount = file.get(INT, SegmentLayout.ROW_COUNT_OFFSET);
    minId = file.get(LONG, SegmentLayout.MIN_ID_OFFSET);
    maxId = file.get(LONG, SegmentLayout.MAX_ID_OFFSET);
    hashSeed = file.get(LONG, SegmentLayout.HASH_SEED_OFFSET);
    layout = new SegmentLayout(file.get(INT, SegmentLayout.VERSION_OFFSET), dimension, rowCount);
    slotCount = layout.getSlotCount();
    vectors = file.asSlice(SegmentLayout.HEADER_BYTES, (long) rowCount * layout.getVectorBytes());
    keysOffset = layout.getKeysOffset();
    keyBytes = layout.getKeyBytes();
    idTable = file.asSlice(0, layout.getFilterOffset()).asSlice(layout.getIdTableOffset());
    idTableLines = new CheckedChunks(idTable, LINE_BYTES);
    filterWordCount = layout.getFilterWordCount();
    filter = file.asSlice(0, layout.getPartsOffset()).asSlice(layout.getFilterOffset());
    filterLines = new CheckedChunks(filter, LINE_BYTES);
    computedRowChecksums = new int[layout.hasRowChecksums() ? 0 : rowCount];
    var rowChecksum = new RowChecksum();
    Arrays.setAll(computedRowChecksums, row -> computeRowChecksum(row, rowChecksum));
    readParts(layout.getPartsOffset());
    centroids = new float[parts.size() * dimension];
    radii = new double[parts.size()];
    for (int index = 0; index < parts.size(); index++) {
      PartModel model = parts.get(index).model();
      System.arraycopy(model.featureMap().centroid(), 0, centroids, index * dimension, dimension);
      radii[index] = model.radius();
    }
  }

  private void readParts(long partsOffset) {
    long offset = partsOffset;
    int firstRow = 0;
    for (int index = 0; index < file.get(INT, SegmentLayout.PART_COUNT_OFFSET); index++) {
      ByteBuffer buffer = file.asSlice(offset).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
      PartModel model = PartModelCodec.readModel(layout.formatVersion(), buffer);
      if (model.featureMap().centroid().length != dimension) {
        throw new IllegalArgumentException(
            "part %d has dimension=%d, expected %d"
                .formatted(index, model.featureMap().centroid().length, dimension));
      }
      offset = SegmentLayout.alignOffset(offset + buffer.position());
      parts.add(
          Part.create(
              model,
              firstRow,
              layout.sortsIdenticalRows() && model.hasIdenticalRows(),
              file.asSlice(offset)));
      offset += model.getBoxBytes() + model.getCodeBytes();
      firstRow += model.rowCount();
    }
  }

  /**
   * Checks the header and checksum of a file.
   *
   * @throws IllegalArgumentException naming the first field that is wrong
   */
  public static void checkFile(MemorySegment file) {
    if (file.byteSize() < SegmentLayout.HEADER_BYTES) {
      throw new IllegalArgumentException(
          "size=%d is less than a header".formatted(file.byteSize()));
    }
    checkField("magic", file.get(INT, SegmentLayout.MAGIC_OFFSET), SegmentLayout.MAGIC);
    int formatVersion = file.get(INT, SegmentLayout.VERSION_OFFSET);
    if (formatVersion < SegmentLayout.MIN_FORMAT_VERSION
        || formatVersion > SegmentLayout.FORMAT_VERSION) {
      checkField("formatVersion", formatVersion, SegmentLayout.FORMAT_VERSION);
    }
    checkField("size", file.byteSize(), file.get(LONG, SegmentLayout.FILE_SIZE_OFFSET));
    checkField(
        "checksum",
        SegmentLayout.computeChecksum(file),
        file.get(INT, SegmentLayout.CHECKSUM_OFFSET));
  }

  private static void checkField(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalArgumentException("%s=%d, expected %d".formatted(name, actual, expected));
    }
  }

  /** Returns the id of the file. */
  public long getFileId() {
    return fileId;
  }

  /** Returns the mapping of the whole file. */
  public MemorySegment getFile() {
    return file;
  }

  /** Returns the checksum in the header. */
  public int getChecksum() {
    return checksum;
  }

  /** Returns the length of a vector. */
  public int getDimension() {
    return dimension;
  }

  /**
   * Computes the checksums that scans need, unless they exist. They take 8 bytes of heap per row. A
   * searchable store calls this as soon as the file is verified.
   */
  public void computeVectorChecksums() {
    if (checkedVectors == null) {
      checkedVectors = new CheckedChunks(vectors, layout.getVectorBytes());
    }
  }

  /** Returns the vectors, one chunk per row. */
  public CheckedChunks getCheckedVectors() {
    computeVectorChecksums();
    return Objects.requireNonNull(checkedVectors);
  }

  @Override
  public int getPartCount() {
    return radii.length;
  }

  /** Returns one part. */
  public Part getPart(int index) {
    return parts.get(index);
  }

  /** Returns the row-major centroids of the parts. The caller must not modify them. */
  public float[] getCentroids() {
    return centroids;
  }

  /** Returns at least the distance from a part's centroid to any of its rows. */
  public double getRadius(int partIndex) {
    return radii[partIndex];
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long getByteCount() {
    return file.byteSize();
  }

  @Override
  public long getId(int row) {
    return file.get(LONG, getKeyOffset(row));
  }

  @Override
  public long getVersion(int row) {
    return file.get(LONG, getKeyOffset(row) + Long.BYTES);
  }

  private long getKeyOffset(int row) {
    return keysOffset + row * keyBytes;
  }

  /** Returns whether a row matches its checksum. */
  public boolean isRowIntact(int row, RowChecksum rowChecksum) {
    int expectedChecksum =
        layout.hasRowChecksums()
            ? file.get(INT, getKeyOffset(row) + SegmentLayout.ROW_CHECKSUM_OFFSET)
            : computedRowChecksums[row];
    return computeRowChecksum(row, rowChecksum) == expectedChecksum;
  }

  private int computeRowChecksum(int row, RowChecksum rowChecksum) {
    return rowChecksum.computeChecksum(
        file, layout.getVectorOffset(row), layout.getVectorBytes(), getKeyOffset(row));
  }

  @Override
  public void copyVector(int row, float[] target, int offset) {
    MemorySegment.copy(
        vectors, FLOAT, (long) row * dimension * Float.BYTES, target, offset, dimension);
  }

  @Override
  public int findRow(long id, long maxVersion, DeletionBitmap deletions, RowChecksum rowChecksum) {
    if (id < minId || id > maxId) {
      return NO_ROW;
    }
    long hash = SegmentLayout.hashId(id, hashSeed);
    int filterIndex = SegmentLayout.getFirstSlot(hash, filterWordCount);
    long filterWord = filter.getAtIndex(LONG, filterIndex);
    // Unlike the probe loop this branch is predictable, so cache misses overlap across segments.
    if ((SegmentLayout.getFilterBits(hash) & ~filterWord) != 0) {
      return filterLines.isIntact(filterIndex / (LINE_BYTES / Long.BYTES)) ? NO_ROW : DAMAGED;
    }
    int best = NO_ROW;
    int slot = SegmentLayout.getFirstSlot(hash, slotCount);
    while (idTableLines.isIntact(slot / (LINE_BYTES / Integer.BYTES))) {
      int entry = idTable.getAtIndex(INT, slot);
      if (entry == 0) {
        return best;
      }
      if (SegmentLayout.getFingerprint(entry) == SegmentLayout.getFingerprint(hash)) {
        int row = (entry & SegmentLayout.SLOT_ROW_MASK) - 1;
        if (!isRowIntact(row, rowChecksum)) {
          return DAMAGED;
        }
        best = getId(row) == id ? chooseRow(best, row, maxVersion, deletions) : best;
      }
      slot = slot + 1 == slotCount ? 0 : slot + 1;
    }
    return DAMAGED;
  }
}
