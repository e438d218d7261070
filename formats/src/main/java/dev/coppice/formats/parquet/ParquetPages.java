package dev.coppice.formats.parquet;

import dev.coppice.formats.input.TextValues;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import java.lang.foreign.MemorySegment;
import java.util.function.Predicate;

/** Detects a page that ends beyond its column chunk, on which Hardwood 1.1 loops forever. */
final class ParquetPages {
  private static final int MAX_HEADER_BYTES = 1 << 30;

  private ParquetPages() {}

  /** Checks the pages of the top-level columns whose names match {@code isProjected}. */
  static void checkBounds(
      MemorySegment content, ParquetFileReader file, Predicate<String> isProjected) {
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      if (group.numRows() == 0) {
        continue;
      }
      for (int column = 0; column < file.getFileSchema().getColumnCount(); column++) {
        String name = file.getFileSchema().getColumn(column).fieldPath().topLevelName();
        if (isProjected.test(name)) {
          checkChunk(content, group.columns().get(column), name);
        }
      }
    }
  }

  /** Like the library, stops after the chunk's last value, since padding may follow it. */
  private static void checkChunk(MemorySegment content, ColumnChunk chunk, String columnName) {
    chunk.requireSameFile();
    long offset = chunk.chunkStartOffset();
    long chunkEnd = offset + chunk.metaData().totalCompressedSize();
    long valueCount = 0;
    do {
      if (offset < 0 || chunkEnd < offset || chunkEnd > content.byteSize()) {
        throw new IllegalArgumentException(
            "column %s is corrupt: its chunk from offset=%d to offset=%d is not within the file"
                .formatted(TextValues.quote(columnName), offset, chunkEnd));
      }
      var reader =
          new ThriftCompactReader(
              content
                  .asSlice(offset, Math.min(chunkEnd - offset, MAX_HEADER_BYTES))
                  .asByteBuffer());
      PageHeader header = PageHeaderReader.read(reader);
      long pageEnd = offset + reader.getBytesRead() + header.compressedPageSize();
      if (header.compressedPageSize() < 0 || pageEnd > chunkEnd) {
        throw new IllegalArgumentException(
            ("column %s is corrupt: the page at offset=%d has compressed_page_size=%d, but its"
                    + " column chunk ends at offset=%d")
                .formatted(
                    TextValues.quote(columnName), offset, header.compressedPageSize(), chunkEnd));
      }
      valueCount +=
          switch (header.type()) {
            case DATA_PAGE -> header.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
            default -> 0;
          };
      offset = pageEnd;
    } while (offset < chunkEnd && valueCount < chunk.metaData().numValues());
  }
}
