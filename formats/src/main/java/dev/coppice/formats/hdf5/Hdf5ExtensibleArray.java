package dev.coppice.formats.hdf5;

import static io.jhdf.Constants.UNDEFINED_ADDRESS;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.DatasetInfo;
import io.jhdf.dataset.chunked.indexing.ChunkImpl;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Reads the chunk index of an HDF5 dataset with one unlimited axis. jhdf 0.13 cannot parse its
 * paged data blocks, which start after 131,060 chunks.
 *
 * <p>The index block has the first elements. The others are in data blocks, which form levels of
 * doubling size. The index block points to the data blocks of the first levels, and to a secondary
 * block for each further level.
 */
final class Hdf5ExtensibleArray {
  /** The signature, the version and the client id. */
  private static final int PREFIX_BYTES = 6;

  private static final int PARAMETER_BYTES = 6;
  private static final int STATISTIC_COUNT = 6;
  private static final int CHECKSUM_BYTES = 4;
  private static final int FILTER_MASK_BYTES = 4;

  private final HdfBackingStorage storage;
  private final DatasetInfo info;
  private final long headerAddress;
  private final int addressBytes;
  private final boolean isFiltered;
  private final int elementBytes;
  private final int maxIndexBits;
  private final int indexBlockElementCount;
  private final int minDataBlockElementCount;
  private final int minSecondaryBlockPointerCount;
  private final int pageElementCount;
  private final long indexBlockAddress;
  private final List<Chunk> chunks = new ArrayList<>();

  private Hdf5ExtensibleArray(HdfBackingStorage storage, long headerAddress, DatasetInfo info) {
    this.storage = storage;
    this.info = info;
    this.headerAddress = headerAddress;
    addressBytes = storage.getSizeOfOffsets();
    int statisticBytes = STATISTIC_COUNT * storage.getSizeOfLengths();
    ByteBuffer header =
        readChecked(headerAddress, PREFIX_BYTES + PARAMETER_BYTES + statisticBytes + addressBytes);
    checkSignature(header, "EAHD");
    isFiltered = header.get() != 0;
    elementBytes = Byte.toUnsignedInt(header.get());
    maxIndexBits = Byte.toUnsignedInt(header.get());
    indexBlockElementCount = Byte.toUnsignedInt(header.get());
    minDataBlockElementCount = Byte.toUnsignedInt(header.get());
    minSecondaryBlockPointerCount = Byte.toUnsignedInt(header.get());
    pageElementCount = 1 << header.get();
    indexBlockAddress = readAddress(header.position(header.position() + statisticBytes));
  }

  /** Returns the written chunks, where the first axis of {@code info} is the unlimited one. */
  static List<Chunk> readChunks(HdfBackingStorage storage, long headerAddress, DatasetInfo info) {
    var array = new Hdf5ExtensibleArray(storage, headerAddress, info);
    if (array.indexBlockAddress != UNDEFINED_ADDRESS) {
      array.readIndexBlock();
    }
    return array.chunks;
  }

  private void readIndexBlock() {
    int levelCount = 1 + maxIndexBits - Integer.numberOfTrailingZeros(minDataBlockElementCount);
    int directLevelCount = 2 * Integer.numberOfTrailingZeros(minSecondaryBlockPointerCount);
    int pointerCount = 2 * (minSecondaryBlockPointerCount - 1) + levelCount - directLevelCount;
    ByteBuffer block =
        readBlock(
            indexBlockAddress,
            "EAIB",
            indexBlockElementCount * elementBytes + pointerCount * addressBytes);
    readElements(block, 0, indexBlockElementCount);
    long firstIndex = indexBlockElementCount;
    for (int level = 0; level < levelCount; level++) {
      int blockCount = 1 << (level / 2);
      int elementCount = minDataBlockElementCount << ((level + 1) / 2);
      if (level < directLevelCount) {
        for (int index = 0; index < blockCount; index++) {
          readDataBlock(readAddress(block), firstIndex + (long) index * elementCount, elementCount);
        }
      } else {
        readSecondaryBlock(readAddress(block), firstIndex, blockCount, elementCount);
      }
      firstIndex += (long) blockCount * elementCount;
    }
  }

