package dev.coppice.formats.parquet;

import dev.hardwood.InputFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Presents a file's content, which may have been decompressed, to the Parquet reader. */
record MappedParquetFile(String name, MemorySegment content) implements InputFile {
  @Override
  public void open() {}

  @Override
  public ByteBuffer readRange(long offset, int length) {
    return content.asSlice(offset, length).asByteBuffer();
  }

  @Override
  public long length() {
    return content.byteSize();
  }

  @Override
  public void close() {}
}
