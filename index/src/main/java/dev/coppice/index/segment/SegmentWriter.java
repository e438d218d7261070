package dev.coppice.index.segment;

import dev.coppice.index.column.ColumnBuilder;
import dev.coppice.index.part.PartEncoder;
import dev.coppice.index.part.PartEncoder.EncodedPart;
import dev.coppice.index.part.SupportTable;
import dev.coppice.payload.Field;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** Builds one segment file (see {@link SegmentHeader}) from the live rows of some views. */
public final class SegmentWriter {
  private final List<RowView> views;
  private final int dimension;
  private final BooleanSupplier isCancelled;

  // The origin of each input row. Input rows are the live rows of all views, in order.
  private final int[] viewIndexes;
  private final int[] sourceRows;

  /** The input row that each row of the file holds. */
  private final int[] order;

  /**
   * Prepares to write the live rows of {@code views}.
   *
   * @param isCancelled once it returns true, {@link #buildFile} throws {@link
   *     CancellationException}
   */
  public SegmentWriter(int dimension, List<RowView> views, BooleanSupplier isCancelled) {
    this.isCancelled = isCancelled;
    this.views = views;
    int rowCount = views.stream().mapToInt(RowView::getLiveRowCount).sum();
    this.dimension = dimension;
    viewIndexes = new int[rowCount];
    sourceRows = new int[rowCount];
    order = new int[rowCount];
    int input = 0;
    for (int index = 0; index < views.size(); index++) {
      RowView view = views.get(index);
      for (int row = view.findLiveRow(0); row < view.rowCount(); row = view.findLiveRow(row + 1)) {
        viewIndexes[input] = index;
        sourceRows[input] = row;
        order[input] = input;
        input++;
      }
    }
  }

  /**
   * Returns the contents of the file, in memory from {@code allocateZeros}.
   *
   * @param columnFields those that get a column, if any row has a payload
   */
  public MemorySegment buildFile(
      boolean hasCodes, List<Field> columnFields, LongFunction<MemorySegment> allocateZeros) {

    List<EncodedPart> parts = hasCodes ? encodeParts() : List.of();
    Map<SectionType, Long> sizes = new EnumMap<>(getRowSectionSizes(dimension, order.length));
    sizes.putAll(PartSections.getSizes(parts));
    long payloadBytes = countPayloadBytes();
    if (payloadBytes > 0) {
      sizes.put(SectionType.PAYLOADS, PayloadSection.getByteCount(order.length, payloadBytes));
    }
    List<int[]> columns =
        ColumnBuilder.encodeColumns(
            payloadBytes > 0 ? columnFields : List.of(),
            order.length,
            row -> readPayload(order[row]));
    if (!columns.isEmpty()) {
      sizes.put(SectionType.COLUMNS, SegmentColumns.getByteCount(columns));
    }
    int supportCount = SupportTable.getWordCount(parts);
    if (supportCount > 0) {
      sizes.put(SectionType.SUPPORTS, (long) supportCount * Integer.BYTES);
    }
    long lookupBytes = LookupSection.getByteCount(parts.stream().map(EncodedPart::model).toList());
    if (lookupBytes > 0) {
      sizes.put(SectionType.LOOKUP_CODES, lookupBytes);
    }
    checkCancellation();
    MemorySegment file = allocateZeros.apply(SectionTable.getFileBytes(sizes));
    SectionTable table = SectionTable.divideFile(file, sizes);
    var vectors = new VectorSection(table, dimension, order.length);
    IdIndex.Parameters ids = IdIndex.write(table, writeRows(table, vectors));
    PartSections.open(table).writeParts(parts);
    if (supportCount > 0) {
      // The file has the rows of a part in sequence, and the inputs at random positions.
      int[] supports = SupportTable.computeWords(vectors::copyVector, parts);
      MemorySegment.copy(
          supports, 0, table.getSection(SectionType.SUPPORTS), FileLayouts.INT, 0, supports.length);
    }
    if (table.hasSection(SectionType.LOOKUP_CODES)) {
      LookupSection.writeCodes(table.getSection(SectionType.LOOKUP_CODES), parts);
    }
    SegmentColumns.write(table, columns);
    int sectionCount = table.write();
    new SegmentHeader(
            SegmentHeader.CURRENT_VERSION, dimension, order.length, parts.size(), ids, sectionCount)
        .write(file);
    return file;
  }

