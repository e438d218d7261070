package dev.coppice.index.kernel;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A range of a mapped file in chunks of equal size, with a checksum of each on the heap. A checksum
 * is the sum of the little-endian 32-bit words, modulo 2^32. Such sums add up over any set of
 * chunks, so a kernel verifies what it reads with one addition per load.
 *
 * <p>Instances are immutable. The kernels read the fields directly.
 */
public final class CheckedChunks {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final MemorySegment data;
  final int chunkBytes;
  final int[] checksums;

  /**
   * Computes the checksums of {@code data}, which must be known to be intact.
   *
   * @param chunkBytes a multiple of 4
   */
  public CheckedChunks(MemorySegment data, int chunkBytes) {
    this.data = data;
    this.chunkBytes = chunkBytes;
    checksums = new int[chunkBytes == 0 ? 0 : (int) (data.byteSize() / chunkBytes)];
    for (int chunk = 0; chunk < checksums.length; chunk++) {
      checksums[chunk] = computeChecksum(chunk);
    }
  }

  /** Returns whether a chunk still matches its checksum. */
  public boolean isIntact(int chunk) {
    return computeChecksum(chunk) == checksums[chunk];
  }

  private int computeChecksum(int chunk) {
    long offset = (long) chunk * chunkBytes;
    int sum = 0;
    for (int index = 0; index < chunkBytes / Integer.BYTES; index++) {
      sum += data.get(INT, offset + (long) index * Integer.BYTES);
    }
    return sum;
  }
}
