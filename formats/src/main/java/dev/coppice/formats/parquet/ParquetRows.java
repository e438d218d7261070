package dev.coppice.formats.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.reader.BatchSizing;
import dev.hardwood.internal.reader.FlatRowReader;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.NestedRowReader;
import dev.hardwood.internal.reader.RowGroupIterator;
import dev.hardwood.internal.schema.ProjectedSchema;
import dev.hardwood.internal.schema.ReadProjection;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Opens a row reader. Hardwood's own builder sizes batches without regard to the length of text,
 * and reads a column chunk of over 2 GiB only if the file has an offset index.
 */
final class ParquetRows {
  private static final long TEXT_BYTES_PER_BATCH = 4 << 20;

  /** A dictionary hides the size of repeated values. With the largest payloads, this is 64 MiB. */
  private static final int MAX_TEXT_ROWS_PER_BATCH = 1024;

  private ParquetRows() {}

  static RowReader openReader(
      MappedParquetFile input,
      ParquetFileReader file,
      HardwoodContext context,
      ColumnProjection projection)
      throws IOException {
    FileSchema schema = file.getFileSchema();
    ProjectedSchema projected = ProjectedSchema.create(schema, projection, true);
    List<RowGroup> groups =
        file.getFileMetaData().rowGroups().stream()
            .filter(group -> group.numRows() > 0)
            .map(group -> indexPages(input, group, projected))
            .toList();
    var contextImpl = (HardwoodContextImpl) context;
    var iterator = new RowGroupIterator(List.of(input), contextImpl, /* maxRows= */ 0);
    var columns = ReadProjection.of(projected);
    iterator.setFirstFile(schema, groups);
    iterator.initialize(columns, null, false);
    int rowCount = computeBatchRowCount(projected, groups);
    return schema.isFlatSchema()
        ? FlatRowReader.create(iterator, schema, columns, contextImpl, null, 0, rowCount)
        : NestedRowReader.create(iterator, schema, columns, contextImpl, false, null, 0, rowCount);
  }

  /** Checks the pages of the projected chunks, and gives each oversized chunk an offset index. */
  private static RowGroup indexPages(
      MappedParquetFile input, RowGroup group, ProjectedSchema projected) {
    var chunks = new ArrayList<>(group.columns());
    for (ColumnSchema column : projected.getProjectedColumns()) {
      var chunk = chunks.get(column.columnIndex());
      var pages =
          ParquetPages.listDataPages(input.getContent(), chunk, column.fieldPath().topLevelName());
      if (chunk.metaData().totalCompressedSize() > Integer.MAX_VALUE) {
        chunks.set(column.columnIndex(), input.addOffsetIndex(chunk, pages));
      }
    }
    return new RowGroup(chunks, group.totalByteSize(), group.numRows());
  }

  private static int computeBatchRowCount(ProjectedSchema projected, List<RowGroup> groups) {
    int rowCount =
        BatchSizing.computeOptimalBatchSize(
            projected, BatchSizing.valuesPerRow(projected, groups), BatchSizing.totalRows(groups));
    for (RowGroup group : groups) {
      long textBytes =
          projected.getProjectedColumns().stream()
              .filter(column -> column.type() == PhysicalType.BYTE_ARRAY)
              .map(column -> group.columns().get(column.columnIndex()))
              .mapToLong(chunk -> chunk.metaData().totalUncompressedSize())
              .sum();
      if (textBytes > 0) {
        long fittingCount = TEXT_BYTES_PER_BATCH / Math.ceilDiv(textBytes, group.numRows());
        rowCount = Math.min(rowCount, Math.clamp(fittingCount, 1, MAX_TEXT_ROWS_PER_BATCH));
      }
    }
    return rowCount;
  }
}