  /** Returns the sizes of the sections that depend only on the number of rows. */
  static Map<SectionType, Long> getRowSectionSizes(int dimension, int rowCount) {
    return Map.of(
        SectionType.VECTORS, VectorSection.getByteCount(dimension, rowCount),
        SectionType.KEYS, KeySection.getByteCount(rowCount),
        SectionType.ID_TABLE, IdIndex.getTableBytes(rowCount),
        SectionType.ID_FILTER, IdIndex.getFilterBytes(rowCount));
  }

  /** After {@link #buildFile}: for each view, the row in the file of each of its live rows. */
  public int[][] createRowMapping() {
    int[][] mapping = new int[views.size()][];
    Arrays.setAll(mapping, index -> new int[views.get(index).rowCount()]);
    for (int row = 0; row < order.length; row++) {
      mapping[viewIndexes[order[row]]][sourceRows[order[row]]] = row;
    }
    return mapping;
  }

  private List<EncodedPart> encodeParts() {
    List<EncodedPart> parts =
        PartEncoder.encodeRows(
            this::copyVector,
            input -> getSource(input).getId(sourceRows[input]),
            order.length,
            dimension,
            this::checkCancellation);
    int firstRow = 0;
    for (EncodedPart part : parts) {
      System.arraycopy(part.rows(), 0, order, firstRow, part.rows().length);
      firstRow += part.rows().length;
    }
    return parts;
  }

  /** Not called for each row: the first exception would discard the compiled loops over rows. */
  private void checkCancellation() {
    if (isCancelled.getAsBoolean()) {
      throw new CancellationException();
    }
  }

  private RowSource getSource(int input) {
    return views.get(viewIndexes[input]).source();
  }

  private void copyVector(int input, float[] target, int offset) {
    getSource(input).copyVector(sourceRows[input], target, offset);
  }

  private long countPayloadBytes() {
    long byteCount = 0;
    for (int input = 0; input < order.length; input++) {
      byteCount += readPayload(input).length;
    }
    return byteCount;
  }

  private byte[] readPayload(int input) {
    byte[] payload = getSource(input).readPayload(sourceRows[input]);
    if (payload == null) {
      throw new IllegalStateException(
          "the payload of row=%d fails its checksum".formatted(sourceRows[input]));
    }
    return payload;
  }

  /** Writes the vectors, keys and payloads, and returns the ids. */
  private long[] writeRows(SectionTable table, VectorSection vectors) {
    var keys = new KeySection(table, vectors, order.length);
    float[] vector = new float[dimension];
    long[] ids = new long[order.length];
    long[] versions = new long[order.length];
    // The cache misses of several rows overlap only in a short loop.
    for (int row = 0; row < order.length; row++) {
      RowSource source = getSource(order[row]);
      ids[row] = source.getId(sourceRows[order[row]]);
      versions[row] = source.getVersion(sourceRows[order[row]]);
    }
    for (int row = 0; row < order.length; row++) {
      copyVector(order[row], vector, 0);
      vectors.writeVector(row, vector);
    }
    var checksum = new RowChecksum();
    for (int row = 0; row < order.length; row++) {
      keys.writeKey(row, ids[row], versions[row], checksum);
    }
    if (table.hasSection(SectionType.PAYLOADS)) {
      var payloads = new PayloadSection(table, keys, order.length);
      for (int row = 0; row < order.length; row++) {
        payloads.writePayload(row, readPayload(order[row]));
      }
    }
    return ids;
  }
}
