package dev.coppice.formats.parquet;

import dev.coppice.formats.input.TextValues;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.PageLocation;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists pages. Detects one that ends beyond its column chunk, on which Hardwood 1.1 loops forever.
 */
final class ParquetPages {
  private static final int MAX_HEADER_BYTES = 1 << 30;

  private ParquetPages() {}

  /**
   * Like the library, stops after the chunk's last value, since padding may follow it. The pages
   * have no row indexes, which only a read that skips rows needs.
   */
  static List<PageLocation> listDataPages(
      MemorySegment content, ColumnChunk chunk, String columnName) {
    var pages = new ArrayList<PageLocation>();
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
      int pageValueCount =
          switch (header.type()) {
            case DATA_PAGE -> header.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> header.dataPageHeaderV2().numValues();
            default -> 0;
          };
      if (pageValueCount > 0) {
        pages.add(new PageLocation(offset, Math.toIntExact(pageEnd - offset), 0));
      }
      valueCount += pageValueCount;
      offset = pageEnd;
    } while (offset < chunkEnd && valueCount < chunk.metaData().numValues());
    return pages;
  }
}
