package dev.coppice.formats.hdf5;

import com.github.luben.zstd.Zstd;
import io.jhdf.filter.BitShuffleFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;

/**
 * Decodes a chunk of the HDF5 filter 32008. jhdf 0.13 takes the last, shorter LZ4 block for plain
 * bytes, and has no Zstandard, so the blocks are decompressed here, and jhdf only transposes their
 * bits.
 *
 * <pre>
 * chunk bytes u64 | block bytes u32 | per block: length u32, its data | up to 7 plain elements
 * </pre>
 *
 * Integers are big-endian.
 */
final class BitshuffleDecoder {
  static final int FILTER_ID = 32_008;

  private static final int ELEMENT_BYTES_INDEX = 2;
  private static final int BLOCK_SIZE_INDEX = 3;
  private static final int COMPRESSION_INDEX = 4;

  private BitshuffleDecoder() {}

  static byte[] decodeChunk(byte[] encoded, int[] filterData) {
    int[] parameters = Arrays.copyOf(filterData, COMPRESSION_INDEX + 1);
    boolean isZstd = parameters[COMPRESSION_INDEX] == BitShuffleFilter.ZSTD_COMPRESSION;
    if (!isZstd && parameters[COMPRESSION_INDEX] != BitShuffleFilter.LZ4_COMPRESSION) {
      return new BitShuffleFilter().decode(encoded, parameters);
    }
    ByteBuffer input = ByteBuffer.wrap(encoded);
    var shuffled = new byte[Math.toIntExact(input.getLong())];
    int blockBytes = input.getInt();
    int groupBytes = Byte.SIZE * parameters[ELEMENT_BYTES_INDEX];
    checkIntact(blockBytes > 0 && blockBytes % groupBytes == 0);
    int compressedEnd = shuffled.length - shuffled.length % groupBytes;
    for (int offset = 0; offset < compressedEnd; ) {
      var block = new byte[input.getInt()];
      input.get(block);
      int expectedBytes = Math.min(blockBytes, compressedEnd - offset);
      long actualBytes =
          isZstd
              ? Zstd.decompressByteArray(shuffled, offset, expectedBytes, block, 0, block.length)
              : LZ4Factory.safeInstance()
                  .safeDecompressor()
                  .decompress(block, 0, block.length, shuffled, offset, expectedBytes);
      checkIntact(actualBytes == expectedBytes);
      offset += expectedBytes;
    }
    checkIntact(input.remaining() == shuffled.length - compressedEnd);
    input.get(shuffled, compressedEnd, input.remaining());
    parameters[BLOCK_SIZE_INDEX] = blockBytes / parameters[ELEMENT_BYTES_INDEX];
    parameters[COMPRESSION_INDEX] = BitShuffleFilter.NO_COMPRESSION;
    return new BitShuffleFilter().decode(shuffled, parameters);
  }

  private static void checkIntact(boolean isIntact) {
    if (!isIntact) {
      throw new IllegalArgumentException("a bitshuffle chunk is corrupt: its block sizes disagree");
    }
  }
}
