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
  int computeChecksum(VectorSection vectors, int row, MemorySegment keys, long keyOffset) {
    int length = vectors.getVectorBytes() + KeySection.KEY_BYTES;
    bytes = ByteArrays.grow(bytes, length);
    vectors.copyBytes(row, bytes);
    MemorySegment.copy(
        keys, JAVA_BYTE, keyOffset, bytes, vectors.getVectorBytes(), KeySection.KEY_BYTES);
    checksum.reset();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
