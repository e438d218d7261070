package dev.coppice.cli.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.coppice.bench.npy.NpyArray;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Maps the flat binary vector formats into memory. */
final class BinaryMatrices {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final int FBIN_HEADER_BYTES = 2 * Integer.BYTES;

  private BinaryMatrices() {}

  /** Opens a .npy file. An array with one axis is one vector, unless {@code dimension} is 1. */
  static Matrix openNpy(Path path, int dimension) throws IOException {
    NpyArray array = NpyArray.open(path);
    if (array.getRank() == 1 && dimension > 1 && array.getRowCount() == dimension) {
      return new Matrix(1, dimension, (_, _, target) -> array.readRows(0, dimension, target));
    }
    return new Matrix(array.getRowCount(), array.getColumnCount(), array::readRows);
  }

  /** Opens a file of rows {@code dimension i32 | components f32}, all little-endian. */
  static Matrix openFvecs(Path path) throws IOException {
    MemorySegment file = mapFile(path, Integer.BYTES);
    int dimension = file.get(INT, 0);
    long rowBytes = Integer.BYTES + (long) dimension * Float.BYTES;
    if (dimension < 1 || file.byteSize() % rowBytes != 0) {
      throw new IllegalArgumentException(
          "the file is truncated or not .fvecs: %d bytes are not whole rows of dimension=%d"
              .formatted(file.byteSize(), dimension));
    }
    return new Matrix(
        file.byteSize() / rowBytes,
        dimension,
        (firstRow, count, target) -> {
          for (int index = 0; index < count; index++) {
            long offset = (firstRow + index) * rowBytes;
            if (file.get(INT, offset) != dimension) {
              throw new IllegalArgumentException(
                  "row %d has dimension=%d, but row 0 has dimension=%d"
                      .formatted(firstRow + index, file.get(INT, offset), dimension));
            }
            MemorySegment.copy(
                file, FLOAT, offset + Integer.BYTES, target, index * dimension, dimension);
          }
        });
  }

  /** Opens a file {@code row count u32 | dimension u32 | components f32}, all little-endian. */
  static Matrix openFbin(Path path) throws IOException {
    MemorySegment file = mapFile(path, FBIN_HEADER_BYTES);
    long rowCount = Integer.toUnsignedLong(file.get(INT, 0));
    int dimension = file.get(INT, Integer.BYTES);
    long rowBytes = (long) dimension * Float.BYTES;
    long dataBytes = file.byteSize() - FBIN_HEADER_BYTES;
    if (dimension < 1 || dataBytes % rowBytes != 0 || dataBytes / rowBytes != rowCount) {
      throw new IllegalArgumentException(
          "the file is truncated or not .fbin: %d data bytes are not %d rows of dimension=%d"
              .formatted(dataBytes, rowCount, dimension));
    }
    return new Matrix(
        rowCount,
        dimension,
        (firstRow, count, target) ->
            MemorySegment.copy(
                file,
                FLOAT,
                FBIN_HEADER_BYTES + firstRow * rowBytes,
                target,
                0,
                count * dimension));
  }

  private static MemorySegment mapFile(Path path, int headerBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.size() < headerBytes) {
        throw new IllegalArgumentException(
            "the file has %d bytes, fewer than its header".formatted(channel.size()));
      }
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
  }
}
