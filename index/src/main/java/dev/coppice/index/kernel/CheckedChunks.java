package dev.coppice.index.kernel;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/**
 * A range of a mapped file in chunks of equal size, with a checksum of each on the heap. A checksum
 * is the sum, modulo 2^32, of the little-endian 32-bit words, each XORed with a salt of its chunk
 * and a salt of its index in the chunk. The salts make it depend on where each word is. Such sums
 * add up over any set of chunks, so a kernel compares once per call.
 *
 * <p>Instances are immutable. The kernels read the fields directly.
 */
public final class CheckedChunks {
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** By index in a chunk. The largest chunk is a block of 8-bit codes of 4,096 dimensions. */
  static final int[] WORD_SALTS = new SplittableRandom(0).ints(36_000).toArray();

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

  static int getChunkSalt(int chunk) {
    return chunk * 0x9E3779B9;
  }

  private int computeChecksum(int chunk) {
    long offset = (long) chunk * chunkBytes;
    int chunkSalt = getChunkSalt(chunk);
    int sum = 0;
    for (int index = 0; index < chunkBytes / Integer.BYTES; index++) {
      sum += data.get(INT, offset + (long) index * Integer.BYTES) ^ WORD_SALTS[index] ^ chunkSalt;
    }
    return sum;
  }
}
