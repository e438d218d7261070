package dev.coppice.index.segment;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Computes the checksums of rows, reusing its buffer. Not thread-safe. */
public final class RowChecksum {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final CRC32C checksum = new CRC32C();
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;

  /** Returns the CRC32C of a row's stored vector, id and version. */
  int computeChecksum(VectorSection vectors, int row, long id, long version) {
    int length = vectors.getVectorBytes() + KeySection.KEY_BYTES;
    bytes = ByteArrays.grow(bytes, length);
    vectors.copyBytes(row, bytes);
    LONGS.set(bytes, vectors.getVectorBytes(), id);
    LONGS.set(bytes, vectors.getVectorBytes() + Long.BYTES, version);
    checksum.reset();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
