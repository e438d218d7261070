package dev.coppice.index.segment;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** Computes the checksums of rows, reusing its buffer. Not thread-safe. */
public final class RowChecksum {
  private final CRC32C checksum = new CRC32C();
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;

  /** Returns the CRC32C of a row's stored vector, id and version. */
  int computeChecksum(MemorySegment file, long vectorOffset, int vectorBytes, long keyOffset) {
    int length = vectorBytes + SegmentLayout.ROW_CHECKSUM_OFFSET;
    bytes = ByteArrays.grow(bytes, length);
    MemorySegment.copy(file, JAVA_BYTE, vectorOffset, bytes, 0, vectorBytes);
    MemorySegment.copy(
        file, JAVA_BYTE, keyOffset, bytes, vectorBytes, SegmentLayout.ROW_CHECKSUM_OFFSET);
    checksum.reset();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
