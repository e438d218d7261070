package dev.coppice.index.segment;

import dev.coppice.index.kernel.CheckedRows;
import dev.coppice.index.kernel.HeapCodeKernel;
import dev.coppice.index.kernel.LookupKernels;
import dev.coppice.index.part.PartModel;
import dev.coppice.index.part.scoring.PartBounds;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mapped segment file (see {@link SegmentHeader}). Immutable; every read is bounds-checked. */
public final class Segment implements RowSource {
  /** The most rows that the format can hold. */
  public static final int MAX_ROW_COUNT = IdIndex.SLOT_ROW_MASK;

  private final long fileId;
  private final MemorySegment file;
  private final int checksum;
  private final int dimension;
  private final int rowCount;
  private final int partCount;
  private final VectorSection vectors;
  private final KeySection keys;
  private final @Nullable PayloadSection payloads;
  private final SegmentColumns columns;
  private final IdIndex idIndex;
  private final Part[] parts;
  private final PartBounds partBounds;
  private final long loadedCodeBytes;
  private volatile @Nullable CheckedRows checkedRows;

  /**
   * Parses a file that passed {@link #checkFile}, or that this process just wrote.
   *
   * @param maxLoadedCodeBytes the most heap that copies of its codes may take; otherwise it loads
   *     none
   */
  public Segment(long fileId, MemorySegment file, long maxLoadedCodeBytes) {
    this.fileId = fileId;
    this.file = file;
    checksum = SegmentHeader.readChecksum(file);
    SegmentHeader header = SegmentHeader.read(file);
    dimension = header.dimension();
    rowCount = header.rowCount();
    boolean isLegacy = LegacyFormat.isLegacy(header.formatVersion());
    SectionTable table =
        isLegacy
            ? LegacyFormat.divideFile(file, header.formatVersion(), dimension, rowCount)
            : SectionTable.read(file, header.sectionCount());
    vectors = new VectorSection(table, dimension, rowCount);
    keys =
        header.formatVersion() == 2
            ? LegacyFormat.readVersion2Keys(table, vectors, rowCount)
            : new KeySection(table, vectors, rowCount);
    payloads =
        table.hasSection(SectionType.PAYLOADS) ? new PayloadSection(table, keys, rowCount) : null;
    columns = new SegmentColumns(payloads, table, rowCount);
    idIndex = new IdIndex(table, header.ids(), rowCount);
    List<Part> storedParts =
        (isLegacy ? LegacyFormat.openParts(table) : PartSections.open(table)).readParts(header);
    long loadableBytes = getLoadableCodeBytes(table, storedParts);
    loadedCodeBytes = loadableBytes <= maxLoadedCodeBytes ? loadableBytes : 0;
    if (loadedCodeBytes > 0) {
      storedParts =
          LookupKernels.IS_SUPPORTED
              ? LookupSection.addCodes(table.getSection(SectionType.LOOKUP_CODES), storedParts)
              : storedParts.stream().map(Part::withHeapCodes).toList();
    }
    int[] supports =
        table.hasSection(SectionType.SUPPORTS)
            ? table.getSection(SectionType.SUPPORTS).toArray(FileLayouts.INT)
            : new int[0];
    List<PartModel> models = storedParts.stream().map(Part::model).toList();
    partBounds = new PartBounds(models, dimension, supports);
    parts = WideParts.addByteCodes(storedParts, vectors, dimension).toArray(Part[]::new);
    partCount = parts.length;
  }

  /** Returns the size of the codes that this processor scores faster from the heap. */
  private static long getLoadableCodeBytes(SectionTable table, List<Part> parts) {
    if (LookupKernels.IS_SUPPORTED && table.hasSection(SectionType.LOOKUP_CODES)) {
      return table.getSection(SectionType.LOOKUP_CODES).byteSize();
    }
    return HeapCodeKernel.IS_SUPPORTED
        ? parts.stream().mapToLong(Part::getCopyableCodeBytes).sum()
        : 0;
  }

  /**
   * Checks the header and checksum of a file.
   *
   * @throws IllegalArgumentException naming the first field that is wrong
   */
  public static void checkFile(MemorySegment file) {
    SegmentHeader.checkFile(file);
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
    var _ = getCheckedRows();
  }

  /** Returns the vectors and keys. The first call computes their checksums. */
  public CheckedRows getCheckedRows() {
    CheckedRows rows = checkedRows;
    if (rows == null) {
      rows = keys.createCheckedRows();
      checkedRows = rows;
    }
    return rows;
  }

  @Override
  public int getPartCount() {
    return partCount;
  }

  /** Returns the size of the lookup codes or the copies of other codes on the heap. */
  public long getLoadedCodeBytes() {
    return loadedCodeBytes;
  }

  /** Returns one part. */
  public Part getPart(int index) {
    return parts[index];
  }

  /** Returns the bounds of all parts. A query that misses the segment reads only these. */
  public PartBounds getPartBounds() {
    return partBounds;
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
    return keys.getId(row);
  }

  @Override
  public long getVersion(int row) {
    return keys.getVersion(row);
  }

  @Override
  public long getPayloadBytes() {
    return payloads == null ? 0 : payloads.getPayloadBytes();
  }

  @Override
  public byte @Nullable [] readPayload(int row) {
    return payloads == null ? ByteArrays.EMPTY_ARRAY : payloads.readPayload(row);
  }

  public SegmentColumns getColumns() {
    return columns;
  }

  /** Returns whether a row matches its checksum. */
  public boolean isRowIntact(int row, RowChecksum rowChecksum) {
    return keys.isRowIntact(row, rowChecksum);
  }

  @Override
  public void copyVector(int row, float[] target, int offset) {
    vectors.copyVector(row, target, offset);
  }

  @Override
  public int findRow(long id, long maxVersion, DeletionBitmap deletions, RowChecksum rowChecksum) {
    return idIndex.findRow(this, id, maxVersion, deletions, rowChecksum);
  }
}
