package dev.coppice.formats.parquet;

import dev.hardwood.InputFile;
import dev.hardwood.internal.thrift.OffsetIndexWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.OffsetIndex;
import dev.hardwood.metadata.PageLocation;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.commons.lang3.ArrayUtils;

/** Presents a file's content, which may have been decompressed, to the Parquet reader. */
final class MappedParquetFile implements InputFile {
  /** Where added indexes appear. It is so far beyond the content that no read spans both. */
  private static final long INDEX_OFFSET = 1L << 60;

  private final String name;
  private final MemorySegment content;
  private byte[] addedIndexes = new byte[0];

  MappedParquetFile(String name, MemorySegment content) {
    this.name = name;
    this.content = content;
  }

  MemorySegment getContent() {
    return content;
  }

  /** Returns {@code chunk} with an offset index of {@code pages}. Call it before rows are read. */
  ColumnChunk addOffsetIndex(ColumnChunk chunk, List<PageLocation> pages) {
    var writer = new ThriftCompactWriter();
    OffsetIndexWriter.write(writer, new OffsetIndex(pages, null));
    byte[] index = writer.toByteArray();
    long offset = INDEX_OFFSET + addedIndexes.length;
    addedIndexes = ArrayUtils.addAll(addedIndexes, index);
    return new ColumnChunk(chunk.metaData(), offset, index.length, null, null, chunk.filePath());
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void open() {}

  @Override
  public ByteBuffer readRange(long offset, int length) {
    return offset < INDEX_OFFSET
        ? content.asSlice(offset, length).asByteBuffer()
        : ByteBuffer.wrap(addedIndexes).slice(Math.toIntExact(offset - INDEX_OFFSET), length);
  }

  @Override
  public long length() {
    return content.byteSize();
  }

  @Override
  public void close() {}
}