  private void readSecondaryBlock(long address, long firstIndex, int blockCount, int elementCount) {
    if (address == UNDEFINED_ADDRESS) {
      return;
    }
    int pageCount = elementCount > pageElementCount ? elementCount / pageElementCount : 0;
    var pageBitmap = new byte[blockCount * Math.ceilDiv(pageCount, Byte.SIZE)];
    ByteBuffer block =
        readOffsetBlock(address, "EASB", pageBitmap.length + blockCount * addressBytes);
    block.get(pageBitmap);
    for (int index = 0; index < blockCount; index++) {
      long blockAddress = readAddress(block);
      long firstIndexOfBlock = firstIndex + (long) index * elementCount;
      if (pageCount == 0) {
        readDataBlock(blockAddress, firstIndexOfBlock, elementCount);
      } else if (blockAddress != UNDEFINED_ADDRESS) {
        readPages(blockAddress, firstIndexOfBlock, pageCount, pageBitmap, index * pageCount);
      }
    }
  }

  private void readDataBlock(long address, long firstIndex, int elementCount) {
    if (address != UNDEFINED_ADDRESS) {
      readElements(
          readOffsetBlock(address, "EADB", elementCount * elementBytes), firstIndex, elementCount);
    }
  }

  /** The pages follow an empty data block. Only those with a bit in the bitmap are initialized. */
  private void readPages(
      long blockAddress, long firstIndex, int pageCount, byte[] pageBitmap, int firstBit) {
    long firstPageAddress = blockAddress + readOffsetBlock(blockAddress, "EADB", 0).limit();
    int pageBytes = pageElementCount * elementBytes;
    for (int page = 0; page < pageCount; page++) {
      int bit = firstBit + page;
      if ((pageBitmap[bit / Byte.SIZE] & (0x80 >> (bit % Byte.SIZE))) != 0) {
        readElements(
            readChecked(firstPageAddress + (long) page * (pageBytes + CHECKSUM_BYTES), pageBytes),
            firstIndex + (long) page * pageElementCount,
            pageElementCount);
      }
    }
  }

  private void readElements(ByteBuffer buffer, long firstIndex, int elementCount) {
    for (long index = firstIndex; index < firstIndex + elementCount; index++) {
      int elementEnd = buffer.position() + elementBytes;
      long address = readAddress(buffer);
      if (address != UNDEFINED_ADDRESS) {
        long[] offset =
            Utils.chunkIndexToChunkOffset(
                index, info.getChunkDimensions(), info.getDatasetDimensions());
        if (isFiltered) {
          long size = readUnsigned(buffer, elementBytes - addressBytes - FILTER_MASK_BYTES);
          BitSet filterMask = BitSet.valueOf(buffer.slice(buffer.position(), FILTER_MASK_BYTES));
          chunks.add(new ChunkImpl(address, Math.toIntExact(size), offset, filterMask));
        } else {
          chunks.add(new ChunkImpl(address, info.getChunkSizeInBytes(), offset));
        }
      }
      buffer.position(elementEnd);
    }
  }

  /** Like {@link #readBlock}, and skips the block's offset in the array. */
  private ByteBuffer readOffsetBlock(long address, String signature, int contentBytes) {
    int offsetBytes = Math.ceilDiv(maxIndexBits, Byte.SIZE);
    ByteBuffer block = readBlock(address, signature, offsetBytes + contentBytes);
    return block.position(block.position() + offsetBytes);
  }

  /** Returns the whole block, positioned at its content. */
  private ByteBuffer readBlock(long address, String signature, int contentBytes) {
    ByteBuffer block = readChecked(address, PREFIX_BYTES + addressBytes + contentBytes);
    checkSignature(block, signature);
    if (readAddress(block.position(PREFIX_BYTES)) != headerAddress) {
      throw new HdfException("the block at address=%d belongs to another index".formatted(address));
    }
    return block;
  }

  /** Returns {@code byteCount} bytes and the checksum that follows them, which must match. */
  private ByteBuffer readChecked(long address, int byteCount) {
    ByteBuffer buffer = storage.readBufferFromAddress(address, byteCount + CHECKSUM_BYTES);
    ChecksumUtils.validateChecksum(buffer);
    return buffer.rewind();
  }

  private static void checkSignature(ByteBuffer block, String expected) {
    var signature = new byte[expected.length()];
    block.get(signature);
    if (!expected.equals(new String(signature, US_ASCII)) || block.get() != 0) {
      throw new HdfException(
          "expected a block with signature=%s and version=0".formatted(expected));
    }
  }

  private long readAddress(ByteBuffer buffer) {
    long address = readUnsigned(buffer, addressBytes);
    return Long.bitCount(address) == addressBytes * Byte.SIZE ? UNDEFINED_ADDRESS : address;
  }

  private static long readUnsigned(ByteBuffer buffer, int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value |= Byte.toUnsignedLong(buffer.get()) << (index * Byte.SIZE);
    }
    return value;
  }
}
